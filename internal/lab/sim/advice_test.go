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
