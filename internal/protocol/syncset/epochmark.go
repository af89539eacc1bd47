package syncset

import "github.com/cascade-kv/cascade/internal/shard"

// A config that has taken effect must show on its members' disks, since the control store may forget it (S10).

// rememberEpoch saves an epoch that has no start entry. What commits in it may be entries
// of an earlier one, and after a restart nothing else would show that it took effect.
func (s *Set) rememberEpoch() {
	epoch, unmarked := s.copy.Config().Epoch, s.term.since < s.adoptedAt
	if s.primary != nil {
		unmarked = s.primary.start.Epoch < epoch
	}
	if unmarked && s.testimonies.intent.Epoch < epoch {
		s.saveIntent(shard.Intent{Epoch: epoch})
	}
}

// remembersEpoch reports that, once the primary commits, its disk will show the last epoch that
// dropped a member. What a later one commits is on every member of that one too.
func (p *primary) remembersEpoch() bool {
	return max(p.start.Epoch, p.testimonies.saved) >= p.droppedIn
}

// markDrop logs an entry in the epoch that dropped a member, if earlier ones wait for that.
func (p *primary) markDrop() {
	if last := p.copy.Last().Position; p.shownUpTo(last) < last && last > p.copy.Committed().Position && !p.inDoubt() {
		p.writes.Append(shard.Draft{})
	}
}

// shownUpTo returns how much may commit of what every member has synced. A dropped member may lack the writes that
// waited for it. So those commit only with an entry of a later epoch, by which any one disk shows that it was dropped.
func (p *primary) shownUpTo(synced shard.Position) shard.Position {
	switch {
	case synced > p.droppedAt:
		return synced
	case p.inheritedWrite:
		return 0
	}
	return min(synced, p.start.Position)
}
