package sim

// maxReads is how many frames one read of a connection brings.
const maxReads = 64

// inbox holds the calls on a core that wait for a step. A real node makes a step for each
// read of a connection, and its connections take turns.
type inbox struct {
	calls map[*lane][]func() // Nil stands for all that comes over no connection.
	turns []*lane
}

func (b *inbox) add(from *lane, call func()) {
	if b.calls == nil {
		b.calls = map[*lane][]func(){}
	}
	calls := b.calls[from]
	if b.calls[from] = append(calls, call); len(calls) == 0 {
		b.turns = append(b.turns, from)
	}
}

// take returns the calls of one step.
func (b *inbox) take() []func() {
	if len(b.turns) == 0 {
		return nil
	}
	from := b.turns[0]
	calls := b.calls[from]
	if b.turns, b.calls[from] = b.turns[1:], nil; from != nil && len(calls) > maxReads {
		b.turns, b.calls[from] = append(b.turns, from), calls[maxReads:]
		return calls[:maxReads]
	}
	return calls
}
