package sim

import "testing"

// A crowd leaves a node few steps a second. The index has nearly 200 pages, and must not take a step for each.
func TestRestartedMembersOnBusyMachinesSoonHaveTheirRequestIDs(t *testing.T) {
	tell(t, `
		cluster
		incr first               => confirmed 1
		load 1ms
		advance 6s
		incr last                => confirmed 1
		kill a b c
		start a b c
		starve a,b,c 80ms
		within 2s epoch!=1 writable=yes
		starve a,b,c 0s
		advance 1s
		retry first              => confirmed 1
		retry last               => confirmed 1
	`)
}
