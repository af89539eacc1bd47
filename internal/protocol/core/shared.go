package core

import (
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/tree"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file makes the proofs of rule F6, and passes them on.

// listener is a node that gets a camp's proofs from this one.
type listener struct {
	peer *peer.Peer
	sent wire.Revision
}

func (k *camp) proofOf(id shard.ID) (proof freshness.Proof, listed bool) {
	proof = k.proof
	proof.Point, listed = k.points.Get(id)
	return proof, listed
}

// onSharedRound answers for all shards at once, and so only if each may (S19).
func (c *Core) onSharedRound(from *peer.Peer, m *wire.SharedRound) {
	if c.Sure() || !slices.ContainsFunc(c.units, func(u *unit) bool { return u.set.Withholds() }) {
		c.sets.OnSharedRound(from, m)
	}
}

func (c *Core) onSharedAck(from *peer.Peer, m *wire.SharedAck) {
	if !c.sets.OnSharedAck(from, m) {
		return
	}
	for _, seen := range m.Epochs.Entries {
		if u := c.unit(seen.Shard); u != nil && seen.Point.Epoch > u.copy.Config().Epoch {
			c.wake(u)
		}
	}
	for _, k := range c.camps {
		at := k.sentry.set.SharedRoundEnd()
		if !k.led || at <= k.proof.At {
			continue
		}
		if k.early.endsRegular(at) {
			c.relist(k, at)
			c.renew(k, freshness.ProofOfRound(at, shard.Point{}))
		}
		c.proveWaiting(k, at)
	}
}

// relist makes a primary's list true of a round that has ended. What rests has not changed since the last.
func (c *Core) relist(k *camp, round shard.Instant) {
	k.points.Revise(wire.Revision(round))
	for _, id := range slices.Sorted(maps.Keys(k.stirring)) {
		if u := c.unit(id); u == nil || u.resting || !u.set.SharesRounds(k.sentry.set) {
			k.points.Set(id, shard.Point{})
		}
	}
	for _, u := range c.awake {
		id, point := u.copy.ID, u.copy.Committed()
		old, listed := k.points.Get(id)
		switch {
		case u == k.sentry || old == point:
		case listed && u.copy.Proven() < round, (c.sets.Crowded() || u.set.MayRest(k.sentry.set)) && u.set.SharesRounds(k.sentry.set):
			k.points.Set(id, point)
			k.stirring[id] = struct{}{}
		default: // It is busy, and has rounds of its own.
			k.points.Set(id, shard.Point{})
		}
	}
}

// onSharedProof takes a proof from anyone, since it is true whoever passes it on.
func (c *Core) onSharedProof(from *peer.Peer, id shard.ID, m *wire.SharedProof) {
	sentry := c.woken(id)
	if sentry == nil || m.Epoch == 0 || sentry.copy.Config().Epoch != m.Epoch || sentry.copy.Config().Primary() == c.host.Self {
		return
	}
	var known wire.Revision
	if sentry.guards != nil {
		known = sentry.guards.points.Revision()
	}
	switch {
	case m.Points.To <= known:
		return
	case m.Points.From > known:
		from.Send(wire.Control, id, &wire.WantChanges{Known: known})
		return
	case m.Points.From == 0:
		c.strike(sentry)
		c.findListeners(c.pitch(sentry, false))
	}
	k := sentry.guards
	for _, changed := range m.Points.Entries {
		if old, _ := k.points.Get(changed.Shard); old != changed.Point {
			c.woken(changed.Shard)
			k.stirring[changed.Shard] = struct{}{}
		}
	}
	if !k.points.Apply(m.Points) {
		c.strike(sentry)
		from.Send(wire.Control, id, &wire.WantChanges{})
		return
	}
	date := from.Date(freshness.Date{Anchor: m.Anchor, At: m.Certain})
	c.renew(k, freshness.Proof{At: max(from.Translate(m.At), date.At), Date: date})
}

// renew takes the proof of a later round, for which the list has been revised. Copies that are awake get it one by one.
func (c *Core) renew(k *camp, proof freshness.Proof) {
	k.proof, k.renewed = proof.NoOlderThan(k.proof), true
	for _, id := range slices.Sorted(maps.Keys(k.stirring)) {
		own, listed := k.proofOf(id)
		if !listed {
			delete(k.stirring, id)
		} else if u := c.unit(id); u != nil && !u.resting {
			u.camp = k
			u.takeShared(own)
		}
	}
}

func (u *unit) takeShared(proof freshness.Proof) {
	sentry := u.camp.sentry
	u.copy.Prove(proof)
	u.branch.ProvenWith(sentry.branch, proof.Point.Position)
	if proof.Point.Position <= u.copy.Committed().Position {
		u.set.ProvenWith(sentry.set)
	} else if u.copy.IsMember() {
		u.branch.AskForProof() // Only a round of the shard's own shows the primary that a message was lost.
	}
}

func (c *Core) onWantChanges(from *peer.Peer, id shard.ID, m *wire.WantChanges) {
	if u := c.unit(id); u != nil && u.guards != nil {
		if i := slices.IndexFunc(u.guards.listeners, func(l listener) bool { return l.peer == from }); i >= 0 {
			u.guards.listeners[i].sent = m.Known
			u.guards.tell(&u.guards.listeners[i])
		}
	}
}

// findListeners follows the sentry's secondaries and children, and reports whether any has left.
// A new one most likely has the list from its last parent.
func (c *Core) findListeners(k *camp) (lost bool) {
	peers := k.sentry.branch.Listeners(nil)
	if k.led {
		for _, m := range k.sentry.copy.Config().Secondaries() {
			peers = append(peers, c.host.Peers.Get(m.Node))
		}
	}
	before := len(k.listeners)
	k.listeners = slices.DeleteFunc(k.listeners, func(l listener) bool { return !slices.Contains(peers, l.peer) })
	lost = len(k.listeners) < before
	for _, p := range peers {
		if !slices.ContainsFunc(k.listeners, func(l listener) bool { return l.peer == p }) {
			k.listeners = append(k.listeners, listener{p, k.points.Revision()})
		}
	}
	return lost
}

func (k *camp) tell(l *listener) {
	if tree.TakesProofs(l.peer) {
		l.peer.Send(wire.Live, k.sentry.copy.ID, &wire.SharedProof{
			Epoch: k.sentry.copy.Config().Epoch, At: k.proof.At, Anchor: k.proof.Date.Anchor, Certain: k.proof.Date.At, Points: k.points.Since(l.sent),
		})
		l.sent = k.points.Revision()
	}
}

// sendShared comes after the shards' own messages, so that a proof follows the entries that it names.
func (c *Core) sendShared() {
	for _, k := range c.camps {
		if set := k.sentry.set; k.led && k.early.beginsRound(c.sets, c.host.Now) && set.SharesRounds(set) {
			set.ShareRound()
		}
		for i := 0; k.renewed && i < len(k.listeners); i++ {
			k.tell(&k.listeners[i])
		}
	}
}

// publishShared comes last, when readers no longer take a shared date for any copy that has woken.
func (c *Core) publishShared() {
	for _, k := range c.camps {
		if k.renewed {
			k.renewed = false
			k.date.Publish(k.proof.Date)
		}
		for _, u := range k.covers {
			if u.resting {
				k.date.Cover(u.copy.ID)
			}
		}
		k.covers = k.covers[:0]
	}
}
