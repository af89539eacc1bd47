package faults

import (
	"errors"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

var ofLibraries = []Scenario{
	{"numbered-database", "transactions on any keys, and fields that expire, in a numbered database during the single faults", withGateways, (*nemesis).useDatabase},
	{"client-caches", "clients of every node and gateway cache keys during the single faults, and while a region is cut off", withGateways, (*nemesis).useCaches},
}

// useDatabase chooses a database of the shard that the fault aims at.
func (n *nemesis) useDatabase() {
	database := shard.Database(1)
	for shard.OfTag(database.Tag(), n.router.Layout().Shards()) != n.shard {
		database++
	}
	stop := n.recorder.UseDatabase(n.ctx, int(database), n.Uint64())
	n.hold(time.Second, 2*time.Second)
	single[n.IntN(len(single))].play(n)
	n.expect("a numbered database is atomic and apart from the others, and a field lasts until its deadline", stop())
}

func (n *nemesis) useCaches() {
	for _, fault := range []func(*nemesis){(*nemesis).starveRegion, single[n.IntN(len(single))].play} {
		stop := n.recorder.UseCaches(n.ctx, int(n.shard), n.Uint64())
		n.hold(500*time.Millisecond, time.Second)
		fault(n)
		run := stop()
		n.log.Info("the caches", "hits", run.Hits, "stalest", run.Stalest)
		if run.Hits == 0 {
			run.Wrong = errors.Join(run.Wrong, errors.New("nothing was cached"))
		}
		n.expect("every change reaches a client's cache, and no read goes back", run.Wrong)
		n.expectInTime("no client's cache is outdated for over 5 s", run.Late)
		if !n.rest() {
			return
		}
	}
}

// starveRegion keeps the tree from the followers of one region for longer than a proof lasts. Their clients still reach them.
func (n *nemesis) starveRegion() {
	followers := n.pureFollowers()
	if len(followers) == 0 {
		return
	}
	region := followers[n.IntN(len(followers))].Region
	defer n.begin("cut off the followers of %s", region)()
	for _, node := range followers {
		if node.Region == region {
			defer n.impose(node, n.isolation(node))()
		}
	}
	n.hold(6*time.Second, 7*time.Second)
}
