package route

import (
	"bytes"
	"math"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func probeOf(id shard.ID, shards int) *wire.Request {
	never := shard.Op{Kind: shard.OpCheck, Key: shard.KeyIn(id, shards), If: shard.IfVersion, Version: math.MaxInt64}
	return &wire.Request{Verb: wire.Change, Shard: id, Write: shard.Write{Ops: []shard.Op{never}}}
}

// isProbing reports that probeOf has made a write.
func isProbing(req *wire.Request, shards int) bool {
	ops := req.Write.Ops
	checksVersion := len(ops) == 1 && ops[0].Kind == shard.OpCheck && ops[0].If == shard.IfVersion
	return checksVersion && ops[0].Version == math.MaxInt64 && bytes.Equal(ops[0].Key, shard.KeyIn(req.Shard, shards))
}

// probe sends a write by way of p, whose condition cannot hold. It changes nothing, and its
// answer shows that p reaches a primary that leads its sync set (W1).
func (r *Router) probe(id shard.ID, p *peer, now shard.Instant, then func(*Result)) {
	req := probeOf(id, len(r.gates))
	if r.restoring {
		req.Write.Ops[0].Key = shard.RestoreLock(id, len(r.gates)) // A locked shard refuses any other write.
	}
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
