package sim

import "testing"

// Unless a story says otherwise, a leads b and c, b feeds f1, and f1 feeds f2.

func TestS1OnlyOneOfTwoRivalSwapsWins(t *testing.T) {
	tell(t, `
		cluster
		store parks
		cut a b,c
		advance 1500ms                           # a would drop a secondary, and b would take over
		expect parked=yes epoch=1
		store up
		within 3s writable=yes size=3
		settle
	`)
}

func TestS1ASetNeverShrinksToOne(t *testing.T) {
	tell(t, `
		cluster nodes=3
		kill b c
		during 5s size!=1
		put k=v                  => !confirmed
		start b
		within 3s writable=yes members=a,b
	`)
}

func TestS2CommitWaitsForEverySecondary(t *testing.T) {
	tell(t, `
		cluster
		hold c a
		put k=v                  => pending
		get a k                  => absent
		get b k                  => absent
		get f2 k                 => absent
		heal c a
		advance 10ms
		answer k=v               => confirmed
		get f2 k                 => v
	`)
}

func TestS2CommitWaitsForThePrimarysOwnDisk(t *testing.T) {
	tell(t, `
		cluster
		fsync a 200ms
		put k=v                  => pending
		advance 700ms
		answer k=v               => confirmed
	`)
}

func TestS2ANewPrimaryCommitsNothingBeforeItsStartEntry(t *testing.T) {
	tell(t, `
		cluster
		drop b,c a Ack
		put k=v                  => pending
		fsync c 400ms
		kill a
		within 100ms primary=b
		advance 50ms
		expect writable=no
		get b k                  => absent
		within 2s writable=yes
		get b k                  => v
	`)
}

func TestS3ASecondaryAcknowledgesOnlyAfterItsFsync(t *testing.T) {
	tell(t, `
		cluster
		fsync b 200ms
		put k=v                  => pending
		advance 700ms
		answer k=v               => confirmed
		crash b
		log b                    => k=v
	`)
}

func TestS3ADivergentTailIsCut(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		isolate a
		put k=lost               => pending
		within 2s primary=b writable=yes
		put k=new                => confirmed
		mend
		settle
		log a                    => k=old k=new !k=lost
		expect installed=none
	`)
}

func TestS3RepeatedAndReorderedAppendsCutNothing(t *testing.T) {
	tell(t, `
		cluster
		load 5ms
		stormy
		advance 3s
		settle
	`)
}

func TestS4ThePrimaryWaitsForAMemberUntilItIsRemoved(t *testing.T) {
	tell(t, `
		cluster
		store down
		kill c
		put k=v                  => pending
		advance 1s
		answer k=v               => pending
		store up
		within 1s c.member=no members!=a,b,c
		advance 10ms
		answer k=v               => confirmed
	`)
}

func TestS5AFollowerIsRecruited(t *testing.T) {
	tell(t, `
		cluster
		load 10ms
		kill c
		within 200ms members=a,b,f2
		expect installed=none gap<100ms
	`)
}

func TestS5AJoinerIsProposedOnlyOnceItsLogIsDurable(t *testing.T) {
	tell(t, `
		cluster nodes=4
		load 10ms
		fsync f1 300ms
		kill c
		during 140ms members=a,b,c
		fsync f1 1ms
		within 3s members=a,b,f1
	`)
}

func TestS5ThePrimaryRecruitsBeforeItsStartEntryCommits(t *testing.T) {
	tell(t, `
		cluster
		put k=v                  => confirmed
		wipe a c
		within 3s primary=b writable=yes size=3
		get b k 0s               => v
	`)
}

func TestS6AProposedJoinerIsAwaitedWhileItsSwapIsInDoubt(t *testing.T) {
	tell(t, `
		cluster nodes=4
		kill f1 c
		remove c                                 # on three hosts, only S6 holds the write back
		within 1s members=a,b
		store parks
		start f1
		within 2s parked=yes                     # the swap that adds f1 may land at any time
		cut a f1
		put k=v                  => pending
		advance 2s
		answer k=v               => pending
		store up
		within 2s members=a,b writable=yes
		advance 10ms
		answer k=v               => confirmed
	`)
}

func TestS6ALostReplySettlesNothing(t *testing.T) {
	tell(t, `
		cluster
		store parks                              # a joiner is proposed only while the store answers
		cut a c
		put k=v                  => pending
		within 1s parked=yes
		store up
		store loses-replies
		within 10ms c.member=no
		advance 1s
		answer k=v               => pending
		store up
		advance 500ms
		answer k=v               => confirmed
	`)
}

func TestS7AWriteThatBothSecondariesHoldSurvives(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		drop b,c a Ack
		put k=new                => pending
		get f2 k                 => old
		crash a
		within 2s primary=b writable=yes
		get f2 k 0s              => new
	`)
}

