package core

import (
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A frame names many shards, and each has a dozen objects that have left the
// processor's caches since the last frame. Warming fetches them for all the shards
// together, a level of pointers at a time. It changes nothing.

// maxWarmMessages keeps what is warmed within the processor's caches.
const maxWarmMessages = 128

// scratch is room that steps reuse.
type scratch struct {
	decoder  wire.Decoder
	messages []wire.Addressed
	units    []*unit
	logged   []shard.ID
	warmer   replica.Warmer
}

// warmUnits comes before messages are handled.
func (c *Core) warmUnits(messages []wire.Addressed) {
	s := &c.scratch
	s.units, s.logged = s.units[:0], s.logged[:0]
	for _, m := range messages {
		if u := c.unit(m.Shard); u != nil {
			prefetch.Object(u)
			if s.units = append(s.units, u); m.CarriesEntries() {
				s.logged = append(s.logged, m.Shard)
			}
		}
	}
	warmObjects(s.units)
	c.host.Log.Warm(s.logged)
	warmParts(s.units)
}

func warmObjects(units []*unit) {
	for _, u := range units {
		prefetch.Object(u.copy)
		prefetch.Object(u.set)
		prefetch.Object(u.branch)
	}
}

func warmParts(units []*unit) {
	for _, u := range units {
		u.copy.Warm()
		u.set.Warm()
		u.branch.Warm()
	}
	for _, u := range units {
		u.branch.WarmChildren()
	}
}

// warmState tells the state of the keys that this step is about to change, in all shards.
func (c *Core) warmState() {
	for _, changed := range c.host.Changed {
		c.scratch.warmer.Add(changed.ID, changed.Unapplied())
	}
	c.scratch.warmer.Warm(c.host.State)
}
