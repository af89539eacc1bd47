package node

import (
	"github.com/cascade-kv/cascade/internal/server/readturn"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
	"github.com/cascade-kv/cascade/internal/wire"
)

// NewTurn returns a way to serve quick reads from the row cache.
func (r *reads) NewTurn() *readturn.Turn {
	return readturn.New(turnNode{r}, r.node.state, len(r.copyViews))
}

// turnNode implements readturn.Node.
type turnNode struct{ *reads }

func (n turnNode) TakeFeed(arrival shard.Instant) { n.lazyFeed.pull(arrival) }

func (n turnNode) AskForSighting(arrival shard.Instant) {
	s := &n.node.engine.sightings
	asked, open := s.asked(), s.wanted.Load()
	if asked < arrival && shard.Instant(open) <= asked && s.wanted.CompareAndSwap(open, int64(clock.Now())) {
		n.askForSighting()
	}
}

func (n turnNode) WarmProof(id shard.ID) { prefetch.Object(&n.copyViews[id].proofView) }

func (n turnNode) Proof(id shard.ID) readturn.Proof {
	view := &n.copyViews[id]
	return readturn.Proof{Date: view.date(), Least: shard.Position(view.stoodAt.Load()), Open: shard.Generation(view.openIn.Load())}
}

func (n turnNode) Count(sent wire.Sent, arrival shard.Instant) wire.Sent {
	return n.countOf(sent, arrival)
}

func (n turnNode) LatestTime(sent wire.Sent, arrival shard.Instant) shard.WallTime {
	return n.node.engine.timeOfRead(sent, arrival).Latest
}

func (n turnNode) Served(reads int) { n.served.Add(uint64(reads)) }

func (n turnNode) Measure(key shard.Key, arrival shard.Instant) { n.meter.ReadDrawn(key, arrival) }
