package core

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// logEnd is where a copy's log ends, and the mark from which that is durable.
type logEnd struct {
	point shard.Point
	mark  replica.Mark
}

// Seal makes the node adopt no more configs below floor. A lost control store may
// have stored configs that this node has not heard of. Once it is sealed they can
// never take effect through it, so a rebuild can rely on what it reports. Its
// shards carry on under the configs that they have.
func (c *Core) Seal(floor shard.Epoch) {
	if floor > c.host.Floor {
		c.host.Floor, c.reread = floor, reread{}
		c.wakeAll()
		for _, u := range c.units {
			c.syncIfSealed(u)
			u.set.ResignIfUnsure()
		}
		c.noticeNewBoot()
	}
}

// syncIfSealed keeps a copy's log durable until the rebuild has given it a config,
// since that may name a follower as a member.
func (c *Core) syncIfSealed(u *unit) {
	if u.copy.Config().Epoch < c.host.Floor && u.copy.Last() != u.sealedEnd.point {
		u.sealedEnd = logEnd{u.copy.Last(), c.host.Log.End()}
		c.host.Log.Sync()
	}
}

// unsynced reports that a copy waits for a rebuild, and that a power loss could shorten its log.
func (c *Core) unsynced(u *unit) bool {
	return u.copy.Config().Epoch < c.host.Floor && (u.copy.Last() != u.sealedEnd.point || c.synced < u.sealedEnd.mark)
}

// Floor returns the highest floor given to Seal.
func (c *Core) Floor() shard.Epoch { return c.host.Floor }

// Highest returns the highest epoch that the node has seen for a shard (S3).
func (c *Core) Highest(id shard.ID) shard.Epoch {
	if u := c.byID[id]; u != nil {
		return u.copy.Highest()
	}
	return 0
}

// Proven reports that the disk durably holds all that any earlier boot can have
// acknowledged. Ask again until it is true.
func (c *Core) Proven() bool {
	if !c.proven {
		if slices.ContainsFunc(c.units, func(u *unit) bool { return !u.set.CaughtUp() }) {
			return false
		}
		c.proven, c.provenMark = true, c.host.Log.End()
		c.host.Log.Sync()
	}
	return c.boot == c.host.Self.Boot && c.synced >= c.provenMark
}
