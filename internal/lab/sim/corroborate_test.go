package sim

import (
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// Rule S10: a recovery with no proof, under a store that has restarted, also hears the followers.

// The evicted member was down, so nobody but f1 knows that it has become a member.
const rollbackPastAnArrival = `
	put k=old                => confirmed
	backup a b
	kill c
	within 3s members=a,b,f1
	put k=new                => confirmed
	crash a b f1
	rollback-silently a b
	restart-store 1
`

// Once f1 is back, it stops the store if it has saved its epoch. Otherwise the shard goes on with its write.
func TestS10ARollbackPastTheArrivalOfASilentMemberWaitsForIt(t *testing.T) {
	tell(t, "cluster nodes=4"+rollbackPastAnArrival+`
		crash c
		start a b c
		during 30s a,b,c.role=follower a,b,c.serving=no
		expect a.problem~followers a.problem~remove
		start f1
	`+strings.Repeat(`
		advance 250ms
		get a k                  => !old !absent
		get b k                  => !old !absent
		get c k                  => !old !absent
	`, 40)+`
		log f1                   => k=new
	`)
}

func TestS10ANewMemberThatSavedItsEpochStopsARestoredStore(t *testing.T) {
	tell(t, "cluster nodes=4"+strings.Replace(rollbackPastAnArrival, "crash", "advance 1s \n crash", 1)+`
		crash c
		start a b c
		during 30s a,b,c.serving=no
		start f1
		during 10s a,b,c.serving=no
		log f1                   => k=new
	`)
}

// rollbackPastAJoin has f1 take the place of c after a fault, while a write waits. The joiner never hears that it was
// listed. It hears nothing at all if muted, and the write then stays pending. The other members and the store go back.
func rollbackPastAJoin(fault string, muted bool) string {
	mute, answer := "", "confirmed"
	if muted {
		mute, answer = "mute * f1", "pending"
	}
	return `
		cluster nodes=4
		backup a b
		store parks
		cut-store f1
		drop * f1 Announce
		` + fault + ` c
		within 3s parked=yes
		put k=new                => pending
		` + mute + `
		store up
		advance 50ms
		answer k=new             => ` + answer + `
		crash a b f1
		rollback-silently a b
		restart-store 1
		mend
	`
}

// Only the joiner's log shows that it was listed.
func TestS10ARecoveryHeedsAJoinersLongerLog(t *testing.T) {
	tell(t, rollbackPastAJoin("crash", true)+`
		start *
		within 10s writable=yes generation=0
		get primary k 0s         => new
	`)
}

// The evicted member was only killed or cut off, and the restored ones reach no store.
func TestS10AnEvictedMemberFetchesAJoinersLongerLog(t *testing.T) {
	for _, fault := range []string{"kill", "isolate"} {
		t.Run(fault, func(t *testing.T) {
			tell(t, rollbackPastAJoin(fault, true)+`
				mute-store a b
				start *
				within 10s writable=yes generation=0
				get primary k 0s         => new
			`)
		})
	}
}

// No disk shows the forgotten epoch, and the evicted member cannot reach the store to fetch the write and recover first.
// It is listed again, so the write must not have committed.
func TestAMemberThatAForgottenSwapEvictedLacksNoConfirmedWrite(t *testing.T) {
	tell(t, rollbackPastAJoin("kill", true)+`
		cut-store c
		start *
		within 10s writable=yes
	`)
}

// The write is confirmed once f1 has an entry of the new epoch, which then exposes the store.
func TestS10AWriteThatWaitedForAnEvictionLeavesThatEpochOnEveryMember(t *testing.T) {
	tell(t, rollbackPastAJoin("kill", false)+`
		start *
		during 10s a,b,c.serving=no
		log f1                   => k=new
	`)
}

func TestS10ALossOfPowerDuringAJoinNeedsNoOperator(t *testing.T) {
	tell(t, `
		cluster nodes=4
		put k=old                => confirmed
		store down
		crash c
		advance 2s
		fsync a,b 1s exactly
		put k=new                => pending
		advance 50ms
		log f1                   => k=new
		crash a b f1
		fsync a,b 1ms
		store up
		restart-store
		start *
		within 10s writable=yes generation=0
		get primary k 0s         => new
	`)
}

// The evicted member may have rejoined after a snapshot of the others. No node of three can be removed.
const powerLossAfterOneOfThreeDied = `
	cluster nodes=3
	crash c
	within 5s members=a,b
	put k=v                  => confirmed
	crash a b
	restart-store
	start a b
`

func TestS10ThreeHostsAreToldAWayOutThatIsOpenToThem(t *testing.T) {
	tell(t, powerLossAfterOneOfThreeDied+`
		during 15s writable=no
		expect a.problem~followers a.problem~recover
	`)
}

func TestASmallGroupRecoversFromALossOfPowerWithoutADeadFollower(t *testing.T) {
	tellOfWait(t, knownbug.Limit(t, "power-loss-waits-for-a-dead-follower", unmetClaim), powerLossAfterOneOfThreeDied,
		"within 10s writable=yes", "advance 10s \n start c \n within 10s writable=yes generation=0")
}

func TestS10ASmallGroupHearsEveryFollowerAfterALossOfPower(t *testing.T) {
	for _, wayOut := range []string{"start f2", "wipe f2 \n start f2", "remove f2"} {
		t.Run(wayOut, func(t *testing.T) {
			tell(t, `
				cluster
				put k=v                  => confirmed
				crash *
				restart-store
				start a b c f1
				during 15s epoch=1
				`+wayOut+`
				within 10s writable=yes generation=0
				get primary k 0s         => v
			`)
		})
	}
}

func TestS10ALargeGroupRecoversWithoutItsDeadFollowers(t *testing.T) {
	tell(t, `
		cluster nodes=63
		put k=v                  => confirmed
		crash *
		restart-store
		start *
		crash f1 f2 f3 f30 f60
		within 10s writable=yes generation=0
		get primary k 0s         => v
	`)
}

// The power fails before any follower has synced an entry of the new epoch.
func TestS10ALargeGroupWaitsForAMemberThatHadJustJoined(t *testing.T) {
	tell(t, `
		cluster nodes=10
		put k=old                => confirmed
		backup a b
		kill c
		within 3s members=a,b,f7
		put k=new                => confirmed
		crash *
		rollback-silently a b
		restart-store 1
		start a b c f1 f2 f3 f4 f5 f6
		during 15s a,b,c.serving=no
	`)
}

func TestS10AFollowerThatHasVouchedIsNotWaitedFor(t *testing.T) {
	tell(t, `
		cluster
		restart-store
		advance 2s
		crash *
		start a b c f1
		within 5s writable=yes
	`)
}

// neverOld requires that no read misses the last write for 10 s.
var neverOld = strings.Repeat(`
	advance 250ms
	get a k                  => !old !absent
	get c k                  => !old !absent
`, 40)

// A whole disk shows what its member acknowledged, and not that the config is the last. Nor does a member that has run on.
func TestS10AnEvictedMemberWaitsForTheOneThatTookItsPlace(t *testing.T) {
	groups := map[string]*strings.Replacer{
		"four nodes":  strings.NewReplacer("SIZE", "4", "BACK", "a b", "NEXT", "a,b,f1", "LATE", "f1"),
		"three nodes": strings.NewReplacer("SIZE", "3", "BACK", "a", "NEXT", "a,b", "LATE", "b"),
	}
	for group, names := range groups {
		for _, fault := range []string{"kill", "isolate"} {
			for when, write := range map[string]string{
				"after the swap":  "within 6s members=NEXT \n put k=new => confirmed \n advance 30ms",
				"before the swap": "store parks \n put k=new => pending \n store up \n within 6s members=NEXT \n advance 30ms \n answer k=new => confirmed",
			} {
				t.Run(group+"/"+fault+"/"+when, func(t *testing.T) {
					tell(t, names.Replace(`
						cluster nodes=SIZE
						put k=old                => confirmed
						backup BACK
						`+fault+` c
						`+write+`
						crash BACK LATE
						rollback-silently BACK
						restart-store 1
						mend
						start BACK c
						advance 6s
						during 24s a,c.serving=no
						start LATE
					`+neverOld+"log LATE => k=new"))
				})
			}
		}
	}
}

func TestAKilledMemberWaitsForTheOneThatTookItsPlace(t *testing.T) {
	tell(t, "cluster nodes=4"+rollbackPastAnArrival+`
		start a b c
		during 30s a,b,c.serving=no
	`)
}

// They are still the listed runs, and every member answers them.
func TestS10ResumedMembersWaitForTheOneThatJoinedThem(t *testing.T) {
	tell(t, `
		cluster nodes=4
		put k=old                => confirmed
		backup a b
		kill c
		within 3s members=a,b,f1
		put k=new                => confirmed
		crash f1
		restart-store 1
		rewind a b
		was-away a b
		start c
		during 30s a,b,c.serving=no
	`)
}

// The listed runs have vouched, so the store holds every swap of theirs, whatever becomes of their disks.
func TestS10AnOldRestartOfTheStoreMakesNoRecoveryWait(t *testing.T) {
	tell(t, `
		cluster
		crash f2
		restart-store
		advance 2s
		put k=v                  => confirmed
		crash a b c f1
		start a b c f1
		within 5s writable=yes generation=0
		get primary k 0s         => v
	`)
}

func TestS10AMemberThatRebootsWithTheStoreIsReplacedInTime(t *testing.T) {
	for _, member := range []string{"a", "c"} {
		for _, group := range []string{"nodes=3", "nodes=5", "nodes=6 \n crash f3"} {
			for _, then := range []string{"", "start " + member} {
				t.Run(member+"/"+group+"/"+then, func(t *testing.T) {
					tell(t, "cluster "+group+`
						load 5ms
						advance 1s
						crash `+member+`
						restart-store
						`+then+`
						advance 8s
						expect gap<6s writable=yes
					`)
				})
			}
		}
	}
}

// Of two members, c took over with a follower as its witness, and only that one goes back with the store.
func TestS10ARestoredFollowerDoesNotSpeakForASilentMember(t *testing.T) {
	tell(t, `
		cluster nodes=3
		isolate a
		within 6s epoch=2 size=2 writable=yes
		expect primary=b
		backup a
		kill b
		mend
		within 10s members=a,c
		put k=new                => confirmed
		crash a c
		rollback-silently a
		restart-store 2
		start a b
		during 30s a,b.serving=no
		expect b.problem~snapshots
	`)
}

func TestS10AKilledFollowerStillSpeaksForASilentMember(t *testing.T) {
	tell(t, `
		cluster
		restart-store
		advance 1s
		crash a
		restart f1 f2
		restart-store
		within 3s writable=yes
	`)
}

// These go on with just the nodes that are down where a lone member waits. So that one cannot go on too.
func TestS10TwoMembersGoOnWithMostNodesAfterARestartOfTheStore(t *testing.T) {
	for _, cut := range []string{"nodes=8 \n isolate c,f4,f5", "nodes=6 \n isolate c,f3"} {
		t.Run(cut, func(t *testing.T) {
			tell(t, "cluster "+cut+"\n restart-store \n within 10s epoch!=1 writable=yes")
		})
	}
}
