package sim

import "testing"

// A start checks only the entries above the state, so b's damage stays hidden until f1 attaches at that very entry.
func TestT2AParentWithADamagedEntryBlamesNoChild(t *testing.T) {
	tell(t, `
		cluster nodes=4
		keep-log *
		advance 2s
		kill f1
		put k=v                  => confirmed
		advance 2s
		flush a b c
		kill b
		garble-applied b
		start b
		within 5s b.member=yes
		cut f1 a,c
		start f1
		within 5s alarmed=b
		mend
		settle
		expect alarmed=b
	`)
}
