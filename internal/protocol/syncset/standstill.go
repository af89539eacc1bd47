package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Two disks commit no inherited write, since readers would see it while its writer is refused (S12). But once both
// have the start entry, the log is settled up to there. Every other key then has, at that position, the row that it has now.

// proveStandstill ends a round of a primary that has not started.
func (p *primary) proveStandstill(at shard.Instant) {
	last := p.standstill
	if at == 0 || last != nil && at <= last.Date.Anchor || !p.settledOnTwoDisks() {
		return
	}
	next := replica.Standstill{Through: p.start, Date: freshness.ProofOfRound(at, p.start).Date}
	if last != nil {
		next.Changed = last.Changed
	} else {
		applied := p.copy.Applied()
		next.Changed = shard.ChangesOf(p.copy.After(applied)[:p.start.Position-applied])
		p.lockChanges = next.Changed.HasKey(shard.RestoreLock(p.copy.ID, p.host.Layout.Shards()))
	}
	if p.standstill = &next; !p.lockChanges { // Whether any read is allowed would rest on that write.
		p.copy.StandStill(&next)
	}
}

// settledOnTwoDisks reports that only an inherited write keeps the start entry from committing.
func (p *primary) settledOnTwoDisks() bool {
	lags := func(o *other) bool { return o.stage >= counted && o.synced < p.start.Position }
	return p.inheritedWrite && p.search.conceded == forReads && p.hosts >= shard.MinSet && (!p.confined || !p.needsFar) &&
		p.ownDisk.synced >= p.start.Position && !slices.ContainsFunc(p.others, lags) && p.remembersEpoch() && !p.unsure()
}

// StandsStill reports that this node leads, and that its rounds give no proof but a replica.Standstill.
func (s *Set) StandsStill() bool {
	return s.Leads() && s.primary.standstill != nil && !s.primary.started()
}
