package syncset

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// cohort is the copies on one node that have the same sync set and the same plan. Each shard
// obeys the rules by itself. What the rules leave open, a cohort decides once, so that it stays one.
// Every holder hears the configs, so they all find the same cohorts.
type cohort struct {
	members []shard.Member // The primary, and then the secondaries by name.
	plan    placement.Home
	size    int
	small   int  // See DefaultSmallCohort.
	planned *int // The sizes of all cohorts of its plan, among which a failover moves the shards.
	sentry  *Set // On their primary, the one that never rests (F7).

	formedAt, resizedAt  shard.Instant
	provenAt             shard.Instant // The newest proof of any copy.
	tickedAt, reviewedAt shard.Instant // See reviewDue.
	takenAt              shard.Instant // When another node last took one of its shards over.
	steppedAt            shard.Instant // When a copy last took a step toward other members.
	needsTwoRegions      bool
	spreadIn             *placement.Layout // That says so.
	ranking              ranking
	roll                 roll
	reservedAt           shard.Instant // See keepReserves.
	standsBy             bool          // See standBy.
	linkedAt             shard.Instant // See keepWitnessLinks.
	lead                 lead
	invitedAt            map[shard.Member]shard.Instant
	intake               intake
	opinion              opinion
}

// joinCohort follows a change of the config or the layout.
func (s *Set) joinCohort() {
	n, plan := s.node, s.host.Layout.Homes[s.copy.ID]
	members := slices.Clone(s.copy.Config().Members)
	slices.SortFunc(members[min(1, len(members)):], compareMembers)
	fits := func(c *cohort) bool { return slices.Equal(c.members, members) && samePlan(c.plan, plan) }
	if s.cohort != nil && fits(s.cohort) {
		return
	}
	if old := s.cohort; old != nil && len(old.members) > 0 && members[0] != old.members[0] && members[0] != s.host.Self {
		old.takenAt = s.host.Now
	}
	s.leaveCohort()
	i := slices.IndexFunc(n.cohorts, fits)
	if i < 0 {
		i, n.cohorts = len(n.cohorts), append(n.cohorts, &cohort{members: members, plan: plan, small: n.host.SmallCohort, planned: n.plannedFor(plan), lead: lead{}, formedAt: s.host.Now})
	}
	s.cohort = n.cohorts[i]
	s.cohort.size, s.cohort.resizedAt = s.cohort.size+1, s.host.Now
	*s.cohort.planned++
	s.moves.note(s.host.Now)
}

func (n *Node) plannedFor(plan placement.Home) *int {
	for _, c := range n.cohorts {
		if samePlan(c.plan, plan) {
			return c.planned
		}
	}
	return new(int)
}

func (s *Set) leaveCohort() {
	if c := s.cohort; c != nil {
		s.Dismiss()
		*c.planned--
		if c.size, c.resizedAt = c.size-1, s.host.Now; c.size == 0 {
			s.node.cohorts = slices.DeleteFunc(s.node.cohorts, func(other *cohort) bool { return other == c })
		}
	}
}

func samePlan(a, b placement.Home) bool {
	return a.Group == b.Group && a.Move == b.Move && slices.Equal(a.Members, b.Members)
}

// backlog is how much longer the members get to answer before the followers are asked. A large
// cohort's questions make its members late, and the whole group's answers would make them far later.
func (c *cohort) backlog() time.Duration {
	return min(time.Duration((*c.planned-1)/c.small)*reportLife, recoveryGrace)
}

// reviewDue reports that a tick must review a copy. Their timers all run out together, so in a large
// cohort one copy keeps the pings going, and the rest are reviewed together every few ticks, and on every beat.
func (s *Set) reviewDue() bool {
	c, now := s.cohort, s.host.Now
	if c.size <= c.small || s.chores.justWoken {
		s.chores.justWoken = false
		return true
	}
	if c.tickedAt == now {
		return c.reviewedAt == now
	}
	if c.tickedAt = now; s.onBeat() || now.Sub(c.reviewedAt) >= Tick*time.Duration(c.size)/time.Duration(c.small) {
		c.reviewedAt = now
	}
	return true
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
		if c.outranks(main) && len(c.members) == shard.FullSet && s.host.Now.Sub(c.provenAt) < shardPatience && samePlan(c.plan, main.plan) {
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
