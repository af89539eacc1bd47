package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Two disks commit no inherited write, since readers would see it while its writer is refused (S12). But once both
// have the start entry, the log is settled up to there. Every other key then has, at that position, the row that it has now.

// proveStandstill ends a round of a primary that has not started.
func (p *primary) proveStandstill(at shard.Instant) {
	if at <= p.stoodAt || !p.settledOnTwoDisks() {
		return
	}
	p.stoodAt = at
	p.copy.StandStill(p.start, freshness.Date{Anchor: at, At: at})
	for _, o := range p.others {
		if o.stage == listed {
			o.peer.Send(wire.Live, p.copy.ID, &wire.Standstill{Through: p.start, Anchor: at, Certain: at})
		}
	}
}

func (s *Set) onStandstill(from *peer.Peer, m *wire.Standstill) {
	s.copy.StandStill(m.Through, from.Date(freshness.Date{Anchor: m.Anchor, At: m.Certain}))
}

// settledOnTwoDisks reports that only an inherited write keeps the start entry from committing.
func (p *primary) settledOnTwoDisks() bool {
	lags := func(o *other) bool { return o.stage >= counted && o.synced < p.start.Position }
	return p.inheritedWrite && p.search.conceded == forReads && p.hosts >= shard.MinSet && (!p.confined || !p.needsFar) &&
		p.ownDisk.synced >= p.start.Position && !slices.ContainsFunc(p.others, lags) && p.remembersEpoch() && !p.inDoubt()
}

// StandsStill reports that this node leads, and that its rounds give no proof but a replica.Standstill.
func (s *Set) StandsStill() bool {
	return s.Leads() && s.primary.stoodAt != 0 && !s.primary.started()
}