func TestS7AWriteThatOnlyTheSuccessorHoldsSurvives(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		cut a c
		put k=new                => pending
		get f2 k                 => old
		crash a
		within 2s primary=b writable=yes
		get c k 0s               => new
	`)
}

func TestS7AWriteThatOnlyTheOtherSecondaryHoldsIsDiscarded(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		cut a b
		put k=new                => pending
		log c                    => k=new
		get c k                  => old
		crash a
		within 2s primary=b writable=yes
		get f2 k 0s              => old
		log c                    => k=old !k=new
	`)
}

func TestS7AWriteThatNoSecondaryHoldsIsDiscarded(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		cut a b,c
		put k=new                => pending
		crash a
		within 2s primary=b writable=yes
		settle
		log a                    => k=old !k=new
	`)
}

func TestS7ACutOffPrimaryIsFenced(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		isolate a
		within 2s primary=b writable=yes
		put k=new                => confirmed
		heal a b,c
		drop * a Announce Reject                 # it goes on believing that it leads
		put k=stale a            => pending
		get a k 0s               => STALE
		expect a.role=primary
		settle
		get a k 0s               => new
	`)
}

func TestS7APlannedHandoverFailsNoRequest(t *testing.T) {
	tell(t, `
		cluster
		load 2ms
		leave a
		within 1s a.running=no primary=b size=3
		advance 200ms
		expect gap<50ms
	`)
}

func TestS8ARestartedSecondaryAcknowledgesNothing(t *testing.T) {
	tell(t, `
		cluster
		store down
		restart c
		put k=v                  => pending
		advance 1s
		answer k=v               => pending
		store up
		within 1s writable=yes size=3
		advance 1ms              # for the reply to arrive
		answer k=v               => confirmed
	`)
}

func TestS8ARestartedPrimaryNeverResumes(t *testing.T) {
	tell(t, `
		cluster
		put k=v                  => confirmed
		cut-store b c
		restart a
		during 3s a.role=follower epoch=1
		put k=w a                => UNAVAILABLE
		mend
		within 1s primary!=a writable=yes
	`)
}

func TestS9AShardRecoversWhenEveryMemberRestarts(t *testing.T) {
	tell(t, `
		cluster
		put k=v                  => confirmed
		crash *
		start *
		within 1s writable=yes
		get f2 k 0s              => v
	`)
}

func TestS9OneRestartedSurvivorIsEnough(t *testing.T) {
	tell(t, `
		cluster
		put k=v                  => confirmed
		wipe a b
		restart c
		within 5s primary=c writable=yes
		get f2 k 0s              => v
	`)
}

func TestS9TheHighestLogLeads(t *testing.T) {
	tell(t, `
		cluster
		backup a
		isolate f1,f2
		drop b,c a Ack
		put k=v                  => pending
		crash a b c
		rollback a
		mend
		cut-store b c
		start a b c
		during 4s epoch=1
		expect a.problem~higher
		mend
		within 3s primary!=a writable=yes
		get f2 k 0s              => v
	`)
}

func TestS9ALogThatLacksAReportedCommitWaits(t *testing.T) {
	tell(t, `
		cluster
		backup c
		put k=v                  => confirmed
		advance 100ms
		wipe a b
		rollback-silently c
		drop f1,f2 c Feed
		start c
		during 5s epoch=1
		expect c.problem~lacks
	`)
}

func TestS9WithoutAVerifiedDiskTheShardWaits(t *testing.T) {
	tell(t, `
		cluster
		backup a b c
		isolate f1,f2
		put k=v                  => confirmed
		rollback a b c
		mend
		start a b c
		during 6s epoch=1
		expect a.problem~recover
	`)
}

