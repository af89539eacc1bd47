package core

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Config returns the newest config known for a shard, with epoch zero if none.
func (c *Core) Config(id shard.ID) shard.Config {
	if u := c.byID[id]; u != nil {
		return u.copy.Config()
	}
	return shard.Config{Shard: id}
}

// Changes returns applied entries directly after a position, up to about
// maxBytes. It reports false if the log no longer holds them.
func (c *Core) Changes(id shard.ID, after shard.Position, maxBytes int) ([]shard.Entry, bool) {
	if c.byID[id] == nil {
		return nil, true // The reader's next look at the copy shows that it is gone.
	}
	held := c.byID[id].copy
	held.Settle()
	entries, ok := held.Read(after+1, held.Applied(), maxBytes)
	return slices.Clone(entries), ok
}

// CanDonate reports that the node may hand out a snapshot of a shard.
func (c *Core) CanDonate(id shard.ID) bool {
	u := c.unit(id)
	return u != nil && !u.copy.Frozen() && !u.branch.OutOfRoom()
}

// Needed reports that a node which is leaving still has a role that another,
// staying node could take from it.
func (c *Core) Needed() bool {
	return slices.ContainsFunc(c.units, func(u *unit) bool {
		staying := slices.ContainsFunc(u.copy.Config().Members, func(m shard.Member) bool {
			p := c.host.Peers.Get(m.Node)
			return m != c.host.Self && !p.Leaving() && !p.Down()
		})
		return u.copy.IsMember() && staying
	})
}

// Leaving reports that Leave was called.
func (c *Core) Leaving() bool { return c.host.Leaving }

// Counts returns the protocol's totals.
func (c *Core) Counts() wire.Counts { return c.host.Counts }

// Effort returns the totals of the work that messages and ticks have set off.
func (c *Core) Effort() replica.Effort { return c.host.Effort }

// Heard returns how much other nodes have sent to this one.
func (c *Core) Heard() wire.Tally { return c.scratch.decoder.Tally }

func (c *Core) servingAge(id shard.ID) time.Duration {
	if c.host.Layout.Arriving(id, c.host.Self.Node) {
		return arrivedAge
	}
	return shard.MaxAge
}

func (c *Core) stale(u *unit) bool {
	proven := u.copy.Proven()
	return proven == 0 || c.host.Now.Sub(proven) > c.servingAge(u.copy.ID)
}

// Copies describes every copy, in the order in which the node took them up.
func (c *Core) Copies() []wire.CopyStatus {
	copies := make([]wire.CopyStatus, len(c.units))
	for i, u := range c.units {
		c.describeCopy(u, &copies[i])
	}
	return copies
}

// Copy describes one copy, if the node has it.
func (c *Core) Copy(id shard.ID) (status wire.CopyStatus, held bool) {
	u := c.unit(id)
	if u != nil {
		c.describeCopy(u, &status)
	}
	return status, u != nil
}

func (c *Core) describeCopy(u *unit, status *wire.CopyStatus) {
	*status = wire.CopyStatus{
		Config: u.copy.Config(), Role: wire.Follower, Age: -1, Committed: u.copy.Committed(), Last: u.copy.Last(),
		Outdated: u.copy.Highest() > u.copy.Config().Epoch, Unsynced: c.unsynced(u), Tainted: u.copy.Tainted(), Past: c.past(u),
	}
	if proven := u.copy.Proven(); proven != 0 {
		status.Age, status.Serving = c.host.Now.Sub(proven), !c.stale(u)
	}
	status.Refusing = u.set.Refusing()
	u.set.Describe(status)
	u.branch.Describe(status)
}

// Busy reports that this node is short of processor time.
func (c *Core) Busy() bool { return c.host.Peers.Busy() }

// TryLanes keeps Held current, if it is called more often than once a second. A node with a stale copy
// passes for no healthy one as it is, and may be in a recovery that has no time for another connection.
func (c *Core) TryLanes() {
	if c.Held() || !slices.ContainsFunc(c.units, c.stale) {
		c.host.Peers.Knock()
	}
}

// Held reports that the node can send pings, but neither entries nor acknowledgements.
func (c *Core) Held() bool { return c.host.Peers.Held() }
