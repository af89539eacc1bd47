package workload

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

const (
	// Probes run every minProbePause, or less often where that would pass
	// maxProbeRate over all shards, or over all nodes.
	minProbePause = 20 * time.Millisecond
	maxProbeRate  = 400
	lagEvery      = 4 // Ledger writes for each lag probe.
	// One ledger key in briefEvery expires. Nothing overwrites it, so one that
	// outlives its time is still there for the sweep to find.
	briefEvery = 16
	// patience keeps a read queued at a paused node until it wakes.
	patience = 15 * time.Second
	// maxInFlight bounds the reads that wait for one node or shard.
	maxInFlight = 512
)

func probePause(targets int) time.Duration {
	return max(minProbePause, time.Duration(targets)*time.Second/maxProbeRate)
}

// background runs LOCAL reads without waiting for one to send the next.
type background struct {
	driver *goDriver
	group  sync.WaitGroup
	slots  chan struct{}
}

func (a actor) newBackground() *background {
	return &background{driver: &goDriver{a.Recorder, a.anyClient().Session}, slots: make(chan struct{}, maxInFlight)}
}

func (b *background) read(ctx context.Context, op history.Op) {
	select {
	case b.slots <- struct{}{}:
	default:
		return
	}
	op.Kind, op.Flags = history.Get, op.Flags|history.Local
	b.group.Go(func() {
		defer func() { <-b.slots }()
		b.driver.attempt(ctx, &op, patience, func(ctx context.Context) error { return b.driver.get(ctx, &op) })
	})
}

// aimAt keeps sending LOCAL reads to one node, whatever has happened to it. They
// carry no session, so only the node's own proof stands between them and a stale
// answer.
func (a actor) aimAt(node history.Node) {
	b := a.newBackground()
	defer b.group.Wait()
	for Sleep(a.running, 2*probePause(len(a.nodes))) {
		b.read(a.running, history.Op{
			Node: node, Tag: history.Tag(a.IntN(sharedTags)), MaxAge: a.anyAge(),
			Items: []history.Item{{Slot: history.Slot(a.IntN(tagSlots))}},
		})
	}
}

func (r *Recorder) newLedgerPut(shard int, via history.Via) *history.Op {
	l := r.ledgers[shard]
	item := history.Item{Slot: history.Slot(l.last.Add(1)), Action: history.Stored, Value: r.newValue()}
	return &history.Op{Kind: history.Put, Via: via, Tag: l.tag, Items: []history.Item{item}}
}

// keepLedger writes new keys to one shard at a steady pace, which makes the
// shard's write gaps visible, and samples the lag of its followers.
func (a actor) keepLedger(ctx context.Context, shard int) {
	b := a.newBackground()
	defer b.group.Wait()
	d := &goDriver{a.Recorder, a.anyClient().NewSession()}
	var followers []cascade.NodeID
	for pause := probePause(len(a.Covered())); Sleep(a.running, pause); {
		op := a.newLedgerPut(shard, history.GoClient)
		if item := &op.Items[0]; item.Slot%briefEvery == 0 {
			item.Action = history.StoredBrief // Only here: a scenario expects its own keys to stay.
		}
		a.write(ctx, d, op, manner{firstTimeout: attemptTimeout, abandon: true})
		if op.Result != history.OK || a.IntN(lagEvery) != 0 {
			continue
		}
		if len(followers) == 0 {
			followers, _ = a.holders(a.running, shard) // On failure the next probe asks again.
			// Another client may not have heard of a node that has only just joined.
			followers = slices.DeleteFunc(followers, func(id cascade.NodeID) bool { return a.nodeNamed(id) == 0 })
			continue
		}
		b.read(a.running, history.Op{
			Flags: history.LagProbe, Node: a.nodeNamed(followers[a.IntN(len(followers))]), Tag: op.Tag,
			After: op.Position, MaxAge: history.DefaultAge, Items: []history.Item{{Slot: op.Items[0].Slot}},
		})
	}
}

// holders returns every node that should have a copy of the shard.
func (r *Recorder) holders(ctx context.Context, shard int) ([]cascade.NodeID, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*attemptTimeout)
	defer cancel()
	at, err := r.Client().Locate(ctx, cascade.ShardID(shard))
	if err != nil {
		return nil, err
	}
	return slices.Concat([]cascade.NodeID{at.Primary}, at.Secondaries, at.Followers), nil
}
