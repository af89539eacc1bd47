package node

import (
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
	"github.com/cascade-kv/cascade/internal/sys/threads"
	"github.com/cascade-kv/cascade/internal/wire"
)

// followedTrails is how many of the shards that a node follows stand for its lag.
// They share their links, so they lag alike.
const followedTrails = 2

// trails are used by steps, and by the applier beside them.
type trails struct {
	sync.Mutex
	meter.Trails
}

// markedState is a state that notes when it applies entries.
type markedState struct {
	replica.State
	trails    *trails
	copyViews []copyView
}

// WarmWrites also covers what the node itself does after an Apply.
func (s markedState) WarmWrites(keys []shard.Key) {
	s.trails.Lock()
	for _, key := range keys {
		s.trails.Warm(key.Shard)
		prefetch.Object(&s.copyViews[key.Shard])
	}
	s.trails.Unlock()
	s.State.WarmWrites(keys)
}

func (s markedState) Apply(id shard.ID, entries []shard.Entry) error {
	err := s.State.Apply(id, entries)
	if err == nil && len(entries) > 0 {
		s.trails.Lock()
		s.trails.Applied(id, entries, time.Now)
		s.trails.Unlock()
		s.copyViews[id].watches.applied(entries)
	}
	return err
}

func (n *node) trail(c wire.CopyStatus) wire.Trail {
	n.trails.Lock()
	defer n.trails.Unlock()
	return wire.Trail{Applied: c.Committed.Position, Marks: n.trails.Of(c.Config.Shard)}
}

// layoutVersion is zero until the node serves.
func (n *node) layoutVersion() shard.LayoutVersion {
	if layout := n.servedLayout(); layout != nil {
		return layout.Version
	}
	return 0
}

// examine describes the node with only one of its copies.
func (n *node) examine(id shard.ID) wire.NodeStatus {
	status := wire.NodeStatus{Node: n.ID}
	n.engine.stepForClient(func(c *core.Core) {
		status.Layout, status.Store.Members = n.layoutVersion(), n.store.MemberAddrs()
		status.Boot, status.Leaving, status.At = c.Self().Boot, c.Leaving(), wire.MicrosOf(time.Now())
		if held, ok := c.Copy(id); ok {
			held.Trail = n.trail(held)
			status.Copies = append(status.Copies, held)
		}
	})
	return status
}

// pulse summarises the node, with its events after since.
func (n *node) pulse(since wire.Micros) wire.Pulse {
	p := n.observers.pulse.get(n.takePulse)
	p.Events = n.events.since(since)
	return p
}

func (n *node) takePulse() wire.Pulse {
	p := wire.Pulse{Node: n.ID, Trails: map[shard.ID]wire.Trail{}}
	p.Traffic = n.reads.meter.Traffic(clock.Now(), meter.Usage{CPU: threads.CPU(), Refused: n.reads.refused.Load()})
	n.store.Sound()
	n.reads.lazyFeed.stayAwake(meter.WatchedFor)
	status := n.statusAnd(func(copies []wire.CopyStatus) {
		p.At = wire.MicrosOf(time.Now())
		var followed []shard.ID
		for _, held := range copies {
			if held.Role != wire.Primary {
				followed = append(followed, held.Config.Shard)
			}
		}
		n.trails.Lock()
		sample := n.trails.Latest(followed, followedTrails)
		n.trails.Unlock()
		for _, held := range copies {
			if held.Role == wire.Primary || slices.Contains(sample, held.Config.Shard) {
				p.Trails[held.Config.Shard] = n.trail(held)
			}
		}
	})
	p.SetStatus(status)
	return p
}
