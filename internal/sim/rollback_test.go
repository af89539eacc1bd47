package sim

import (
	"maps"
	"testing"
	"time"
)

func TestRollingBack(t *testing.T) { runRandom(t, RollingBack) }

func TestS9AnOldDiskThatHasCaughtUpIsStillOld(t *testing.T) {
	tell(t, `
		cluster
		backup c
		put k=seen               => confirmed
		advance 100ms
		cut f1,f2 a,b,c
		put k=unseen             => confirmed
		crash a b c
		mend
		rollback-silently c
		start c
		during 5s epoch=1
		restart c
		during 5s epoch=1
		start b
		within 5s writable=yes
		get f2 k 0s              => unseen
	`)
}

func TestS9AnOldDiskDoesNotSpeakForAnotherThatCaughtUp(t *testing.T) {
	tell(t, `
		cluster
		backup b c
		put k=seen               => confirmed
		advance 100ms
		cut f1,f2 a,b,c
		put k=unseen             => confirmed
		crash a b c
		mend
		rollback-silently b c
		drop f1,f2,c b Feed
		start b c
		during 6s epoch=1
		start a
		within 5s writable=yes
		get a k 0s               => unseen
	`)
}

func TestS13AnOldDiskFallsShortOfTheWatermark(t *testing.T) {
	tell(t, `
		cluster
		advance 1500ms
		cut f1,f2 a,b,c
		backup c
		put k=v                  => confirmed
		advance 1s
		crash a b c
		mend
		rollback-silently c
		start c
		during 8s epoch=1
		expect c.problem~back
		start a b
		within 5s writable=yes
		get f2 k 0s              => v
	`)
}

func TestS10ALoneMemberWaitsForHalfOfTheNodes(t *testing.T) {
	tell(t, `
		cluster nodes=8
		kill a b f1 f2 f3
		during 5s epoch=1
		expect c.problem~half
		start f1
		within 3s primary=c writable=yes
	`)
}

func TestS13FollowersThatKeepUpSpareTheStore(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 30, regions: 6, shards: 4})
	c.newLoad(20*time.Millisecond, 10)
	c.advance(2 * time.Second)
	before := maps.Clone(c.store.watermarks)
	if c.advance(10 * time.Second); !maps.Equal(before, c.store.watermarks) {
		t.Errorf("the watermarks went from %v to %v", before, c.store.watermarks)
	}
}
