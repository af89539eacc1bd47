package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// Each wait here looks needless. These stories play the other run, in which the nodes that answer have
// the same folders, and going on would drop a confirmed write. The simulator's checks would report that.

// An accepted loss leaves no trace on members that are down throughout.
const twoFollowersGoOnByAnAcceptedLoss = `
	cluster
	put k=old                => confirmed
	advance 1s
	crash a b c
	rescue careless          => promoted
	within 10s members=f1,f2
	remove a,b
	within 15s writable=yes
	put k=new                => confirmed
	crash f1 f2
	lose-store
`

func TestARebuildWaitsForTwoFollowersThatWentOnAlone(t *testing.T) {
	tell(t, twoFollowersGoOnByAnAcceptedLoss+`
		start a b c
		during 20s a,b,c.serving=no
	`)
}

// They then look like nodes that have just joined, or that have just been given the shard.
func TestARebuildDoesNotPassOverTheLostDisksOfTwoThatWentOnAlone(t *testing.T) {
	tell(t, twoFollowersGoOnByAnAcceptedLoss+`
		wipe f1 f2
		start *
		during 20s a,b,c.serving=no
	`)
}

// f1, f2 and f3 make up the region that has no member.
const nineInThreeRegions = `
	cluster nodes=9 regions=3
	put k=old                => confirmed
	advance 1s
`

func TestOneRebootAfterTheLossOfARegionStopsNoGroupOfNine(t *testing.T) {
	tellOfWait(t, knownbug.Limit(t, "one-reboot-beside-a-dead-follower-stops-the-shard", unmetClaim), nineInThreeRegions+`
		crash f1 f2 f3
		advance 5s
		store down
		crash c
		advance 2s
		restart-store
		store up
		start c
	`, "within 10s epoch!=1 writable=yes", "advance 10s \n start f1 f2 f3 \n within 10s epoch!=1 writable=yes generation=0")
}

// c and that region are four of nine, which must be enough for a member that has lost both others.
func TestS10FiveOfNineWaitForARegionThatWentOnWithARestoredMember(t *testing.T) {
	tell(t, nineInThreeRegions+`
		backup c
		isolate a,b,f4,f5,f6
		within 10s primary=c writable=yes
		put k=new                => confirmed
		crash c f1 f2 f3
		rollback-silently c
		restart-store 1
		mend
		start c
		advance 5s
		during 30s a,b.serving=no
		expect a.problem~snapshots
	`)
}
