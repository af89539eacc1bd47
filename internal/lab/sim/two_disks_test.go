package sim

import "testing"

// The third host answers, but stays too far behind to join. So each search for a joiner takes 2.5 s to fail.
func TestS12TwoDisksCommitWhileTheirSecondaryIsSlowAndRecovers(t *testing.T) {
	tellOfBug(t, "new-search-stops-two-disks", `
		cluster nodes=3
		load 50ms
		kill c
		advance 5s
		drop a,b c Feed
		start c
		advance 5s
		mark
		fsync b 300ms
		advance 8s
		fsync b 1ms
		advance 8s
	`, "expect gap<1s members=a,b took-over=none", `
		heal a,b c
		within 5s size=3
	`)
}

func TestS12TwoDisksCommitWhileANewHolderCatchesUp(t *testing.T) {
	tellOfBug(t, "new-search-stops-two-disks", `
		cluster nodes=4
		drop a,b,c f1 Feed
		holders a,b,c a,b,c
		load 50ms
		kill c
		advance 5s
		mark
		holders a,b,f1 a,b,f1
		advance 8s
	`, "expect gap<1s members=a,b took-over=none", `
		heal a,b f1
		within 5s members=a,b,f1
	`)
}
