package core

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// IntentSaved reports that the last Witness.SaveIntent of a shard, or an earlier one, is durable.
func (c *Core) IntentSaved(id shard.ID) {
	if u := c.unit(id); u != nil {
		u.set.IntentSaved()
	}
}

// Stops returns what to record for the next start, if the core is given no more input (S9).
// An earlier run's record stays while its shard is held, since the config may still list that run.
func (c *Core) Stops() shard.Stops {
	stops := make(shard.Stops)
	for _, u := range c.units {
		stop, member := u.set.Stop()
		if !member {
			stop = c.host.Witness.LastStop(u.copy.ID)
		}
		if stop.Boot != 0 {
			stops[u.copy.ID] = stop
		}
	}
	return stops
}

// WatermarkIs takes the control store's answer to Witness.Watermark.
func (c *Core) WatermarkIs(id shard.ID, p shard.Point) {
	if u := c.unit(id); u != nil {
		u.set.WatermarkIs(p)
	}
}

// WitnessesAre takes the control store's answer to Witness.ReadWitnesses for an epoch.
func (c *Core) WitnessesAre(id shard.ID, asked shard.Epoch, stored shard.Witnesses) {
	if u := c.woken(id); u != nil {
		u.set.WitnessesAre(asked, stored)
	}
}

// StoreHolds takes the control store's answer to Witness.Confirm. It reports that the copy has long waited for nodes to vouch.
func (c *Core) StoreHolds(held replica.Held) (waits bool) {
	c.Adopt(held.Config)
	u := c.woken(held.Config.Shard)
	return u != nil && u.set.StoreHolds(held)
}

// Proposes reports that a Control.Swap has not been overtaken by another, or by a later config.
func (c *Core) Proposes(next shard.Config) bool {
	u := c.unit(next.Shard)
	return u != nil && u.set.Proposes(next)
}

// Swap returns all that the store needs for a Control.Swap that the core still Proposes.
func (c *Core) Swap(next shard.Config) shard.Swap { return c.unit(next.Shard).set.Swap(next) }

// StoreRestarted reports that the control store may have gone back. It comes before the
// node vouches for it. The answers to earlier calls must then go to Adopt, as hearsay.
func (c *Core) StoreRestarted(restart shard.Restart) {
	c.host.StoreRestart = restart
	for _, u := range c.units {
		u.set.StoreRestarted(restart)
	}
}

// Vouched reports whether a shard's swap may go to a store that has restarted, given the
// nodes that have vouched for it since (S10). Ask again with each repeat of the swap.
func (c *Core) Vouched(next shard.Config, vouches shard.Vouches) bool {
	u := c.woken(next.Shard)
	return u != nil && u.set.Vouched(next, vouches)
}

// Corroborators returns the nodes besides its members whose vouching a shard's last call of Vouched has missed.
func (c *Core) Corroborators(id shard.ID) []shard.NodeID {
	if u := c.unit(id); u != nil {
		return u.set.Corroborators()
	}
	return nil
}

// Runs returns those of this node for which it can vouch: the present one, and each that
// these configs list and whose disk is proved whole, unless a run from another folder may have followed it.
func (c *Core) Runs(configs []shard.Config) []shard.BootID {
	if !c.Sure() {
		return nil
	}
	runs := []shard.BootID{c.host.Self.Boot}
	for _, config := range configs {
		if u := c.unit(config.Shard); u != nil && u.set.MayHaveSeatedAJoiner(config) {
			return nil
		}
		if m, listed := config.Listed(c.host.Self.Node); listed && !slices.Contains(runs, m.Boot) && c.host.Witness.Whole(m.Boot) && !c.host.Witness.Forgot() {
			runs = append(runs, m.Boot)
		}
	}
	return runs
}
