package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file is all that package writes needs of a sync set. A primary is its writes.Leader.

// Write takes one attempt at a write. It keeps no reference to w.
func (s *Set) Write(w *shard.Write, reply writes.Reply) {
	if s.primary == nil {
		reply(writes.Result{Refusal: s.errNotPrimary(), Config: s.copy.Config()})
		return
	}
	s.node.intake.Took(len(w.Ops))
	s.primary.writes.Write(w, reply)
}

func (s *Set) errNotPrimary() *wire.Refusal {
	return wire.RefuseEveryWrite("%s is not the primary of shard %d", s.host.Self.Node, s.copy.ID)
}

// Refusal implements writes.Leader.
func (p *primary) Refusal(w *shard.Write) *wire.Refusal {
	id := p.copy.ID
	switch {
	case p.host.Err != nil || !p.Leads():
		return p.errNotPrimary()
	case p.blocked() || p.stranded():
		return wire.RefuseEveryWrite("shard %d commits nothing: %s", id, p.problem())
	case p.renewing() || p.lockedAgainst(w):
		return wire.Refuse(wire.Unavailable, "shard %d takes no writes until `cascade restore` has finished; if that was interrupted, run it with --resume", id)
	case p.awaitsClocks():
		return writes.ErrNoTime(id)
	case p.lacksRoom(w):
		return wire.Refuse(wire.Overloaded, "shard %d: %s", id, p.refusing())
	}
	return nil
}

// blocked reports that nothing has committed for so long that more writes would
// only end as Unknown.
func (p *primary) blocked() bool {
	return len(p.batches) > 0 && p.host.Now.Sub(max(p.batches[0].at, p.host.AwokeAt)) > blockedAfter
}

// Problem implements writes.Leader.
func (p *primary) Problem() string { return p.problem() }

// InDoubt implements writes.Leader.
func (p *primary) InDoubt() bool { return p.inDoubt() }

// Paces implements writes.Leader.
func (p *primary) Paces(w *shard.Write) bool {
	return !p.node.throttle.admit(p.copy.ID, w.Bytes(), p.host.Now)
}

// Logged implements writes.Leader.
func (p *primary) Logged(w *shard.Write, effects []shard.Effect, bytes int) {
	unpaced := -w.Bytes() // A few bytes of ops may log megabytes, and followers must take those.
	for i := range effects {
		unpaced += len(effects[i].Key) + len(effects[i].Value)
	}
	if unpaced > entryBytes {
		p.node.throttle.count(p.copy.ID, unpaced, p.host.Now)
	}
	p.node.gathering.arrive(p.host.Now, bytes, p.node.Writes.Pending(), w.Urgent)
}

// TimeCheck implements writes.Leader.
func (p *primary) TimeCheck(since shard.Instant) writes.TimeCheck {
	answered, silent := 0, 0
	for _, o := range p.others {
		if !p.tellsTime(o) {
			continue
		}
		if p.host.Clocks.AnsweredSince(p.host.Layout.HostOf(o.Node), since) {
			answered++
		} else {
			silent++
		}
	}
	switch {
	case silent > 0 && answered == 0, p.awaitsClocks():
		return writes.Unchecked
	case silent > 0:
		return writes.OneMember
	default:
		return writes.EveryMember
	}
}

// AskTime implements writes.Leader.
func (p *primary) AskTime() {
	for _, o := range p.others {
		if p.tellsTime(o) {
			o.peer.Hurry()
		}
	}
}

// awaitsClocks reports that the time of day is in doubt, and that a member has yet
// to give its own (W3). Nothing could commit without that member anyway.
func (p *primary) awaitsClocks() bool {
	host := p.host
	return !host.SureOfTime() && slices.ContainsFunc(p.others, func(o *other) bool {
		node, _ := host.Layout.Node(o.Node)
		return p.tellsTime(o) && !host.Clocks.Hears(node.Host, host.Now)
	})
}

// tellsTime reports that a node is a member whose clock has a vote here.
func (p *primary) tellsTime(o *other) bool {
	return o.stage == listed && !p.host.Layout.SameHost(o.Node, p.host.Self.Node)
}

func (p *primary) expireKeys() {
	mayLog := p.started() && !p.renewing() && !p.blocked()
	if mayLog && !p.awaitsClocks() && !p.inDoubt() {
		p.writes.Expire()
	}
}

// answer replies to the writes whose answers have become true.
func (p *primary) answer() {
	if p.started() && p.mayConfirm() && p.host.Err == nil {
		p.writes.Answer()
	}
}

// needsIndex reports that the copy is a member, or a restarted one, whose recovery mostly waits for others.
func (s *Set) needsIndex() bool {
	return (s.copy.IsMember() || s.recovery != nil || s.prepares()) && !s.copy.Frozen()
}

// wantIndex starts on the index of a member that lacks it. A primary's writes wait for
// it, and so will those of a restarted member that takes over.
func (s *Set) wantIndex() {
	if s.index.Lacking() {
		s.index.Load(s.recovery != nil || s.prepares() || s.copy.Config().Primary() == s.host.Self)
	}
}
