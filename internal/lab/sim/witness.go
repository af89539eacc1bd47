package sim

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Intent implements replica.Witness.
func (p *process) Intent(id shard.ID) shard.Intent { return p.node.disk.intents[id] }

// SaveIntent implements replica.Witness.
func (p *process) SaveIntent(id shard.ID, intent shard.Intent) {
	d := p.node.disk
	p.request(&p.intents, id, d.nextSyncTime(), func() {
		switch {
		case !p.alive():
		case d.failing:
			p.input(func() { p.core.Fail(errDisk) })
		default:
			if d.intents == nil {
				d.intents = map[shard.ID]shard.Intent{}
			}
			d.intents[id] = d.intents[id].With(intent)
			p.input(func() { p.core.IntentSaved(id) })
		}
	})
}

// Intact implements replica.Witness.
func (p *process) Intact() bool { return p.node.disk.Verified(p.node.disk.caughtUp) }

// Forgot implements replica.Witness. A simulated disk that is known to have lost anything has lost its boots.
func (p *process) Forgot() bool { return false }

// LastStop implements replica.Witness.
func (p *process) LastStop(id shard.ID) shard.Stop { return p.node.disk.stops[id] }

// Whole implements replica.Witness.
func (p *process) Whole(boot shard.BootID) bool { return slices.Contains(p.node.disk.noted, boot) }

// FirstBoot implements replica.Witness.
func (p *process) FirstBoot() shard.BootID {
	if !p.node.disk.Verified(p.node.firstBoot) {
		return 0
	}
	return p.node.firstBoot
}

// Watermark implements replica.Witness.
func (p *process) Watermark(id shard.ID, committed shard.Point) {
	c, s, n := p.cluster, &p.cluster.store, p.node
	if s.down || n.storeCut {
		return
	}
	floor := n.disk.floor
	p.request(&p.watermarks, id, s.trip(n), func() {
		if !s.serves(floor) {
			return
		}
		if committed.Position > s.watermarks[id].Position {
			s.watermarks[id] = committed
		}
		if held := s.watermarks[id]; !n.storeDeaf && !s.chance(s.lostReplies) {
			c.after(s.trip(n), func() { p.input(func() { p.core.WatermarkIs(id, held) }) })
		}
	})
}

// nameWitnesses stores them with a config.
func (s *store) nameWitnesses(config shard.Config, nodes []shard.NodeID) {
	s.witnesses[config.Shard][config.Epoch] = slices.Sorted(slices.Values(nodes))
}

// ReadWitnesses implements replica.Witness.
func (p *process) ReadWitnesses(id shard.ID, epoch shard.Epoch) {
	p.readStore(&p.lists, id, func(s *store) func() {
		stored := s.storedWitnesses(id, epoch)
		return func() { p.core.WitnessesAre(id, epoch, stored) }
	})
}

// Confirm implements replica.Witness.
func (p *process) Confirm(id shard.ID, awayAt shard.Instant) {
	p.readStore(&p.absences, id, func(s *store) func() {
		held := replica.Held{Config: s.stored(id).Config, AwayAt: awayAt, InQuestion: s.inQuestion != 0, Vouches: s.vouchers}
		return func() { p.core.StoreHolds(held) }
	})
}

// readStore calls read when a request reaches the store, and what that returns when the reply is back. Either can be lost.
func (p *process) readStore(line *worker, id shard.ID, read func(*store) (reply func())) {
	c, s, n := p.cluster, &p.cluster.store, p.node
	if s.down || n.storeCut {
		return
	}
	floor := n.disk.floor
	p.request(line, id, s.trip(n), func() {
		if !s.serves(floor) || n.storeDeaf || s.chance(s.lostReplies) {
			return
		}
		reply := read(s)
		c.after(s.trip(n), func() { p.input(reply) })
	})
}
