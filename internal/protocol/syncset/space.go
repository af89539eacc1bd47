package syncset

import (
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A member cannot stop its feed, so a sync set takes only deletes while any member's disk
// is full. It looks for a follower with room to take that member's place. If every disk
// is full, the set stays as it is, and reads and deletes go on.

// relief is a primary's search for members that have room.
type relief struct {
	roomyAt shard.Instant                  // When its own disk last had room.
	joiner  shard.NodeID                   // The last that it invited.
	fullAt  map[shard.NodeID]shard.Instant // When each joiner turned out to be full too.
	needed  map[shard.NodeID]bool          // Those that are full, and have been so while writes could not do without them.
}

// fullMember returns a member whose disk is full, or "".
func (p *primary) fullMember() shard.NodeID {
	for _, o := range p.others {
		if o.stage >= proposed && o.space != wire.Ample {
			return o.Node
		}
	}
	if p.host.Disk.Space != wire.Ample {
		return p.host.Self.Node
	}
	return ""
}

// lacksRoom reports that a write may add data to a full disk.
func (p *primary) lacksRoom(w *shard.Write) bool {
	return p.fullMember() != "" && slices.ContainsFunc(w.Ops, shard.Op.Adds)
}

// Refusing says why a primary that could commit turns writes away, or returns "".
func (s *Set) Refusing() string {
	if s.primary == nil {
		return ""
	}
	return s.primary.refusing()
}

func (p *primary) refusing() string {
	if full := p.fullMember(); full != "" {
		return fmt.Sprintf("%s, because the disk of %s is full", wire.OnlyDeletes, full)
	}
	if p.host.Disk.Stalled > 0 {
		return fmt.Sprintf("no writes are taken, because the disk of %s is far behind", p.host.Self.Node)
	}
	return ""
}

// aloneExhausted reports that a node's disk has run out while the members' have room. With
// their writes refused, only another program can have done that. It is one node's failure,
// so it must not stop the shard, even if there is no follower to take its place. Nor must a full
// one that was only kept as a third disk or a second region, once an operator has ended that need.
func (p *primary) aloneExhausted(o *other) bool {
	short := func(x *other) bool { return x != o && x.stage == listed && x.space != wire.Ample }
	return (p.outlivesNeed(o) || o.space == wire.Exhausted) && p.host.Disk.Space == wire.Ample && !slices.ContainsFunc(p.others, short)
}

// outlivesNeed keeps track of the full nodes that writes need (S12), and reports that this one is needed no longer.
func (p *primary) outlivesNeed(o *other) bool {
	switch r := &p.relief; {
	case o.space == wire.Ample:
		delete(r.needed, o.Node)
	case !p.needsThird && (o.near || !p.needsFar):
		return r.needed[o.Node] && o.stage == listed && p.acknowledging() == shard.FullSet
	case r.needed == nil:
		r.needed = map[shard.NodeID]bool{o.Node: true}
	default:
		r.needed[o.Node] = true
	}
	return false
}

// relieve takes a sound sync set one step toward members that all have room, by S5 or S7.
// It reports whether it found a step to take.
func (p *primary) relieve() bool {
	if p.host.Disk.Space == wire.Ample {
		p.relief.roomyAt = p.host.Now
	}
	if p.fullMember() == "" || !p.started() || p.host.Leaving || !p.hearsStore() {
		return false
	}
	// Equal disks fill together, so a successor must have had room for a while longer.
	since := max(p.relief.roomyAt, p.adoptedAt)
	roomy := slices.IndexFunc(p.others, func(o *other) bool { return o.space == wire.Ample && o.round.Sub(since) > stepGap })
	if p.host.Disk.Space != wire.Ample && roomy >= 0 {
		p.others[roomy].peer.Send(wire.Control, p.copy.ID, &wire.Handover{Epoch: p.copy.Config().Epoch})
		return true
	}
	return slices.ContainsFunc(p.others, func(o *other) bool { return o.space != wire.Ample && p.inviteInPlaceOf(o) })
}

// inviteInPlaceOf invites the best follower that is not known to be full, and reports
// whether there is one. No replacement narrows the set to one region.
func (p *primary) inviteInPlaceOf(full *other) bool {
	id, layout, config := p.copy.ID, p.host.Layout, p.copy.Config()
	staying := slices.DeleteFunc(shard.Nodes(config.Members), func(node shard.NodeID) bool { return node == full.Node })
	for _, node := range layout.Recruits(id, staying) {
		fullAt, tried := p.relief.fullAt[node]
		if _, member := config.Listed(node); member || tried && p.host.Now.Sub(fullAt) < slowCooldown || layout.Confined(id, append(staying, node)) {
			continue
		}
		option := p.host.Peers.Get(node)
		if option.Watch(pingEvery); option.Lively() && !p.dismissed(option) && !p.node.benched(option.Member()) {
			p.relief.joiner, p.course.joining = node, placement.Step{Node: node, Replaces: full.Node}
			p.address(option.Member(), invited)
			return true
		}
	}
	return false
}

// tooFull reports that a joiner would only make sound members refuse writes. Fewer than three
// take it all the same if one of them is full too, or as a last resort if they could commit
// nothing. So does a set with a member that the layout is taking away.
func (p *primary) tooFull(o *other, members []shard.Member) bool {
	if o.space == wire.Ample || o.stage >= proposed {
		return false
	}
	if len(members) < shard.MinSet && slices.Contains(p.search.members, o.Member) {
		return false // It has been taken, and waits for a second. The search for that one says nothing about it.
	}
	if len(members) < shard.FullSet || p.confined {
		roomy := p.host.Disk.Space == wire.Ample && !slices.ContainsFunc(members[1:], func(m shard.Member) bool { return p.find(m).space != wire.Ample })
		if !roomy {
			return false
		}
		p.ruleOut(o)
		needed := len(members) < shard.MinSet || p.lacksRegion(shard.Nodes(members))
		third := p.needsThird && len(members) < shard.FullSet && o.space == wire.Full // With it, deletes go on.
		return !p.search.failed || !needed && !third
	}
	if p.course.urgent && p.relief.joiner != o.Node {
		return false
	}
	if p.relief.fullAt == nil {
		p.relief.fullAt = make(map[shard.NodeID]shard.Instant)
	}
	p.relief.fullAt[o.Node], p.relief.joiner = p.host.Now, ""
	return true
}
