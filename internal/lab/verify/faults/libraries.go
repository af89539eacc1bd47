package faults

import (
	"errors"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
	"github.com/cascade-kv/cascade/internal/shard"
)

var ofLibraries = []Scenario{
	{"numbered-database", "transactions on any keys, and fields that expire, in a numbered database during the single faults", withGateways, (*nemesis).useDatabase},
	{"client-caches", "clients of every node and gateway cache keys during the single faults, and while a region is cut off", withGateways, (*nemesis).useCaches},
	{"busy-caches", "clients cache keys in pipelines, in transactions and before they block, and a key expires while no write commits", oneGateway, (*nemesis).tryCaches},
	{"pipelined-reads", "pipelines read by scripts, KEYS and GET across two shards, while members stall and during the single faults", withGateways, (*nemesis).usePipelines},
}

var oneGateway = devcluster.Options{Nodes: 5, Shards: 4, Regions: 1, Fanout: 2, Controls: 1, SyncSets: 1, GatewaysPerRegion: 1}

// usePipelines stalls each node for longer than connections wait for each other's proofs.
func (n *nemesis) usePipelines() {
	const stalls = 40
	stop := n.recorder.UsePipelines(n.ctx, n.Uint64())
	n.hold(2*time.Second, 3*time.Second)
	end := n.begin("stall %d nodes in turn, for up to 70 ms each", stalls)
	for range stalls {
		node := n.cluster.Nodes[n.IntN(len(n.cluster.Nodes))]
		node.Pause()
		n.hold(10*time.Millisecond, 70*time.Millisecond)
		node.Resume()
		n.hold(10*time.Millisecond, 20*time.Millisecond)
	}
	end()
	single[n.IntN(len(single))].play(n)
	run := stop()
	n.log.Info("the pipelines", "answered", run.Pipelines)
	if run.Pipelines == 0 {
		run.Order = errors.New("no pipeline was answered")
	}
	n.expect("a pipeline's reads take effect in order", run.Order)
	n.expect("a token covers the write before it in its pipeline", run.Token)
}

// tryCaches ends with only two members, which serve reads and confirm no write.
func (n *nemesis) tryCaches() {
	n.judgeTrials(n.recorder.TryCaches(n.ctx))
	n.sleep(2 * shard.MaxAge) // A shard still writes on two disks until four hosts have served together for some seconds.
	down := processes(n.others(n.members[:2]...))
	defer n.begin("kill all nodes but %s and %s", n.name(n.members[0]), n.name(n.members[1]))()
	defer n.unclaim("only two nodes run")()
	run := n.recorder.CacheExpiringKey(n.ctx, 5*time.Second, func() { killTogether(down...) })
	n.restart(down...)
	n.awaitHealth()
	n.judgeTrials(run)
}

// judgeTrials takes it for a matter of time if all were refused, since a stall can end a key's life before it is read.
func (n *nemesis) judgeTrials(run workload.CacheRun) {
	if run.Hits == 0 {
		run.Late = errors.New("nothing was cached")
	}
	n.judgeCaches(run)
}

func (n *nemesis) judgeCaches(run workload.CacheRun) {
	n.log.Info("the caches", "hits", run.Hits, "stalest", run.Stalest)
	n.expect("every change reaches a client's cache, and no read goes back", run.Wrong)
	n.expectInTime("no client's cache is outdated for over 5 s", run.Late)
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
		if run.Hits == 0 {
			run.Wrong = errors.Join(run.Wrong, errors.New("nothing was cached"))
		}
		n.judgeCaches(run)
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