func TestS9AnUnrestartedMemberGoesFirst(t *testing.T) {
	tell(t, `
		cluster nodes=3
		cut-store a
		kill c
		kill b
		crash b                  # With its note, it would have a turn after a.
		start b
		during 5s epoch=1
		mend
		within 1s primary=a writable=yes
	`)
}

func TestS9AnUnrestartedMembersAnswerNeverCounts(t *testing.T) {
	tell(t, `
		cluster
		cut-store a
		wipe b c
		start b
		advance 1s
		isolate a
		during 6s epoch=1
	`)
}

func TestS10AKilledMemberWaitsForHalfOfTheNodes(t *testing.T) {
	tell(t, `
		cluster nodes=6
		put k=v                  => confirmed
		crash a b f1 f2
		kill c
		start c
		during 5s epoch=1
		expect c.problem~half
		start f1
		within 3s primary=c writable=yes
	`)
}

func TestS9GivesTheOtherMembersAGracePeriod(t *testing.T) {
	tellOfLoneMember(t, `
		cluster
		crash a b c
		start c
		during 1900ms epoch=1
		within 1s primary=c
	`)
}

func TestS9SyncsItsLogBeforeProposing(t *testing.T) {
	tell(t, `
		cluster
		crash a b c
		fsync c 1h
		start c
		during 5s epoch=1
	`)
}

func TestS9DamageFoundAtTheStartErasesTheBoots(t *testing.T) {
	tell(t, `
		cluster
		never-flush c
		isolate f1,f2
		put k=v                  => confirmed
		wipe a b
		garble c
		mend
		start a b c
		during 5s epoch=1
		expect alarmed=c
	`)
}

func TestS9AnOperatorAcceptsALoss(t *testing.T) {
	tell(t, `
		cluster
		put k=kept               => confirmed
		advance 10ms
		isolate f1,f2
		put k=lost               => confirmed
		rescue                   => declined
		wipe a b c
		mend
		start a b c
		during 3s writable=no
		rescue                   => promoted
		settle
		expect generation=1
		get a k 0s               => kept
	`)
}

func TestW1ConditionsSeeTheEndOfTheLog(t *testing.T) {
	tell(t, `
		cluster
		hold c a
		create k=first           => pending
		create k=second          => pending      # it has failed, but on a write that may yet be lost
		incr n=1                 => pending
		incr n=2                 => pending
		heal c a
		advance 10ms
		answer k=first           => confirmed
		answer k=second          => CONFLICT
		answer n=2               => confirmed 2
	`)
}

func TestW1AFailedConditionWaitsForARound(t *testing.T) {
	tell(t, `
		cluster
		put k=v                  => confirmed
		isolate a
		create k=w a             => pending
		advance 4s
		answer k=w               => UNAVAILABLE
	`)
}

func TestW1ExpiryIsALoggedDelete(t *testing.T) {
	tell(t, `
		cluster
		wall f2 1h
		lend k=v                 => confirmed
		get f2 k 0s              => v
		advance 1100ms
		get f2 k 0s              => absent
	`)
}

func TestW2ARepeatGetsTheFirstOutcome(t *testing.T) {
	tell(t, `
		cluster
		hold c a
		incr n                   => pending
		retry n                  => pending
		heal c a
		advance 10ms
		answer n                 => confirmed 1
		retry n                  => confirmed 1
		get f2 n 0s              => 1
	`)
}

func TestW2RequestIDsSurviveAFailover(t *testing.T) {
	tell(t, `
		cluster
		drop b,c a Ack
		incr n                   => pending
		kill a
		within 100ms primary=b writable=yes
		retry n                  => confirmed 1
	`)
}

func TestW2RequestIDsTravelInSnapshots(t *testing.T) {
	tell(t, `
		cluster nodes=4 keep=0
		incr n                   => confirmed 1
		wipe f1
		advance 4s
		start f1
		within 2s installed=f1
		kill c
		within 1s members=a,b,f1
		kill a b
		start c                  # as the witness of its swap
		within 2s primary=f1
		start a
		within 3s writable=yes
		retry n                  => confirmed 1
	`)
}
