package sim

import "testing"

// The planner has let c go on word that was out of date, and c then stays silent for long enough to count as gone.
func TestARemovedMemberThatRunsHoldsUpNoRecovery(t *testing.T) {
	tell(t, `
		cluster nodes=5
		put k=v                  => confirmed
		crash a b c
		start a b
		remove c
		holders a,b,f1,f2 a,b,f1,f2
		planner
		advance 10s
		start c
		within 10s writable=yes generation=0
		get primary k 0s         => v
	`)
}
