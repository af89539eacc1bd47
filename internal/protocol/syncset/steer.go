package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// course is a primary's way to the planned sync set.
type course struct {
	troubledAt shard.Instant // When a member was last missing or at fault.
	steps      []placement.Step
	urgent     bool
	chartedAt  shard.Instant
	charted    bool           // The steps are for this config and layout.
	joining    placement.Step // The last that invited a node.
}

// record is how one node has behaved, as all of a node's shards see it.
type record struct {
	boot       shard.BootID
	wellSince  shard.Instant
	seenAt     shard.Instant
	returnedAt shard.Instant
	patience   time.Duration // Before its last return.
}

// Relayout follows a change of the layout.
func (s *Set) Relayout() {
	s.scouting = nil
	s.joinCohort()
	if p := s.primary; p != nil {
		p.noteSpread()
		p.renewSearch()
		if p.course.charted = false; s.Leads() {
			p.commit() // An operator may have allowed one region.
		}
	}
}

// steer takes a sound, full sync set one step toward its plan, by S5 or S7.
func (p *primary) steer() {
	now, way := p.host.Now, &p.course
	p.chart()
	for _, step := range way.steps {
		to := p.host.Peers.Get(step.Node)
		r := p.node.observe(to)
		wait := r.wait(now)
		needed := wait
		switch {
		case way.urgent:
			needed = urgentAfter
		case to.Busy() || !p.node.asQuick(to, step.Replaces):
			continue
		}
		calm := now.Sub(max(r.wellSince, way.troubledAt)) >= needed && now.Sub(p.adoptedAt) >= stepGap
		if !calm || !p.started() || p.host.Leaving || p.dismissed(to) || !p.hearsStore() {
			continue
		}
		if !way.urgent && now.Sub(r.returnedAt) > ReturnAfter/2 {
			r.returnedAt, r.patience = now, wait
		}
		p.takeStep(step)
		return
	}
	if way.urgent && now.Sub(max(way.chartedAt, way.troubledAt)) >= standInAfter {
		p.inviteStandIn()
	}
}

func (p *primary) chart() {
	if way := &p.course; !way.charted {
		way.steps, way.urgent = p.host.Layout.Steps(p.copy.ID, shard.Nodes(p.copy.Config().Members))
		way.charted, way.chartedAt = true, p.host.Now
	}
}

func (p *primary) takeStep(step placement.Step) {
	to := p.host.Peers.Get(step.Node)
	if p.cohort.steppedAt = p.host.Now; step.Replaces == "" {
		to.Send(wire.Control, p.copy.ID, &wire.Handover{Epoch: p.copy.Config().Epoch})
		return
	}
	p.course.joining = step
	p.address(to.Member(), invited)
}

// inviteStandIn gives another follower the seat of a member that has to go, if its successor cannot be reached
// from here. The planner may hear that node well, and would then never name another.
func (p *primary) inviteStandIn() {
	for _, step := range p.course.steps {
		to := p.host.Peers.Get(step.Node)
		i := slices.IndexFunc(p.others, func(o *other) bool { return o.Node == step.Replaces })
		if i < 0 || !p.host.Layout.Unwanted(p.copy.ID, step.Replaces) || !p.outOfTouch(to) {
			continue
		}
		if option := p.rivalOf(p.others[i]); option != nil && !p.host.Layout.Unwanted(p.copy.ID, option.ID) && !p.host.Leaving && p.hearsStore() {
			p.course.joining = placement.Step{Node: option.ID, Replaces: step.Replaces}
			p.address(option.Member(), invited)
			return
		}
	}
}

// outOfTouch reports that a node answers no pings, or has just failed to join.
func (p *primary) outOfTouch(to *peer.Peer) bool {
	return to.Lost(choiceWait) || p.dismissed(to)
}

// observe keeps a node's record, for as long as it is called.
func (n *Node) observe(to *peer.Peer) *record {
	now, r := n.host.Now, n.records[to.ID]
	if r == nil {
		r = new(record)
		n.records[to.ID] = r
	}
	to.Watch(candidatePingEvery)
	if r.boot != to.Boot || now.Sub(r.seenAt) > candidateSilence || !to.Answers(candidateSilence) || n.benched(to.Member()) {
		r.boot, r.wellSince = to.Boot, now
	}
	r.seenAt = now
	return r
}

// wait returns how long the calm must last. The steps of one return share a wait.
func (r *record) wait(now shard.Instant) time.Duration {
	switch {
	case r.returnedAt == 0 || now.Sub(r.returnedAt) > returnMemory:
		return ReturnAfter
	case now.Sub(r.returnedAt) <= ReturnAfter/2:
		return r.patience
	}
	return min(2*r.patience, maxReturn)
}
