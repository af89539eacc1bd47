package syncset

import (
	"bytes"

	"github.com/cascade-kv/cascade/internal/shard"
)

// renewal is a primary's side of rule S14, by which a restore moves a shard to positions
// that the backup's cluster never gave out.
type renewal struct {
	wanted shard.Generation // Above the config's, or zero. The log takes no entry meanwhile.
	lock   []byte           // Set until the shard is known to have no shard.RestoreLock.
}

// Renew asks a primary for a higher generation. A successor knows nothing of a request
// whose swap did not land, so the caller repeats it until it sees the generation.
func (s *Set) Renew(g shard.Generation) {
	if s.Leads() && !s.primary.renewing() && g > s.copy.Config().Generation {
		s.primary.renewal.wanted = g
		s.Review()
	}
}

func (p *primary) renewing() bool { return p.renewal.wanted != 0 }

// sealed reports that the log has ended for this generation, and that every member and
// proposed joiner has all of it. Each of them could then start the next at the same point.
func (p *primary) sealed() bool { return p.renewing() && p.copy.Committed() == p.copy.Last() }

// reviewRenewal makes the first proposal. reviewMembers repeats it until it is settled (S6).
func (p *primary) reviewRenewal() {
	if p.sealed() && p.proposal == nil {
		p.propose(p.copy.Config().Members)
	}
}

// proposedConfig returns the config that the proposal stands for.
func (s *Set) proposedConfig() shard.Config {
	next := s.copy.Config().Next(s.proposal)
	if s.primary != nil && s.primary.sealed() {
		next.Generation = s.primary.renewal.wanted
	}
	return next
}

// findRestoreLock starts a term. A lock counts only if it is from before a renewal, so no
// client can make one by writing its key.
func (p *primary) findRestoreLock() {
	if p.copy.Config().Generation.Renewed() {
		p.renewal.lock = shard.RestoreLock(p.copy.ID, p.host.Layout.Shards())
	}
}

// lockedAgainst reports that a restore is under way, and that the write is another's. A row
// that arrives later could undo such a write, since deleting an absent key leaves no trace.
func (p *primary) lockedAgainst(w *shard.Write) bool {
	r := &p.renewal
	if r.lock == nil || len(w.Ops) > 0 && bytes.HasPrefix(w.Ops[0].Key, []byte(shard.RestorePrefix)) {
		return false
	}
	if row := p.Row(r.lock); !row.Exists() || row.Version.Generation() == p.copy.Config().Generation {
		r.lock = nil
	}
	return r.lock != nil
}
