package sim

import "testing"

// After a cut, the lane of the pings may heal later than that of the entries. The check of every run bounds the swaps in a second.
func TestS7TwoMembersThatMissOnlyEachOthersPingsFightNoDuel(t *testing.T) {
	tell(t, `
		cluster nodes=5
		put k=v                  => confirmed
		fsync f1,f2 900ms
		load 10ms
		pause c
		drop a b Ping Pong
		advance 3s
		settle
	`)
}
