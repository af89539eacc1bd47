package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// load is how busy a node has been. It is judged once for all shards, so they move together.
type load struct {
	fellows   time.Duration // The least Habit of the other members, so far in this tick.
	compared  bool
	busySince shard.Instant // Zero while it is calm.
	calmSince shard.Instant // Zero while it is busy.
	busyAt    map[shard.NodeID]shard.Instant
	alibi     alibi
}

// compare notes how late the other members of a full sync set answer. If all do, the cause is here.
func (s *Set) compare() {
	members, l := s.copy.Config().Members, &s.node.load
	for _, m := range members {
		if m == s.host.Self {
			continue
		}
		p := s.host.Peers.Get(m.Node)
		if p.Join(s.copy.ID); p.Busy() {
			l.busyAt[m.Node] = s.host.Now
		}
		if len(members) == shard.FullSet && (!l.compared || p.Habit() < l.fellows) {
			l.fellows, l.compared = p.Habit(), true
		}
	}
	s.seekAlibi()
}

func (l *load) tick(peers *peer.Table, now shard.Instant) {
	peers.JudgeLoad(l.alibi.discount(l.fellows, now))
	l.fellows, l.compared = 0, false
	switch busy := peers.Busy(); {
	case busy && l.busySince == 0:
		l.busySince, l.calmSince = now, 0
	case !busy && l.calmSince == 0:
		l.busySince, l.calmSince = 0, now
	}
}

// lasted reports that a state which began at a time, if at all, has held for overloadAfter of this term.
func (p *primary) lasted(since shard.Instant) bool {
	return since != 0 && p.host.Now.Sub(max(since, p.term.since)) >= overloadAfter
}

// calm reports that a node would have said so if it had lately been busy, and has not.
func (p *primary) calm(node *peer.Peer) bool {
	busyAt, was := p.node.load.busyAt[node.ID]
	return !node.Busy() && (!was || p.host.Now.Sub(busyAt) >= overloadAfter/2)
}

// relieves reports that a member would do better than this busy primary. The cause may be a burst, which has to be outlasted.
// The planner acts sooner if other programs fill the machine.
func (p *primary) relieves(o *other) bool {
	return !p.inheritedLoad && p.lasted(p.node.load.busySince) && p.calm(o.peer)
}

// shedLoad hands a sound sync set to the nearest secondary that is not busy, if this node cannot keep up (S7).
// One that followed a busy primary must have kept up first. Otherwise the load is the cause, and the shard stays.
func (p *primary) shedLoad() bool {
	if p.inheritedLoad = p.inheritedLoad && !p.lasted(p.node.load.calmSince); !slices.ContainsFunc(p.others, p.relieves) {
		return false
	}
	heirs := p.successors()
	heir := p.find(heirs[0])
	if heir.peer.Busy() {
		heir = p.find(heirs[1])
	}
	if !p.relieves(heir) {
		return false
	}
	if !p.toldLoad {
		p.toldLoad = true
		p.copy.Note(replica.ShedLoad, heir.Node, "it has been busy for "+overloadAfter.String())
	}
	heir.peer.Send(wire.Control, p.copy.ID, &wire.Handover{Epoch: p.copy.Config().Epoch})
	return true
}

// noteLoss finds out whether the links to both secondaries keep stalling, while this node's steps are on time.
// Secondaries that had trouble with each other too would say that they are busy. If a new primary fares
// no better than the last, the loss is everywhere, and the shard stays.
func (p *primary) noteLoss() {
	onlyHere := func(o *other) bool {
		return o.stage == listed && o.peer.Stalls() && !o.peer.Busy()
	}
	p.inheritedLoss = p.inheritedLoss && (!p.lasted(p.term.since) || p.host.Peers.Load() > 0)
	if p.inheritedLoss || p.host.Peers.Slack() > 0 || count(p.others, onlyHere) < shard.FullSet-1 {
		p.lossySince = 0
	} else if p.lossySince == 0 {
		p.lossySince = p.host.Now
	}
}

func (p *primary) losesPackets() bool {
	return p.lossySince != 0 && p.host.Now.Sub(p.lossySince) >= lossyAfter
}

// shedLoss hands a sync set over if this node loses packets. It would otherwise replace
// one healthy member after another, while writes crawl.
func (p *primary) shedLoss() bool {
	if !p.losesPackets() {
		return false
	}
	p.find(p.successors()[0]).peer.Send(wire.Control, p.copy.ID, &wire.Handover{Epoch: p.copy.Config().Epoch, Slow: true})
	return true
}
