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
	watching []*unit // Those that only hear from their standby.
	logged   []shard.ID
	ticking  []*unit
	warmer   replica.Warmer
}

// warmUnits comes before messages are handled.
func (c *Core) warmUnits(messages []wire.Addressed) {
	s := &c.scratch
	s.units, s.watching, s.logged = s.units[:0], s.watching[:0], s.logged[:0]
	for _, m := range messages {
		u := c.unit(m.Shard)
		if u == nil {
			continue
		}
		prefetch.Object(u)
		if _, fromStandby := m.Message.(*wire.Progress); fromStandby {
			s.watching = append(s.watching, u)
			continue
		}
		s.units = append(s.units, u)
		if m.CarriesEntries() {
			s.logged = append(s.logged, m.Shard)
		}
	}
	for _, u := range s.watching {
		u.branch.WarmStandby()
	}
	warmObjects(s.units)
	c.host.Log.Warm(s.logged)
	warmParts(s.units)
}

func warmObjects(units []*unit) {
	for _, u := range units {
		prefetch.Object(u.copy)
		if u.member {
			prefetch.Object(u.set)
		} else {
			u.set.WarmAsFollower()
		}
		prefetch.Object(u.branch)
	}
}

func warmParts(units []*unit) {
	for _, u := range units {
		u.copy.Warm()
		if u.member {
			u.set.Warm()
		}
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
