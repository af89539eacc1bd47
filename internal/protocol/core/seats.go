package core

import (
	"maps"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Seats returns what the node should save for Options.Seats. Ask after each new config or layout,
// and until Proven and SeatsSettled are true.
func (c *Core) Seats() map[shard.ID]shard.Seats {
	c.seatsSettled = true
	proven := c.Proven()
	for _, u := range c.units {
		config := u.copy.Config()
		own, listed := config.Listed(c.host.Self.Node)
		fresh := c.host.Now.Sub(u.copy.Proven()) <= shard.MaxAge && u.set.CaughtUp()
		seats := c.seatsOf(u)
		switch {
		case !fresh || listed && own != c.host.Self:
		case proven:
			seats.Proven, seats.ProvenBy = max(seats.Proven, config.Epoch), c.host.Self.Boot
		case !c.host.Witness.Intact() && c.syncProof(u): // The other copies may take hours.
			seats.ProvenBy = c.host.Self.Boot
		}
		c.seats[u.copy.ID] = seats
		c.seatsSettled = c.seatsSettled && config.Epoch != 0 && seats.Proven >= config.Epoch && seats.ProvenBy == c.host.Self.Boot && !seats.Refilled
	}
	return maps.Clone(c.seats)
}

// syncProof reports that the log is durable as far as a copy's first proof in this boot, and otherwise has asked for that.
func (c *Core) syncProof(u *unit) bool {
	if u.proofBoot != c.boot {
		u.proofBoot, u.proofMark = c.boot, c.host.Log.End()
		c.host.Log.Sync()
	}
	return c.boot == c.host.Self.Boot && c.synced >= u.proofMark
}

// SeatsSettled reports that Seats would return what it did the last time.
func (c *Core) SeatsSettled() bool { return c.seatsSettled }

func (c *Core) seatsOf(u *unit) shard.Seats {
	seats := c.seats[u.copy.ID]
	seats.Refilled = seats.Refilled && u.copy.Date().Anchor <= u.openedAt
	return seats
}

// noteIfRefilled is for a copy that has just been opened. Only a rebuild can bring back a layout
// from before the node freed it. An earlier release may have filled it since, and left no record.
// A surplus copy with no log may be the state that an interrupted erasure left, which lacks the last entries.
func (c *Core) noteIfRefilled(held *replica.Copy) {
	seats, recorded := c.seats[held.ID]
	last := held.Last()
	halfErased := !c.keeps(held.ID) && held.Base() == last.Position
	if halfErased || last.Epoch < c.host.Floor && (last.Position == 0 || !recorded) {
		seats.Refilled = true
		c.seats[held.ID] = seats
	}
}

// past is a sealed copy's part in a rebuild of the control store. It is nil once that has given it a config.
func (c *Core) past(u *unit) *wire.Past {
	if u.copy.Config().Epoch >= c.host.Floor {
		return nil
	}
	past := &wire.Past{
		Seats: c.seatsOf(u), Intent: c.host.Witness.Intent(u.copy.ID), Broken: !u.set.Unbroken(), Witnesses: u.set.StoredWitnesses(),
	}
	for _, seat := range past.Seats.Last {
		if seat.Node == c.host.Self.Node && c.host.Witness.Whole(seat.Boot) && u.set.Sure() {
			past.Unbroken = seat.Boot
		}
	}
	return past
}
