package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A machine that has been paused cannot tell so from its own clocks. So a write whose
// effects depend on the time of day is held until a member on another host has answered
// a ping that was sent after the write came (W3). A pause before that ping shows in the
// answer. One after it does no harm, since the time is then still past the write's arrival.
// A primary that was away holds every write, until it is sure of its log (S19).

// maxPeekedBytes of values are looked up to learn whether a write depends on the time.
const maxPeekedBytes = shard.MaxValueBytes

// usualDoubt is the milliseconds by which rounding alone sets a primary's bounds on the time apart.
const usualDoubt = 2

// heldWrite is a write that was admitted, and waits to be evaluated. Later writes to its
// keys wait behind it, so that it cannot overwrite one that its caller sent after giving up.
type heldWrite struct {
	encoded []byte // As a wire.Request.
	reply   Reply
	since   shard.Instant
	startBy shard.Instant
}

// hold takes a write that must wait, and reports whether it must.
func (p *primary) hold(w *shard.Write, reply Reply) bool {
	behind := p.overworked() || len(p.held) > 0 && slices.ContainsFunc(w.KeyByKey(), p.followsHeld)
	if !behind && !p.inDoubt() && (!slices.ContainsFunc(p.others, p.tellsTime) || !p.dependsOnTime(w)) {
		return false
	}
	p.countScopes(w, +1)
	encoded := (&wire.Request{Verb: wire.Change, Write: *w}).Append(nil)
	p.held = append(p.held, heldWrite{encoded: encoded, reply: reply, since: p.host.Now, startBy: w.StartBy})
	p.node.heldBytes += len(encoded)
	if !slices.Contains(p.node.holding, p) {
		p.node.holding = append(p.node.holding, p)
	}
	p.askTime()
	return true
}

func (p *primary) followsHeld(op shard.Op) bool {
	_, follows := command.ScopesOf(&op)
	return p.heldScopes[follows[0]] > 0 || p.heldScopes[follows[1]] > 0
}

func (p *primary) countScopes(w *shard.Write, change int) {
	if p.heldScopes == nil {
		p.heldScopes = make(map[command.Scope]int)
	}
	for _, op := range w.KeyByKey() {
		touches, _ := command.ScopesOf(&op)
		for _, s := range touches {
			if p.heldScopes[s] += change; p.heldScopes[s] == 0 {
				delete(p.heldScopes, s)
			}
		}
	}
}

func (p *primary) dependsOnTime(w *shard.Write) bool {
	before := p.node.lookedUp
	defer func() { p.node.lookedUp = before }() // The evaluation counts them.
	ops := w.KeyByKey()
	for i := range ops {
		op := &ops[i]
		if command.NamesTime(op) || command.LooksUp(op) && (p.Row(op.Key).ExpiresAt != 0 || p.node.lookedUp-before > maxPeekedBytes) {
			return true
		}
	}
	return false
}

func (p *primary) askTime() {
	for _, o := range p.others {
		if p.tellsTime(o) {
			o.peer.Hurry()
		}
	}
}

// timeChecked reports that the time of day rests on an answer to a ping from after a write came.
func (p *primary) timeChecked(h *heldWrite) bool {
	answered, silent := 0, 0
	for _, o := range p.others {
		if !p.tellsTime(o) {
			continue
		}
		if p.host.Clocks.AnsweredSince(p.host.Layout.HostOf(o.Node), h.since) {
			answered++
		} else {
			silent++
		}
	}
	return answered+silent == 0 || !p.awaitsClocks() && answered > 0 && (silent == 0 || !p.meetsDoubtfulKey(h))
}

// meetsDoubtfulKey reports that a write looks at a key whose deadline only one clock has shown. After
// a short pause that clock is the right one, and the other member's answer then confirms it.
func (p *primary) meetsDoubtfulKey(h *heldWrite) bool {
	now := p.host.TimeOfDay()
	if now.Latest-now.Earliest <= usualDoubt {
		return false
	}
	before := p.node.lookedUp
	defer func() { p.node.lookedUp = before }()
	var req wire.Request
	_, _ = req.Decode(h.encoded) // It is this file's own encoding.
	return slices.ContainsFunc(req.Write.KeyByKey(), func(op shard.Op) bool {
		if !command.LooksUp(&op) {
			return false
		}
		row := p.Row(op.Key)
		return row.Due(now.Latest) && !row.Due(now.Earliest) || p.node.lookedUp-before > maxPeekedBytes
	})
}

// ReviewHeld goes on with the held writes, after an answer with the time of day or a tick.
// A shard that has had a turn goes to the end of the line, or a few at its front would take all the work of every tick.
func (n *Node) ReviewHeld() {
	var served []*primary
	waiting := slices.DeleteFunc(n.holding, func(p *primary) bool {
		before := n.lookedUp
		if p.reviewHeld(); n.lookedUp > before && len(p.held) > 0 {
			served = append(served, p)
			return true
		}
		return len(p.held) == 0
	})
	n.holding = slices.Insert(waiting, len(waiting), served...)
}

func (p *primary) reviewHeld() {
	var req wire.Request
	done := 0
	for ; done < len(p.held); done++ {
		h := &p.held[done]
		overworked := p.overworked()
		if overworked && p.host.Now.Sub(h.since) <= answerWithin {
			break
		}
		ready := !p.inDoubt() && p.timeChecked(h)
		if !ready && p.host.Now.Sub(h.since) <= answerWithin {
			p.askTime()
			break
		}
		p.node.heldBytes -= len(h.encoded)
		_, _ = req.Decode(h.encoded) // It is this file's own encoding.
		p.countScopes(&req.Write, -1)
		refusal := p.admit(&req.Write)
		if refusal == nil && overworked {
			refusal = wire.Refuse(wire.Overloaded, "too many long writes wait on shard %d's primary", p.copy.ID)
		}
		if late := h.startBy != 0 && p.host.Now.Add(p.host.Lost) > h.startBy; refusal == nil && (!ready || late) {
			refusal = p.errNoTime()
		}
		if refusal != nil {
			h.reply(Result{Refusal: refusal, Config: p.copy.Config()})
		} else {
			p.begin(&req.Write, h.reply)
		}
	}
	p.held = slices.Delete(p.held, 0, done)
}

// dropHeld refuses the held writes of a primary that is replaced.
func (p *primary) dropHeld() {
	for _, h := range p.held {
		p.node.heldBytes -= len(h.encoded)
		h.reply(Result{Refusal: p.errNoTime(), Config: p.copy.Config()})
	}
	p.held, p.heldScopes = nil, nil
}

func (p *primary) errNoTime() *wire.Refusal {
	return wire.Refuse(wire.Unavailable, "the primary of shard %d has yet to hear the time from its members", p.copy.ID)
}
