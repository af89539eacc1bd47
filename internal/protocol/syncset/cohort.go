package syncset

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// cohort is the copies on one node that have the same sync set and the same plan. Each shard
// obeys the rules by itself. What the rules leave open, a cohort decides once, so that it stays one.
// Every holder hears the configs, so they all find the same cohorts.
type cohort struct {
	members []shard.Member // The primary, and then the secondaries by name.
	planned []shard.NodeID
	size    int

	resizedAt  shard.Instant
	provenAt   shard.Instant // The newest proof of any copy.
	reservedAt shard.Instant // See keepReserves.
	// lead counts the shards in which another member has reported a higher log than this one's, less
	// those with a lower one.
	lead map[shard.NodeID]int
}

// joinCohort follows a change of the config or the layout.
func (s *Set) joinCohort() {
	n, planned := s.node, s.host.Layout.Homes[s.copy.ID].Members
	members := slices.Clone(s.copy.Config().Members)
	slices.SortFunc(members[min(1, len(members)):], compareMembers)
	fits := func(c *cohort) bool { return slices.Equal(c.members, members) && slices.Equal(c.planned, planned) }
	if s.cohort != nil && fits(s.cohort) {
		return
	}
	s.leaveCohort()
	i := slices.IndexFunc(n.cohorts, fits)
	if i < 0 {
		i, n.cohorts = len(n.cohorts), append(n.cohorts, &cohort{members: members, planned: planned, lead: map[shard.NodeID]int{}})
	}
	s.cohort = n.cohorts[i]
	s.cohort.size, s.cohort.resizedAt = s.cohort.size+1, s.host.Now
	s.moves.note(s.host.Now)
}

func (s *Set) leaveCohort() {
	if c := s.cohort; c != nil {
		if c.size, c.resizedAt = c.size-1, s.host.Now; c.size == 0 {
			s.node.cohorts = slices.DeleteFunc(s.node.cohorts, func(other *cohort) bool { return other == c })
		}
	}
}

func compareMembers(a, b shard.Member) int { return cmp.Compare(a.Node, b.Node) }

// outranks orders the cohorts of one plan in the same way on every node.
func (c *cohort) outranks(other *cohort) bool {
	return cmp.Or(cmp.Compare(c.size, other.size), slices.CompareFunc(other.members, c.members, compareMembers)) > 0
}

// mainCohort returns the largest cohort of a copy's plan, among its own and those that work with three members.
func (s *Set) mainCohort() *cohort {
	main := s.cohort
	for _, c := range s.node.cohorts {
		if c.outranks(main) && len(c.members) == shard.FullSet && s.host.Now.Sub(c.provenAt) < shardPatience && slices.Equal(c.planned, main.planned) {
			main = c
		}
	}
	return main
}

// moves counts how often a shard has changed cohorts, since it last stayed in one for ReturnAfter.
type moves struct {
	count int
	at    shard.Instant
}

func (m *moves) note(now shard.Instant) {
	if now.Sub(m.at) > ReturnAfter+m.calm() {
		m.count = 0
	}
	m.count, m.at = m.count+1, now
}

// calm returns how long a splinter waits before a step. One that cannot stay where it goes tries ever more rarely.
func (m *moves) calm() time.Duration {
	return rejoinAfter << min(max(m.count-freeMoves, 0), maxRejoinDoublings)
}
