package core

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Disposal frees the copies that a node no longer holds. No method blocks.
type Disposal interface {
	// Withdraw tells readers that the node has no copy of a shard.
	Withdraw(id shard.ID)
	// Preserve starts to save a withdrawn copy for the operator. Core.Preserved follows once it has.
	Preserve(id shard.ID, fate replica.Fate)
	// Erase starts to empty a shard's state, durably. Core.Erased follows.
	Erase(id shard.ID)
}

// erasure is a copy that is being freed. Its log goes first, since a state that is
// older than the start of its log would pass for damage.
type erasure struct {
	id      shard.ID
	emptyAt replica.Mark // Where the log was reset, until that is durable.
	marking bool         // It waits for SeatsSaved.
}

// SetLayout takes a newer layout. The node starts a copy of each shard that is new
// to it, and frees each one that it has lost as soon as that is safe (S11).
func (c *Core) SetLayout(layout *placement.Layout) {
	old := c.host.Layout
	c.host.Layout = layout
	c.forgetRenamedHosts(old)
	c.trustDisks(layout.TrustsDisks())
	// A move between other groups must not restart this one's search for a joiner.
	surplus := slices.ContainsFunc(c.units, func(u *unit) bool { return u.surplus })
	if surplus || placement.Diff(old, layout).Concerns(old, c.host.Self.Node) {
		c.fitLayout()
	}
}

func (c *Core) fitLayout() {
	c.kept = c.host.Layout.ShardsOf(c.host.Self.Node)
	for _, u := range c.units {
		if u.surplus, u.layoutDue = !c.keeps(u.copy.ID), true; !u.resting {
			u.relayout()
		}
	}
	for _, k := range c.camps {
		c.rouse(k, forChange)
	}
	for _, id := range c.kept {
		c.open(id)
	}
}

func (u *unit) relayout() {
	u.layoutDue, u.steady = false, false
	u.set.Relayout()
	u.branch.Reconfigure()
}

func (c *Core) keeps(id shard.ID) bool {
	_, found := slices.BinarySearch(c.kept, id)
	return found
}

// open starts a copy from what the disk holds, unless there is one.
func (c *Core) open(id shard.ID) {
	if int(id) >= len(c.byID) || c.byID[id] != nil || slices.ContainsFunc(c.erasures, func(e erasure) bool { return e.id == id }) {
		return
	}
	held := replica.Open(c.host, id)
	u := &unit{copy: held, set: c.sets.New(held, c.seats[id]), branch: c.trees.New(held), surplus: !c.keeps(id), openedAt: c.host.Now}
	u.appliedEpoch = held.Committed().Epoch
	held.OnApplied = func(entries []shard.Entry) {
		u.set.Applied(entries)
		c.noteBeginnings(u, entries)
	}
	c.noteIfRefilled(held)
	c.seatsSettled = false
	c.byID[id], c.units, c.awake = u, append(c.units, u), append(c.awake, u)
	c.host.Control.Read(id)
}

// GiveUp frees a copy whose snapshot needs its room, as soon as that is safe (S11), and starts
// an empty one. It has no effect on a copy that gets any further first.
func (c *Core) GiveUp(id shard.ID) {
	if u := c.woken(id); u != nil {
		u.givenUpAt = u.copy.Last().Position
	}
}

func (u *unit) unwanted() bool {
	return u.surplus || u.givenUpAt != 0 && u.givenUpAt == u.copy.Last().Position
}

// askForRelease lets every surplus copy ask its shard's holders in turn. The boot
// is random, so it spreads a group's questions.
func (c *Core) askForRelease() {
	if c.host.Now.Sub(c.askedAt) < askEvery {
		return
	}
	c.askedAt = c.host.Now
	c.asks++
	for _, u := range c.awake {
		if u.unwanted() {
			holders := c.host.Layout.Holders(u.copy.ID)
			// The probe brings the config.
			holder := holders[(uint64(c.boot)+c.asks/2)%uint64(len(holders))]
			if holder == c.host.Self.Node {
				continue
			}
			p := c.host.Peers.Get(holder)
			u.branch.AskOf(p)
			p.Send(wire.Control, u.copy.ID, &wire.Probe{Known: u.copy.Config().Epoch})
		}
	}
}

