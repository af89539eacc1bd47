package resp

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/server/slots"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A cluster client that leaves a node may close only its sending half, as ioredis does. It then takes
// the replies that still come, and sends every other command again elsewhere. That spares its caller an
// error, but is right only for a command that has written nothing. So any other must get its reply.

// resends reports that a cluster client has left, and that a failed command may be left for it to send again.
func (c *conn) resends() bool {
	p := &c.presence
	p.mu.Lock()
	defer p.mu.Unlock()
	return c.view.owners != nil && (p.timedOut || p.left) && !p.refused
}

// mayListen reports that the lane's is a cluster client that has hung up.
func (l *lane) mayListen() bool { return l.view.owners != nil && !l.waits() }

// unrepeatable reports that a job's command must not be sent again, once its pass is over. It may
// have written with no ID of the caller's, or it would lose its watches.
func (j *job) unrepeatable() bool {
	if j.spent || j.kind == atomicSteps && len(j.transaction.watches) > 0 {
		return true
	}
	return j.changes() && j.id == shard.RequestID{} && (j.result.refusal == nil || j.result.refusal.Code == wire.Unknown)
}

// owed returns how many of the first jobs must be answered, so that no unrepeatable one is left.
func owed(jobs []*job) int {
	for i, j := range slices.Backward(jobs) {
		if j.unrepeatable() {
			return i + 1
		}
	}
	return 0
}

// failedForGood reports that the caller must be given a job's error.
func (j *job) failedForGood() bool { return j.result.unsettled() && j.unrepeatable() }

// handBack sends a job's command elsewhere, or else refuses it.
func (c *conn) handBack(j *job) {
	p, slot := &c.presence, slots.SlotOf(shard.KeyIn(j.shard, c.server.opts.Shards))
	if heir, exists := c.view.owners.Heir(slot); exists && !j.unrepeatable() {
		if p.handedBack == nil {
			p.handedBack = map[shard.ID]bool{}
		}
		p.handedBack[j.shard] = true
		c.moved(slot, heir)
		return
	}
	if p.refused = true; !j.changes() {
		j.result.refusal = errHungUp
	}
	j.step.answer(&c.out, &j.result)
}

// fallSilent ends the connection, and leaves its remaining commands for the client to send again. The
// present one may still write a reply, which the client would take for that of an earlier command.
func (c *conn) fallSilent() {
	c.flush()
	c.done, c.silent = true, true
}

// settleForLeaver takes what came of a write with one of the node's ids. If that is unknown and a cluster
// client has left, it tries to find out, but briefly, since the client does not listen for long.
func (l *lane) settleForLeaver(ctx context.Context, w shard.Write, r result) result {
	if r.refusal == nil || r.refusal.Code != wire.Unknown || !l.mayListen() {
		return r
	}
	ctx, cancel := context.WithTimeout(ctx, lateWriteTime)
	defer cancel()
	r, barred := l.settleWrite(ctx, w, r)
	if barred {
		return result{refusal: errHungUp}
	}
	return r
}

// settleWrite finds out what became of a write without letting it start anew, or else returns doubt.
// If the write was not logged, a failure takes its id and so bars it (W2).
func (l *lane) settleWrite(ctx context.Context, w shard.Write, doubt result) (_ result, barred bool) {
	repeat := func(ops []shard.Op) result {
		return l.change(ctx, l.shard, []shard.Write{{ID: w.ID, Repeat: true, Ops: ops}}, true, nil)[0]
	}
	switch r := repeat([]shard.Op{l.impossible()}); {
	case r.failure == shard.ConditionFailed:
		return r, true
	case r.failure == shard.RequestReused || r.position != 0: // It was logged, so this only fetches its outcome.
		if r = repeat(w.Ops); r.position != 0 {
			return r, false
		}
	}
	return doubt, false
}
