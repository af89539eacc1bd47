package sim

import "testing"

// Each of these stories once failed.

func TestAHealthyClusterChangesNothing(t *testing.T) {
	tell(t, `
		cluster
		put k=v               => confirmed
		during 10s epoch=1 moved=none *.serving=yes
	`)
}

func TestAPromotedTailKeepsItsRequestIDs(t *testing.T) {
	tell(t, `
		cluster nodes=3
		drop b,c a Ack
		incr n                => pending
		crash *
		lose-boots *
		mend
		start *
		advance 3s
		rescue                => promoted
		within 6s writable=yes
		retry n               => confirmed 1
	`)
}

func TestRecoveryForgetsAHigherLogThatHasGoneAway(t *testing.T) {
	tell(t, `
		cluster
		cut a b,c
		put k=v               => pending
		keep-notes
		crash a b c
		mend
		cut-store a
		start a b c
		within 1s b.problem~higher
		wipe a
		within 5s primary!=a writable=yes
	`)
}

func TestAFollowerAsksForAConfigWhoseAnnouncementWasLost(t *testing.T) {
	tell(t, `
		cluster nodes=7
		drop f1 f2 Announce
		kill a
		within 1s size=3 writable=yes primary=b
		advance 1s
		mend
		within 2s f2.config=current
	`)
}

func TestAJoinerTakesOverFromAPrimaryThatDiedWhileAddingIt(t *testing.T) {
	tell(t, `
		cluster nodes=4
		kill c
		within 1s members=a,b,f1
		kill a b                 # before f1 is told
		start c                  # as the witness of its swap
		within 1s primary=f1
	`)
}

func TestAPrimaryThatSendsNothingCannotStayByChangingMembers(t *testing.T) {
	tell(t, `
		cluster
		drop a * Append
		advance 2s
		kill c
		within 1s primary=b
	`)
}

func TestTwoMembersThatCannotHearEachOtherDoNotDuel(t *testing.T) {
	tell(t, `
		cluster
		kill c f1 f2
		remove c,f2              # so that two disks are enough
		advance 6s
		within 1s members=a,b
		cut a b
		during 5s epoch<8
		start f1
		within 3s writable=yes
	`)
}

func TestAPrimaryThatNobodyHearsDoesNotTakeItsShardBack(t *testing.T) {
	tell(t, `
		cluster
		mute a b
		mute a c
		mute a f1
		mute a f2
		within 2s primary=b writable=yes
		during 5s primary=b
	`)
}

func TestALogIsNotRestartedAboveWhatTheStateHasMadeDurable(t *testing.T) {
	tell(t, `
		cluster nodes=3
		never-flush c
		bulk one
		bulk two
		advance 100ms
		put k=v                  => confirmed
		garble-last c
		start c                  # it replays the bulk, and then finds the damage
		within 1s c.member=yes
	`)
}

func TestAPrimaryLearnsTheOutcomeOfASwapThatItNoLongerNeeds(t *testing.T) {
	tell(t, `
		cluster nodes=3
		store loses-replies
		cut a c
		cut-store c
		within 1s members=a,b
		mend
		advance 300ms
		store up
		within 2s a.config=current size=3
	`)
}

func TestASecondaryLearnsThatItWonAfterItsDoubtHasPassed(t *testing.T) {
	tell(t, `
		cluster
		store loses-replies
		pause a
		within 1s primary=b
		resume a
		advance 300ms
		store up
		within 2s writable=yes
	`)
}

func TestAStuckLiveLaneOnThePrimaryCostsOnlyOneLongWait(t *testing.T) {
	tell(t, `
		cluster
		load 20ms
		hold-live a *
		hold-live * a
		cut-store c
		during 8s f1,f2.serving=yes
		expect gap<4s
	`)
}

func TestAFollowerLeavesAParentThatNeverConfirmsItsAttachment(t *testing.T) {
	tell(t, `
		cluster
		load 20ms
		drop f1 f2 Feed
		during 6s f2.lag<2500ms
	`)
}

func TestAPrimaryThatHearsNoAcknowledgementsHandsOver(t *testing.T) {
	tell(t, `
		cluster
		load 20ms
		hold-live * a            # its appends and pings still get through
		during 8s f1,f2.serving=yes
		expect gap<4500ms primary!=a
	`)
}

func TestAPrimaryPromotedTwiceStartsBothGenerations(t *testing.T) {
	tell(t, `
		cluster nodes=3
		put k=v                  => confirmed
		crash *
		lose-boots *
		cut-store *
		start *
		promote
		promote                  # nobody has read the first yet, so the operator tries again
		tell a 2
		advance 10ms
		tell a 3
		mend
		within 5s writable=yes size=3
		kill a
		within 1s primary!=a writable=yes
	`)
}

func TestAFailoverDoesNotPassForFollowersThatLag(t *testing.T) {
	tell(t, `
		cluster nodes=18 regions=6
		load 5ms 2000
		store down
		pause us-east
		advance 2s
		store up
		within 3s primary!=a writable=yes
		bulk k=1              => confirmed
		bulk k=2              => confirmed
		bulk k=3              => confirmed
	`)
}

func TestARepeatThatWaitedOutAPauseIsStillKnown(t *testing.T) {
	tell(t, `
		cluster nodes=3
		incr n                   => confirmed 1
		pause *
		advance 4m
		resume *
		advance 1s
		put k=v                  => confirmed
		retry n                  => confirmed 1
	`)
}

// b is recruited and evicted again over the slow link, and has little proof left by then.
func TestAFollowerShortOfProofPassesOverAFarParent(t *testing.T) {
	tell(t, `
		cluster nodes=3
		load 100ms
		advance 2s
		delay a b 1s
		delay b a 1s
		during 15s b.serving=yes
	`)
}

// The acknowledgement is late, so c has synced an entry whose commit it never hears of, and which a then trims.
func TestAMemberThatMissesAFrameNeedsNoSnapshotOfWhatItHasSynced(t *testing.T) {
	tell(t, `
		cluster keep=0
		delay c a 200ms
		put k=1 => pending
		drop a c Append Proof
		advance 300ms
		flush a
		advance 1500ms
		put k=2 => pending
		mend
		advance 1s
		put k=3 => confirmed
		expect members=a,b,c c.installs=0
	`)
}
