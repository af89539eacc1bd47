package route

import (
	"math"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// probe sends a write by way of p, whose condition cannot hold. It changes nothing, and its
// answer shows that p reaches a primary that leads its sync set (W1).
func (r *Router) probe(id shard.ID, p *peer, now shard.Instant, then func(*Result)) {
	never := shard.Op{Kind: shard.OpCheck, Key: shard.KeyIn(id, len(r.gates)), If: shard.IfVersion, Version: math.MaxInt64}
	if r.restoring {
		never.Key = shard.RestoreLock(id, len(r.gates)) // A locked shard refuses any other write.
	}
	req := &wire.Request{Verb: wire.Change, Shard: id, Write: shard.Write{Ops: []shard.Op{never}}}
	r.askWithin(req, p, maxSilence, now, func(result *Result) {
		if result.Err != nil && result.Err.Code == wire.Unavailable && result.Err.Cause == nil && !p.held(now, r.now()) {
			r.doubtClock(p, r.now())
		}
		if result.Err != nil && result.Err.Code == wire.Overloaded && result.Err.Cause == nil {
			result = new(Result) // Any other way would give the same answer.
		}
		r.noteProbe(id, p, result.Err)
		then(result)
	})
}

// noteProbe keeps why p would not take the shard's writes. The primary knows that best.
func (r *Router) noteProbe(id shard.ID, p *peer, failure *Error) {
	d, primary := &r.gates[id].debt, r.syncSets[id].Primary().Node
	if failure == nil || failure.Cause != nil || failure.Code != wire.Unavailable || d.search == nil {
		return
	}
	if d.refusal == nil || d.refusal.Node != primary || p.ID == primary {
		d.refusal = new(*failure)
	}
}

// lastSetback returns what c should report if it is given up, or nil. A write stays on a dead way
// until another works, so only the probes may have heard why none does.
func (r *Router) lastSetback(c *call) *Error {
	if heard := r.gates[c.shard].debt.refusal; heard != nil && c.verb == wire.Change && c.gate != nil && (c.last == nil || c.last.Cause != nil) {
		return new(*heard)
	}
	return c.last
}
