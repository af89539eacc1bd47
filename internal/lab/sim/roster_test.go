package sim

import "testing"

// b and c miss the layout that adds f1. The rebuild's layout lacks f1, and has a higher version.
func TestS10ARosterOutlastsTheLayoutsOfARebuild(t *testing.T) {
	tell(t, `
		cluster
		holders a,b,c *
		within 1s epoch=2
		holders f1,a,b,c a,f1
		within 2s epoch=3 b,c.roster=a,b,c,f1
		store down
		crash a f1
		advance 2s
		reset-store
		store up
		advance 1s
		holders f2,a,b,c b,c,f2
		during 3s b,c.roster=a,b,c,f1
	`)
}
