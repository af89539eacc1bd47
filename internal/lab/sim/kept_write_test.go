package sim

import "testing"

// The primary dies with three writes that it has not confirmed. Its successor logs two entries of its own, one for each swap.
const primaryDiesInThreeWrites = `
	put other=v a            => pending
	put more=v a             => pending
	put k=kept a             => pending
	crash a
	within 3s primary=b writable=yes
`

// Every other disk is lost once its successor has shown version 4, and the old primary is promoted.
const onlyTheOldPrimaryIsLeft = `
	version b k              => 4
	wipe b c f1 f2
	mend
	start *
	advance 3s
	rescue                   => promoted
	within 5s writable=yes
	get a k 0s               => kept
`

func TestAKeptWriteNeverHasTheVersionOfALostOne(t *testing.T) {
	const setUp = "cluster \n isolate a" + primaryDiesInThreeWrites + "put k=lost => confirmed" + onlyTheOldPrimaryIsLeft
	tell(t, setUp+"version a k => !4")
}

// To a, this is the same run, so the row's version must change here too, although its successor has kept the write.
func TestAKeptWriteGetsANewVersionEvenIfItWasConfirmed(t *testing.T) {
	tell(t, "cluster \n cut-store a \n mute * a"+primaryDiesInThreeWrites+onlyTheOldPrimaryIsLeft+"version a k => !4")
}

func TestAWriteThatThePromotedCopyKnewToBeCommittedKeepsItsVersion(t *testing.T) {
	tell(t, `
		cluster
		put k=kept               => confirmed
		version a k              => 2
		advance 2s
		crash *
		wipe a b c f2
		start *
		advance 3s
		rescue                   => promoted
		within 5s writable=yes generation=1
		version f1 k             => 2
	`)
}

func TestS9APromotedCopyIsNotDamagedByAProofOfTheLostHistory(t *testing.T) {
	tell(t, `
		cluster nodes=4
		put k=v                  => confirmed
		isolate a
		put x=1 a                => pending
		advance 10ms
		put y=1 a                => pending
		advance 10ms
		put z=1 a                => pending
		within 5s primary!=a writable=yes
		mend
		drop * a Append Feed     # a hears what has been committed, and gets none of it
		advance 2s
		wipe b c f1
		start b c f1
		mend
		promote
		within 5s writable=yes generation=1 primary=a
		get primary k 0s         => v
	`)
}
