package sim

import "testing"

// With a fan-out of 2, f1 feeds f2 and f3, f2 feeds f4 and f5, and f3 feeds f6 and f7.

func TestT1TheStreamEntersEachRegionOnce(t *testing.T) {
	tell(t, `
		cluster nodes=18 regions=3
		load 10ms 10000
		advance 2s
		expect eu-west.imported<1.2 us-west.imported<1.2 *.fed<1.1
	`)
}

func TestT2AChildResumesAtItsExactPosition(t *testing.T) {
	tell(t, `
		cluster
		load 10ms
		cut f2 *
		advance 1s
		mend
		within 1s f2.lag<20ms
		advance 1s
		expect f2.fed<1.05 installed=none
	`)
}

func TestT2AParentThatIsBehindItsChildIsNoError(t *testing.T) {
	tell(t, `
		cluster
		backup f1
		put k=v                  => confirmed
		advance 10ms
		rollback f1
		cut f1,f2 a,b,c
		start f1
		advance 1s
		expect f2.parent=f1
		settle
		expect installed=none alarmed=none
	`)
}

func TestT3OnlyAStalledNodesChildrenMoveAndTheyComeBack(t *testing.T) {
	tell(t, `
		cluster nodes=14 fanout=2
		load 20ms
		pause f2
		advance 2s
		expect moved=f4,f5 f8,f9.parent=f4
		resume f2
		during 3s f4.parent!=f2
		within 10s f4,f5.parent=f2
	`)
}

func TestT3RepairNeedsNoControlStore(t *testing.T) {
	tell(t, `
		cluster nodes=10 fanout=2
		load 20ms
		store down
		kill f1
		during 3s f2,f3,f4,f5,f6,f7.lag<1s
	`)
}

func TestT4AChildThatNeverReadsCostsItsParentNothing(t *testing.T) {
	tell(t, `
		cluster nodes=6
		load 10ms 100000
		hold-live f1 f2
		during 2s f3.lag<100ms f1.queued<4000000
	`)
}

func TestT5CatchUpComesFromALogWhileAnyHasIt(t *testing.T) {
	tell(t, `
		cluster keep=0
		keep-log c
		load 20ms
		kill f1 f2
		advance 4s
		start f1
		within 3s f1.serving=yes f1.lag<100ms
		expect installed=none
	`)
}

func TestT5AChildTakesNoSecondSnapshotBecauseItsParentsIsNewer(t *testing.T) {
	tell(t, `
		cluster keep=0
		load 20ms
		wipe f1 f2
		advance 4s
		snapshots 5s
		start f2
		within 5s f2.problem~snapshot
		keep-log a b c
		advance 10ms
		snapshots 10ms
		start f1
		advance 8s
		expect f1,f2.installs=1 f1,f2.serving=yes
	`)
}

// The head's state is ahead of its log, so it comes back with no log. Its child lacks only the last few entries.
const headWithoutALog = `
	cluster
	keep-log a b c
	load 20ms
	advance 2s
	fsync f1,f2 10s
	advance 200ms
	flush f1
`

func TestT5ACopyWithDataWaitsForMembersThatStartLate(t *testing.T) {
	tell(t, headWithoutALog+`
		crash *
		fsync f1,f2 500us
		start f1 f2
		advance 8s
		start a b c
		within 5s f1,f2.serving=yes
		expect installed=none
	`)
}

func TestT5ACopyThatCannotReachTheMembersTakesASnapshotFromOneThatCan(t *testing.T) {
	tell(t, headWithoutALog+`
		crash f1 f2
		fsync f1,f2 500us
		cut f2 a,b,c
		start f1 f2
		within 6s installed=f2 f2.serving=yes
	`)
}

func TestT5ASnapshotSurvivesItsDonorsDeath(t *testing.T) {
	tell(t, `
		cluster nodes=6 keep=0
		load 20ms
		wipe f2
		advance 4s
		snapshots 2s
		start f2
		within 2s f2.problem~snapshot
		kill f1
		snapshots 100ms
		within 5s installed=f2 f2.serving=yes
	`)
}

