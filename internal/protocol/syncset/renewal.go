package syncset

import "github.com/cascade-kv/cascade/internal/shard"

// renewal is a primary's side of rule S14, by which a restore moves a shard to positions
// that the backup's cluster never gave out.
type renewal struct {
	wanted shard.Generation // Above the config's, or zero. The log takes no entry meanwhile.
	lock   []byte           // The shard.RestoreLock, once it has been needed.
	open   bool             // The end of the log is known to hold no lock.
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
	if s.passing() != nil {
		next.Epoch = s.copy.Config().Epoch + passStep
	} else if s.primary != nil && s.primary.sealed() {
		next.Generation = s.primary.renewal.wanted
	}
	return next
}

// lockedAgainst reports that a restore is under way, and that the write is another's. A row
// that arrives later could undo such a write, since deleting an absent key leaves no trace.
// Each of a restore's own writes starts with a check of its lock, which no other may make.
func (p *primary) lockedAgainst(w *shard.Write) bool {
	r := &p.renewal
	if len(w.Ops) > 0 && w.Ops[0].Kind == shard.OpCheck && shard.Reserved(w.Ops[0].Key) {
		r.open = false
		return false
	}
	if !r.open {
		if r.lock == nil {
			r.lock = shard.RestoreLock(p.copy.ID, p.host.Layout.Shards())
		}
		r.open = !p.writes.Row(r.lock).Locks(p.copy.Config().Generation)
	}
	return !r.open
}
