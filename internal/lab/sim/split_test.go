package sim

import "testing"

// The primary and one follower are cut off from the rest, and all still reach the control store. Only the larger side can
// commit, and only while one of its members is still listed. A busy primary is waited for, and must not use that to drop both.
func TestP5TheLargerSideOfASplitTakesTheShard(t *testing.T) {
	const swamp = "starve a,b,c 300ms \n advance 2s \n starve a,b,c 800ms \n advance 3s \n starve a,b,c 1500ms \n advance 5s \n starve b,c 0s \n starve a 200ms"
	for name, c := range map[string]struct{ before, within string }{
		"a calm primary":              {"advance 6s", "2s"},
		"a busy primary":              {"starve a 200ms \n advance 6s", "2s"},
		"a busy primary, new members": {"starve a 200ms \n advance 3s \n kill f1 f2 \n restart b c \n advance 500ms \n within 5s writable=yes \n start f1 f2 \n advance 500ms", "7s"},
		"members that were swamped":   {swamp, "7s"},
	} {
		for small, large := range map[string]string{"f1": "f2", "f2": "f1"} {
			t.Run(name+" with "+small, func(t *testing.T) {
				tell(t, `
					cluster
					load 20ms
					`+c.before+`
					cut-store b c
					cut a,`+small+` b,c,`+large+`
					within 9s members~`+small+` # The primary has been first, and has swapped one of them for the follower.
					mend-store b c
					within `+c.within+` primary!=a primary!=`+small+` writable=yes
					put k=v => confirmed
				`)
			})
		}
	}
}

// From the primary this looks like a split. Nobody takes over, so it ends rounds on two hosts once nobody can still be waiting.
func TestS12ABusyPrimaryServesReadsWhenThreeHostsAreSilent(t *testing.T) {
	tell(t, `
		cluster
		put k=v => confirmed
		starve a 200ms
		advance 3s
		pause b c f2
		within 9s members=a,f1
		advance 2s
		get f1 k 0s => v
	`)
}
