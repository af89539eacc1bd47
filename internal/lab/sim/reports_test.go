package sim

import "testing"

// These stories restate public reports of failures in other replicated stores.

// Kafka, KIP-101.
func TestARestartedSecondaryKeepsAWriteThatItNeverHeardCommitted(t *testing.T) {
	tell(t, `
		cluster
		hold c a
		put k=v                  => pending
		heal c a
		mute a *
		advance 10ms
		answer k=v               => confirmed
		wipe a c
		restart b
		within 5s primary=b writable=yes
		get f2 k 0s              => v
	`)
}

// Kafka, pull requests 4882 and 11136.
func TestTailsFromEpochsThatTheOthersNeverSawAreReconciled(t *testing.T) {
	tell(t, `
		cluster
		drop * * Append
		put k=first a            => pending
		kill a
		within 100ms primary=b
		advance 10ms
		put k=second b           => pending
		kill b
		within 1s primary=c
		advance 10ms
		put k=third c            => pending
		settle
		log a                    => !k=first !k=second k=third
		log b                    => !k=first !k=second k=third
	`)
}

// Ubicloud, issue 5526.
func TestALongerSecondaryRejoinsTheShorterOneWithoutACopy(t *testing.T) {
	tell(t, `
		cluster
		load 2ms 20000
		cut a b
		advance 250ms
		crash a
		within 2s primary=b writable=yes
		expect c.member=yes installed=none
	`)
}

// Patroni, issue 1412.
func TestAWriteThatTimesOutIsUnknownAndUnreadable(t *testing.T) {
	tell(t, `
		cluster
		isolate a
		put k=v a                => pending
		advance 3200ms
		answer k=v               => UNKNOWN
		get a k                  => absent
		restart a
		get a k                  => STALE
		settle
		get a k                  => absent
	`)
}

// Redpanda, pull request 5025, and etcd, issue 7331.
func TestANewPrimaryVouchesForNothingBeforeItsOwnCommit(t *testing.T) {
	tell(t, `
		cluster
		hold c a
		put k=v                  => pending
		heal c a
		mute a *
		advance 10ms
		answer k=v               => confirmed    # and only a knows it
		fsync b 1h
		kill a
		within 1s primary=b
		advance 10ms
		get b k 0s               => STALE
	`)
}

// MongoDB's propagation of the commit point.
func TestACommitNoticeDoesNotApplyToADeadBranch(t *testing.T) {
	tell(t, `
		cluster
		isolate a
		put k=dead               => pending
		within 2s primary=b writable=yes
		put j=live               => confirmed
		drop * a Feed
		kill c f1 f2
		advance 6s # The wait for a third disk.
		heal a b                                 # b can only go on by recruiting a, whose tail is as long as its own
		within 3s a.member=yes
		get a k 0s               => absent
	`)
}

// Elasticsearch, pull request 20023.
func TestARemovalThatLandsAfterThePrimarysDeathStands(t *testing.T) {
	tell(t, `
		cluster
		store parks
		cut a c
		put k=v                  => pending
		within 1s parked=yes
		crash a
		store up
		within 3s primary=b writable=yes
		get c k 0s               => v
	`)
}

// Kafka, KIP-903.
func TestALateSwapDoesNotAdmitANodeThatCameBackEmpty(t *testing.T) {
	tell(t, `
		cluster nodes=4
		put k=v                  => confirmed
		kill f1 c
		advance 6s # The wait for a third disk.
		within 1s members=a,b
		store parks
		start f1
		within 2s parked=yes
		wipe f1 a b
		start f1
		store up
		within 10ms members=a,b,f1
		during 5s f1.member=no writable=no
	`)
}

// Kafka, KIP-966.
func TestADamagedMemberNeverOverridesAnIntactOne(t *testing.T) {
	tellOfLoneMember(t, `
		cluster
		isolate f1,f2
		backup a
		put k=v                  => confirmed
		crash b c
		rollback a
		mend
		start a
		during 5s epoch=1
		start b
		within 5s writable=yes
		get a k 0s               => v
	`)
}

// Kafka, KIP-501.
func TestAPrimaryWhoseDiskStallsBlamesNobody(t *testing.T) {
	tell(t, `
		cluster
		load 10ms
		fsync a 1h
		within 4s primary!=a writable=yes
		expect b,c.member=yes
	`)
}

// Kafka, pull requests 23024 and 11245.
func TestALaggardIsNotReadmittedAgainAndAgain(t *testing.T) {
	tell(t, `
		cluster nodes=3
		load 20ms
		fsync c 300ms
		during 40s epoch<9
	`)
}