func TestT6AFollowersDiskIsOffTheReadPath(t *testing.T) {
	tell(t, `
		cluster
		fsync f1,f2 10s
		put k=v                  => confirmed
		get f2 k 0s              => v
	`)
}

func TestT6AFollowerSyncsItsLogByItself(t *testing.T) {
	tell(t, `
		cluster
		put k=v                  => confirmed
		advance 2s
		crash f2
		log f2                   => k=v
	`)
}

func TestT7ALogThatEndsBelowTheStateRestartsThere(t *testing.T) {
	tell(t, `
		cluster
		fsync f2 1h
		advance 2s
		put k=v                  => confirmed
		advance 10ms
		flush f2
		crash f2
		log f2                   => !k=v
		start f2
		get f2 k                 => v
		settle
		expect installed=none
	`)
}

func TestT7ADiscardedTailIsNotTakenForCommitted(t *testing.T) {
	tell(t, `
		cluster
		isolate a
		put k=lost               => pending
		put j=lost               => pending
		within 2s primary=b writable=yes
		put k=new                => confirmed
		fsync a 1h
		advance 2s
		mend
		within 3s a.lag<1ms
		flush a
		crash a                                  # the state is past the fork, and the cut was never synced
		log a                    => k=lost
		start a
		get a k 0s               => new
		log a                    => !k=lost
	`)
}

func TestF1AnIdleShardStaysFresh(t *testing.T) {
	tell(t, `
		cluster
		during 12s *.serving=yes
		get f2 k 200ms           => absent
	`)
}

func TestF1ARoundNeedsEveryMember(t *testing.T) {
	tell(t, `
		cluster
		store down
		cut a c
		advance 300ms
		get a k 200ms            => STALE
		get f2 k 0s              => STALE
		advance 3s
		expect *.serving=no
	`)
}

func TestF1ARoundNeedsAProposedJoiner(t *testing.T) {
	tell(t, `
		cluster nodes=4
		kill f1 c
		advance 6s # The wait for a third disk.
		within 1s members=a,b
		store parks
		start f1
		within 2s parked=yes
		cut a f1
		advance 10ms
		get a k 0s               => STALE
	`)
}

func TestF1ARoundDatesFromItsStart(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		delay b,c a 3s                           # their answers are true, and late
		cut-store a
		advance 200ms
		cut a *
		within 2s primary=b writable=yes
		put k=new                => confirmed
		advance 2s
		get a k 1s               => STALE
	`)
}

func TestF2AProofThatSatInABufferArrivesOld(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		advance 10ms
		pause f2
		advance 1s
		cut f2 *
		put k=new                => confirmed
		advance 6s
		resume f2
		get f2 k                 => STALE
	`)
}

func TestF2WallClocksDoNotMatter(t *testing.T) {
	tell(t, `
		cluster
		wall f2 -1h
		wall a 1h
		get f2 k 0s              => absent
		cut f2 *
		advance 5100ms
		wall f2 -2h
		get f2 k                 => STALE
	`)
}

func TestF3AProofWaitsForItsEntries(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		advance 10ms
		drop * f2 Feed
		put k=new                => confirmed
		get f2 k 0s              => STALE
		get f2 k                 => old
	`)
}

func TestF3ACopyThatJustStartedHasNoProof(t *testing.T) {
	tell(t, `
		cluster
		put k=v                  => confirmed
		advance 2s
		isolate f2
		restart f2
		get f2 k                 => STALE
	`)
}

func TestR1AReadNamesAPositionAndAnAge(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		advance 10ms
		cut f2 *
		put k=new                => confirmed
		get f2 k                 => old
		get f2 k latest          => BEHIND
		get f2 k 500ms           => STALE
		get f1 k latest          => new
		advance 3s
		get f2 k                 => STALE
	`)
}

func TestR1AgeZeroIsLinearizableInAnyRegion(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=6
		put k=v                  => confirmed
		get ap-southeast k 0s    => v
	`)
}
