package sim

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file checks the takeovers that add members (S7).

// proposalLife is the longest that a proposal waits for its witnesses, so its reason may be that old.
const proposalLife = 2500 * time.Millisecond

// takeovers is what the checks remember of a process.
type takeovers struct {
	busyAt   shard.Instant // The end of its last step that was short of processor time.
	replaced []replacedLayout
	pledges  map[shard.ID]*pledge
}

type replacedLayout struct {
	layout *placement.Layout
	at     shard.Instant
}

// pledge is what a secondary has acknowledged in one epoch, and whom its swaps would add.
type pledge struct {
	epoch   shard.Epoch
	synced  shard.Point
	joiners []shard.Member
}

func (p *process) lately(at shard.Instant) bool { return at != 0 && p.now().Sub(at) <= proposalLife }

// retireLayout comes before the process takes the next one.
func (p *process) retireLayout() {
	p.replaced = slices.DeleteFunc(p.replaced, func(r replacedLayout) bool { return !p.lately(r.at) })
	p.replaced = append(p.replaced, replacedLayout{p.node.layout, p.now()})
}

// checkTakeover checks a swap in which a member that does not lead adds others.
func (p *process) checkTakeover(old, next shard.Config) {
	c, t, self := p.cluster, p.cluster.truths[next.Shard], p.core.Self()
	switch {
	case !old.Has(self) || !p.hasCauseToEnlist(old):
		c.failf("S7: %v added a member while taking over: %v after %v", self, next.Members, old.Members)
	case c.store.config(t.id).Epoch == old.Epoch && slices.ContainsFunc(next.Secondaries(), t.lacksCommit):
		c.failf("S7: %v added a member whose disk lacks a commit while taking over: %v after %v", self, next.Members, old.Members)
	}
	given := p.pledgeIn(t.id, old.Epoch)
	for _, m := range next.Secondaries() {
		if !old.Has(m) && !slices.Contains(given.joiners, m) {
			given.joiners = append(given.joiners, m)
		}
	}
	p.checkPledge(t.id, given)
}

// hasCauseToEnlist reports a busy node, a sync set of several regions, or a large cohort.
func (p *process) hasCauseToEnlist(old shard.Config) bool {
	causeIn := func(l *placement.Layout) bool {
		return !l.InOneRegion(shard.Nodes(old.Members)) || plannedWith(l, old.Shard) > p.cluster.smallCohort()
	}
	return p.core.Busy() || p.lately(p.busyAt) || causeIn(p.node.layout) ||
		slices.ContainsFunc(p.replaced, func(r replacedLayout) bool { return p.lately(r.at) && causeIn(r.layout) })
}

// plannedWith counts the shards that have the plan of one.
func plannedWith(l *placement.Layout, id shard.ID) (count int) {
	plan := l.Homes[id]
	for _, home := range l.Homes {
		if home.Group == plan.Group && home.Move == plan.Move && slices.Equal(home.Members, plan.Members) {
			count++
		}
	}
	return count
}

func (t *truth) lacksCommit(m shard.Member) bool {
	disk := t.cluster.byID[m.Node].disk
	return !t.awaitsPromotedCommit() && disk.intact(m.Boot) && !disk.holds(t.id, t.lastEntry())
}

func (p *process) pledgeIn(id shard.ID, epoch shard.Epoch) *pledge {
	if p.pledges == nil {
		p.pledges = map[shard.ID]*pledge{}
	}
	if given := p.pledges[id]; given == nil || given.epoch != epoch {
		p.pledges[id] = &pledge{epoch: epoch}
	}
	return p.pledges[id]
}

// checkAck checks an acknowledgement that the process sends.
func (p *process) checkAck(id shard.ID, m *wire.Ack) {
	if given := p.pledgeIn(id, m.Epoch); m.Synced.Position > given.synced.Position {
		given.synced = m.Synced
		p.checkPledge(id, given)
	}
}

// checkPledge checks that, while a swap may land, its joiners hold all that the primary could commit.
func (p *process) checkPledge(id shard.ID, given *pledge) {
	c := p.cluster
	for _, m := range given.joiners {
		if disk := c.byID[m.Node].disk; c.store.config(id).Epoch == given.epoch && disk.intact(m.Boot) && !disk.holds(id, given.synced) {
			c.failf("S7: %s has acknowledged %s of shard %d, and proposed %s, whose disk lacks it%s",
				p.node.ID, describePoint(given.synced), id, m.Node, c.describe(id))
		}
	}
}
