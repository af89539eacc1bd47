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

// The joiner never hears that it was listed, so only its log shows that.
func TestS10ARecoveryHeedsAJoinersLongerLog(t *testing.T) {
	tell(t, `
		cluster nodes=4
		backup a b
		store parks
		cut-store f1
		drop * f1 Announce
		crash c
		within 3s parked=yes
		put k=new                => pending
		mute * f1
		store up
		advance 50ms
		answer k=new             => confirmed
		crash a b f1
		rollback-silently a b
		restart-store 1
		mend
		start *
		within 10s writable=yes generation=0
		get primary k 0s         => new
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
		expect a.problem~followers a.problem~--accept-loss
	`)
}

func TestASmallGroupRecoversFromALossOfPowerWithoutADeadFollower(t *testing.T) {
	tellOfBug(t, "power-loss-waits-for-a-dead-follower", powerLossAfterOneOfThreeDied,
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

// A whole disk shows what its member acknowledged, and not that the config is the last.
func TestAKilledMemberWaitsForTheOneThatTookItsPlace(t *testing.T) {
	setUp := "cluster nodes=4" + rollbackPastAnArrival
	bug := knownbug.Always(t, "rollback-past-a-killed-member", "epoch 2")
	tell(t, setUp)
	playSeeds(bug, setUp+`
		start a b c
		during 30s a,b,c.serving=no
	`)
}
