package core

import "github.com/cascade-kv/cascade/internal/shard"

// Urgency is how a snapshot ranks among those that a node gives or takes.
type Urgency uint8

// The urgencies.
const (
	Ordinary Urgency = iota
	Urgent           // The shard commits nothing until the snapshot is installed.
	Yielding         // Another snapshot from this node is urgent.
)

// Urgency ranks the snapshot of a shard that a node takes. That may be this one.
func (c *Core) Urgency(id shard.ID, taker shard.NodeID) Urgency {
	if taker == c.host.Self.Node {
		if u := c.unit(id); u != nil && u.branch.Summoned() {
			return Urgent
		}
		return Ordinary
	}
	urgency := Ordinary
	for _, u := range c.units {
		if awaited := u.set.Awaited(); awaited != "" {
			if urgency = Yielding; awaited == taker && u.copy.ID == id {
				return Urgent
			}
		}
	}
	return urgency
}

// DonorLost reports that the donor of a shard's snapshot has stopped answering.
func (c *Core) DonorLost(id shard.ID) bool {
	u := c.unit(id)
	return u != nil && u.branch.DonorLost()
}
