package sim

import "testing"

// Every node answers, so putting the disks right ends the wait with nothing lost.
func TestNodesThatAnswerButCannotSaveAreNotGivenUp(t *testing.T) {
	tell(t, `
		cluster nodes=6
		load 50ms
		fsync a,b,f1,f2 1h
		within 11s c.problem~saved
		rescue                   => declined
		crash a b f1 f2
		within 5s c.problem~half
	`)
}

// It finds its joiners late, and so widens an intent that has already waited. `cascade recover` goes by this problem.
func TestAStarvedLoneMemberKeepsSayingThatItLacksWitnesses(t *testing.T) {
	tell(t, `
		cluster nodes=8
		load 20ms
		kill a b f3 f4 f5
		starve c 3s
		within 15s c.problem~half
		during 15s c.problem~half
	`)
}