// etcd, issue 20418.
func TestAPausedPrimaryIsNotConfirmedByOldAnswers(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		delay b,c a 150ms
		advance 300ms
		cut-store a
		pause a
		within 2s primary=b writable=yes
		put k=new                => confirmed
		cut a *
		resume a
		get a k 0s               => STALE
		put k=stale a            => !confirmed
	`)
}

// Cloudflare's outage of November 2020.
func TestHealthyShardsOutliveTheControlStore(t *testing.T) {
	tell(t, `
		cluster
		load 20ms
		store down
		restart f1
		during 15s writable=yes
		expect *.serving=yes gap<100ms
	`)
}

// MongoDB's cycles of sync sources.
func TestFollowersCutOffTogetherRefuseReadsAndFormNoCycle(t *testing.T) {
	tell(t, `
		cluster nodes=6
		isolate f1,f2,f3
		during 8s f1.parent!=f2 f1.parent!=f3 f2.parent!=f3
		expect f1,f2,f3.serving=no
		mend
		within 2s *.serving=yes
	`)
}

// Redis, issue 2694, and etcd, issue 8411.
func TestNoChildResumesAcrossItsParentsSnapshot(t *testing.T) {
	tell(t, `
		cluster keep=0
		put k=old                => confirmed
		advance 10ms
		isolate f1,f2
		put k=new                => confirmed
		advance 5s
		mend
		within 3s installed=f1,f2
		get f2 k 0s              => new
	`)
}

// Ceph, pull request 71663.
func TestANodeThatAnswersPingsButNotForItsShardIsReplaced(t *testing.T) {
	tell(t, `
		cluster
		drop c a Ack
		within 4s c.member=no writable=yes
		drop a * Append
		within 5s primary!=a
	`)
}

// Valkey, issue 4718.
func TestAFlapOfEveryLinkCausesNoSnapshot(t *testing.T) {
	tell(t, `
		cluster nodes=14 fanout=2 keep=1000
		load 10ms
		cut f1,f2,f3,f4,f5,f6,f7,f8,f9,f10,f11 *
		advance 3s
		mend
		within 3s *.lag<100ms
		expect installed=none gap<50ms *.fed<1.2
	`)
}

// Valkey, issue 3044.
func TestASlowSnapshotEndsWhileLargeWritesContinue(t *testing.T) {
	tell(t, `
		cluster keep=40
		load 200ms 500000
		wipe f2
		advance 12s
		snapshots 5s
		start f2
		within 10s f2.serving=yes f2.lag<200ms
		expect installed=f2 *.queued<6000000
	`)
}

// Redis, pull request 4607.
func TestHistorySurvivesAFailover(t *testing.T) {
	tell(t, `
		cluster
		load 10ms
		kill f1 f2
		advance 1s
		kill a
		advance 1s
		settle
		expect installed=none
	`)
}

// etcd's data inconsistency in 3.5, and Pegasus, issues 2107 and 719.
func TestARestartReplaysWhatTheStateHadNotFlushed(t *testing.T) {
	tell(t, `
		cluster keep=0
		never-flush *
		incr n=1                 => confirmed 1
		flush *
		incr n=2                 => confirmed 2
		advance 3s
		crash *
		start *
		within 1s writable=yes
		get f2 n 0s              => 2
	`)
}

// Jepsen's analysis of NATS 2.12.1.
func TestNothingIsLostWhenPowerFailsEverywhereAndFilesAreDamaged(t *testing.T) {
	tell(t, `
		cluster
		never-flush *
		put k=v                  => confirmed
		crash *
		truncate a
		garble b
		start *
		within 3s writable=yes
		get f2 k 0s              => v
		settle
	`)
}

// Pegasus, issue 1572.
func TestDamageToASharedLogLeavesEveryShardRecoverable(t *testing.T) {
	tell(t, `
		cluster shards=4
		load 20ms
		truncate a b
		crash c
		settle
		expect generation=0
	`)
}

// LiteFS, issue 138.
func TestACopyFromAnotherHistoryRaisesAnAlarmAndIsRebuilt(t *testing.T) {
	tell(t, `
		cluster
		put k=v                  => confirmed
		advance 10ms
		forge f2
		start f2
		get f2 forged            => !yes
		within 2s alarmed=f2 installed=f2
		get f2 k 0s              => v
	`)
}

func TestAMemberWhoseFsyncFailsAcknowledgesNothingMore(t *testing.T) {
	tell(t, `
		cluster
		store down
		fail-disk c
		put k=v                  => pending
		expect c.running=no
		store up
		within 1s c.member=no writable=yes
	`)
}
