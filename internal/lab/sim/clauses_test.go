package sim

import "testing"

// Each of these stories was added because breaking one small clause failed no other
// test. A bulk write fills an append, so catching up on several takes several steps.

func TestS2AnInheritedEntryDoesNotCommitAheadOfTheStartEntry(t *testing.T) {
	tell(t, `
		cluster
		cut a c
		bulk one                 => pending
		bulk two                 => pending
		bulk three               => pending
		kill a
		within 1s primary=b writable=yes
	`)
}

func TestS2ACommitPositionCountsOnlyAsFarAsTheLogsMatch(t *testing.T) {
	tell(t, `
		cluster
		drop b,c a Ack
		bulk one                 => pending
		bulk two                 => pending
		isolate a
		put k=dead               => pending
		within 2s primary=b writable=yes
		drop * a Feed
		kill c f1 f2
		advance 6s # The wait for a third disk.
		heal a b
		drop b a Feed
		within 3s a.member=yes
		get a k 0s               => absent
	`)
}

func TestS3AnAppendThatDoesNotMatchStillFences(t *testing.T) {
	tell(t, `
		cluster nodes=3
		drop a c Append
		put k=v                  => pending
		cut-store a c
		drop b a,c Announce
		drop c b Reject
		leave a
		within 100ms primary=b
		mute b a
		advance 10ms
		drop a c Announce                        # a's appends get through again
		advance 300ms
	`)
}

func TestS3TheEpochOfItsLogFencesARestartedNode(t *testing.T) {
	tell(t, `
		cluster nodes=4
		isolate a
		within 2s primary=b writable=yes
		advance 2s
		isolate f1
		restart f1
		heal a f1
		advance 3s
	`)
}

func TestS3APrimaryThatSeesAHigherEpochStops(t *testing.T) {
	tell(t, `
		cluster
		isolate a
		within 2s primary=b writable=yes
		heal a b,c
		drop * a Announce Append
		within 1s a.problem~later
		put k=v a                => UNAVAILABLE
		advance 1s
	`)
}

func TestS3AnAcknowledgementFromAnEarlierTermCountsForNothing(t *testing.T) {
	tell(t, `
		cluster nodes=3
		cut-store a b
		cut a c
		hold-live b a
		put k=1                  => pending
		put k=2                  => pending
		drop a b Append
		within 5s primary=c writable=yes
		heal a c
		mend-store a
		within 5s a.member=yes
		advance 100ms
		kill c
		within 5s primary=a
		advance 10ms
		put k=3                  => pending
		heal b a
		drop a b Append
		advance 100ms
		answer k=3               => pending
	`)
}

func TestS3WhatWasSyncedForOnePrimaryCountsForNoOther(t *testing.T) {
	tell(t, `
		cluster
		cut a b
		put k=dead               => pending
		fsync c 1h
		cut-store c
		kill a
		within 1s primary=b
		during 300ms writable=no
	`)
}

func TestS5ACountedJoinerCatchesUpUnderLoad(t *testing.T) {
	tell(t, `
		cluster nodes=4
		load 1ms
		delay f1 a 30ms
		kill c
		within 1s members=a,b,f1
	`)
}

func TestS5AJoinerNeedsTheStartEntry(t *testing.T) {
	tell(t, `
		cluster
		isolate f1,f2
		hold c a
		bulk one                 => pending
		bulk two                 => pending
		bulk three               => pending
		mute a *
		heal c a
		mute a c
		advance 10ms
		answer three             => confirmed    # and b does not know it
		wipe a c
		fsync f1,f2 200ms
		mend
		within 5s primary=b writable=yes
	`)
}

func TestS7AWinThatHasBeenOvertakenIsIgnored(t *testing.T) {
	tell(t, `
		cluster
		store loses-replies
		drop * b Announce
		kill a
		within 1s primary=b
		tell c 2
		within 4s primary=c
		tell c 3
		advance 10ms
		tell b 2
		during 100ms b.role!=primary
	`)
}

func TestS7AnFsyncThatEndsAfterTheFenceIsNotAcknowledged(t *testing.T) {
	tell(t, `
		cluster
		fsync c 200ms
		put k=v                  => pending
		drop b c Append
		leave a
		within 100ms primary=b
		advance 700ms
	`)
}

func TestS7ANewPrimaryAnswersNotEvenARepeat(t *testing.T) {
	tell(t, `
		cluster
		incr n                   => confirmed
		advance 10ms
		fsync b 1h
		kill a
		within 1s primary=b
		advance 10ms
		retry n                  => pending
	`)
}

func TestS9ALaterEpochOutranksALongerLog(t *testing.T) {
	tell(t, `
		cluster nodes=3
		isolate a
		put k=1                  => pending
		put k=2                  => pending
		put k=3                  => pending
		backup a
		within 2s primary=b writable=yes
		put k=new                => confirmed
		mend
		within 3s a.member=yes
		crash *
		rollback a
		start *
		within 3s writable=yes
		get a k 0s               => new
	`)
}

func TestS9AnotherMembersVerifiedDiskWillDo(t *testing.T) {
	tell(t, `
		cluster
		cut a b,c
		put k=v                  => pending
		crash a b c
		lose-boots a
		mend
		start a b c
		within 1s primary=a writable=yes
	`)
}

func TestS9AReportAboutAnEarlierConfigVouchesForNobody(t *testing.T) {
	tell(t, `
		cluster
		crash a b c
		lose-boots b
		hold c b
		cut-store b c
		drop a b Announce Append   # Or c might report on epoch 2 as well.
		start a b c
		tell b 1
		within 1s epoch=2
		wipe a c
		mend-store b
		advance 5s
		heal c b
		during 2s epoch=2
	`)
}

func TestS8ADamagedNodeGoesOnUnderANewRecordedBoot(t *testing.T) {
	tell(t, `
		cluster
		never-flush c
		put k=v                  => confirmed
		garble c
		kill f1 f2
		start c
		within 2s alarmed=c c.member=yes
		wipe a b
		restart c
		start f1 f2
		within 5s primary=c writable=yes
	`)
}