// considerRelease frees a surplus copy if a proof allows it.
func (c *Core) considerRelease(u *unit, from *peer.Peer, proof *wire.DatedProof) {
	if !u.set.Released(u.branch.Date(from, proof).Anchor) {
		return
	}
	if !u.surplus && proof.Point.Position <= u.givenUpAt {
		return // It stays a witness, so only a later commit, which others have witnessed, makes it needless (S13).
	}
	host, id := c.host, u.copy.ID
	fate := c.FateOf(id, proof.Point)
	if fate == replica.Ahead {
		return
	}
	c.strike(u)
	u.copy.Settle()
	u.set.Close()
	u.branch.Close()
	c.byID[id] = nil
	c.units = slices.DeleteFunc(c.units, func(other *unit) bool { return other == u })
	c.awake = slices.DeleteFunc(c.awake, func(other *unit) bool { return other == u })
	host.Changed = slices.DeleteFunc(host.Changed, func(changed *replica.Copy) bool { return changed == u.copy })
	c.disposal.Withdraw(id)
	c.erasures = append(c.erasures, erasure{id: id})
	if fate == replica.Continued {
		c.Preserved(id)
	} else {
		c.disposal.Preserve(id, fate)
	}
	u.copy.Note(replica.Freed, "", "")
}

// FateOf is replica.Copy.Fate. Nothing of a copy may be destroyed before it is asked (S15).
func (c *Core) FateOf(id shard.ID, next shard.Point) replica.Fate {
	if u := c.unit(id); u != nil {
		return u.copy.Fate(next, c.host.Floor)
	}
	return replica.Continued
}

// Preserved reports that a withdrawn copy holds nothing more that could be missed.
func (c *Core) Preserved(id shard.ID) {
	e := &c.erasures[slices.IndexFunc(c.erasures, func(e erasure) bool { return e.id == id })]
	c.seatsSettled = false
	// The node may hold the shard at its next start, so the mark must be durable before any of the copy goes.
	c.seats[id], e.marking = shard.Seats{Last: c.seats[id].Last, Refilled: true}, true
}

// AwaitsSeats reports that an erasure waits for SeatsSaved.
func (c *Core) AwaitsSeats() bool {
	return slices.ContainsFunc(c.erasures, func(e erasure) bool { return e.marking })
}

// SeatsSaved reports that the last result of Seats is durable.
func (c *Core) SeatsSaved(saved map[shard.ID]shard.Seats) {
	for i := range c.erasures {
		if e := &c.erasures[i]; e.marking && saved[e.id].Refilled {
			e.marking = false
			c.eraseLog(e)
		}
	}
}

func (c *Core) eraseLog(e *erasure) {
	c.host.Log.Reset(e.id, shard.Point{})
	e.emptyAt = c.host.Log.End()
	c.host.Log.Sync()
}

func (c *Core) eraseStates(synced replica.Mark) {
	for i := range c.erasures {
		if e := &c.erasures[i]; e.emptyAt != 0 && e.emptyAt <= synced {
			e.emptyAt = 0
			c.disposal.Erase(e.id)
		}
	}
}

// Erased reports the end of a Disposal.Erase.
func (c *Core) Erased(id shard.ID) {
	c.erasures = slices.DeleteFunc(c.erasures, func(e erasure) bool { return e.id == id })
	if c.keeps(id) {
		c.open(id)
	} else {
		delete(c.seats, id)
		c.seatsSettled = false
	}
}

// Erasing returns the shards whose copies are gone, and whose data is not yet.
func (c *Core) Erasing() (ids []shard.ID) {
	for _, e := range c.erasures {
		ids = append(ids, e.id)
	}
	return ids
}
