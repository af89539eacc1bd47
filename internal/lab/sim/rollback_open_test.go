package sim

import "testing"

func TestS13TheLastSecondHasWitnessesToo(t *testing.T) {
	tellOfBug(t, "two-disks-go-back", `
		cluster
		backup b c
		put k=v                  => confirmed
		crash *
		rollback-silently b c
	`, `
		start b c f1 f2
		advance 5s
		start a
		within 5s writable=yes
		get a k 0s               => v
	`)
}

func TestP1OutlastsARollbackOfEveryDisk(t *testing.T) {
	tellOfBug(t, "k3-everything-goes-back", `
		cluster
		backup *
		put k=v                  => confirmed
		advance 3s
		crash *
		rollback-silently *
		restart-store 1
	`, `
		start *
		advance 5s
		get a k 0s               => !absent
	`)
}

// The store is resumed from its memory too soon for a clock to show it. A recorded restart must do no harm.
func TestP5HoldsWhenTheStoreGoesBackUnnoticed(t *testing.T) {
	const (
		setUp = `
			cluster nodes=7
			cut-store a f1 f2 f3 f4
			cut b,c a,f1,f2,f3,f4
			within 3s epoch=2
			cut-store b c
		`
		rest = `
			mend-store a f1 f2 f3 f4
			advance 10s
		`
	)
	playSeeds(t, setUp+"restart-store 1"+rest)
	tellOfBug(t, "store-goes-back-unnoticed", setUp, "rewind-store 1"+rest)
}

func TestP5OutlastsAProposerThatDiesBeforeItsSwap(t *testing.T) {
	tellOfBug(t, "k22-proposer-dies-before-its-swap", `
		cluster nodes=6
		store down
		kill a
		advance 1s
		crash *
		restart-store
		store up
		start a c f1 f2 f3
	`, `
		within 10s writable=yes
	`)
}

func TestP5NeedsOnlyOneMemberAndTwoFollowers(t *testing.T) {
	tellOfBug(t, "k39-lone-member", `
		cluster nodes=8
		kill a b f1 f2 f3
	`, `
		within 10s writable=yes
	`)
}

func TestP5OutlastsFourHungDisksOfSix(t *testing.T) {
	tellOfBug(t, "k39-lone-member", `
		cluster nodes=6
		load 50ms
		fsync a,b,f1,f2 1h
		advance 11s
	`, `
		expect gap<10s
	`)
}

func TestP5OutlastsTwoMembersThatDieAsTheStoreRestarts(t *testing.T) {
	tellOfBug(t, "k39-lone-member", `
		cluster
		crash a b
		restart-store
	`, `
		within 10s writable=yes
	`)
}
