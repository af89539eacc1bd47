package dashboard

// steadyLooks is how many looks in a row must disagree with what is shown.
const steadyLooks = 5

// steadyFlag keeps a verdict on sampled rates from flickering near its threshold. It takes the first as it comes.
type steadyFlag struct {
	known, shown bool
	against      int
}

func (f steadyFlag) after(seen bool) steadyFlag {
	if f.against++; !f.known || seen == f.shown || f.against >= steadyLooks {
		return steadyFlag{known: true, shown: seen}
	}
	return f
}
