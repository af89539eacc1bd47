package syncset

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// load is how busy a node has been. It is judged once for all shards, so they move together.
type load struct {
	fellows  time.Duration // The least Habit of the other members, so far in this tick.
	compared bool
	busyAt   map[shard.NodeID]shard.Instant // When each member, or this node, last was.
	alibi    alibi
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

func (l *load) tick(host *replica.Host) {
	host.Peers.JudgeLoad(l.alibi.discount(l.fellows, host.Now))
	l.fellows, l.compared = 0, false
	if host.Peers.Busy() {
		l.busyAt[host.Self.Node] = host.Now
	}
}

// calm reports that a member would have said so if it had lately been busy, and has not.
func (p *primary) calm(o *other) bool {
	busyAt, was := p.node.load.busyAt[o.Node]
	return o.stage == listed && !o.peer.Busy() && (!was || p.host.Now.Sub(busyAt) >= calmAfter)
}

// noteLoss finds out whether the links to both secondaries keep stalling, while this node's steps are on time.
// Secondaries that had trouble with each other too would say that they are busy. If a new primary fares
// no better than the last, the loss is everywhere, and the shard stays.
func (p *primary) noteLoss() {
	onlyHere := func(o *other) bool {
		return o.stage == listed && o.peer.Stalls() && !o.peer.Busy()
	}
	p.inheritedLoss = p.inheritedLoss && (p.host.Now.Sub(p.term.since) < overloadAfter || p.host.Peers.Load() > 0)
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
