package sim

import "testing"

// It draws a new boot (S19), and must not take the commits that it had as a joiner for ones that its disk lacked.
func TestAJoinerThatWasAwayRecoversBesideTwoDamagedDisks(t *testing.T) {
	tell(t, `
		cluster nodes=3
		kill c
		within 5s members=a,b
		put k=v                  => confirmed
		start c
		store parks
		within 5s parked=yes
		advance 100ms
		cut c a,b
		put k=w                  => pending
		was-away c
		store up
		within 1s members=a,b,c
		crash a b
		lose-boots a b
		mend
		start a b
		within 20s writable=yes generation=0
		get primary k 0s         => !absent
	`)
}
