package resp

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/server/tracking"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file tells package tracking what a connection reads and writes. trackingcommands.go has CLIENT TRACKING, and
// invalidations.go sends what comes of it. A connection without a tracker does none of this.

// trackingShare is the part of the memory for tracked keys.
const trackingShare = 16

func newTrackingTable(b *backend, memory int64) *tracking.Table {
	ask := func(ctx context.Context, req *wire.Request) *wire.Response {
		return b.askCopies(ctx, req, &view{arrival: clock.Now()}, false)
	}
	return tracking.NewTable(tracking.Options{Shards: b.shards, Ask: ask, Observe: b.session.Observe, Memory: int(memory / trackingShare)})
}

// tracker is the state of a connection that has turned tracking on.
type tracker struct {
	*tracking.Client
	trackingOptions
	source *source

	opted  bool // CLIENT CACHING has been sent for the next command or transaction.
	tracks bool // The reads of the present command are tracked.
}

// beginCommand comes before each command is dispatched or refused. cmd is nil if it is unknown, or could not be parsed.
func (t *tracker) beginCommand(cmd *handler, queuing bool) {
	if cmd == nil {
		t.opted = t.opted && queuing
		return
	}
	chosen := (t.mode == optIn) == t.opted && cmd.name != "watch"
	t.tracks = chosen || cmd.name == "exec" // Each step of a transaction has its own choice.
	inTransaction := cmd.name == "multi" || queuing && cmd.name != "exec" && cmd.name != "discard"
	t.opted = t.opted && (inTransaction || cmd.name == "client")
}

// letsHold reports that the connection's next read is not tracked, so that a turn may answer it.
func (t *tracker) letsHold() bool { return t == nil || t.mode == optIn && !t.opted }

// track notes a read whose reply comes next. No invalidation is sent until that has been written.
func (c *conn) track(id shard.ID, keys [][]byte, position shard.Position, arrival shard.Instant) {
	c.midReply = true
	for _, key := range keys {
		c.tracker.Read(id, key, position, arrival)
	}
}

// trackNow is track for the present command.
func (c *conn) trackNow(keys [][]byte, r *result, arrival shard.Instant) {
	if c.tracker != nil && c.tracker.tracks && r.refusal == nil {
		c.track(r.shard, keys, r.position, arrival)
	}
}

// beginTracked follows a command that joins the flow.
func (c *conn) beginTracked(p *ticket) {
	t := c.tracker
	p.tracked = t.tracks
	for _, j := range p.jobs {
		if !j.changes() {
			continue
		}
		if t.noLoop && j.kind == plainWrite { // Its position must be no other client's.
			j.kind = ownEntry
			if j.transaction != nil {
				j.kind = atomicSteps
			}
		}
		t.Begin(t.writeOf(j))
	}
}

func (t *tracker) writeOf(j *job) tracking.Write {
	w := tracking.Write{Shard: j.shard, Quiet: t.noLoop}
	for _, op := range j.step.keyByKey() {
		switch {
		case op.Kind == shard.OpDeleteTag, command.Of(&op).ReachesFurther():
			w.Wide = true
		case op.Kind != shard.OpPublish && op.Kind != shard.OpRead:
			w.Keys = append(w.Keys, op.Key)
		}
	}
	return w
}

// endTracked comes before the reply of a command of the flow. It sends the invalidations that must precede that, and tracks the command's reads.
func (c *conn) endTracked(p *ticket) {
	t := c.tracker
	for _, j := range p.jobs {
		if !j.changes() {
			continue
		}
		r, position := j.outcome(), shard.Position(0)
		if j.result.refusal == nil && !r.unlogged {
			position = r.position
		}
		t.End(t.writeOf(j), position)
		c.sendInvalidations()
	}
	for _, j := range p.jobs {
		if p.tracked && j.result.refusal == nil {
			c.trackJob(j, p.arrival)
		}
	}
}

// outcome returns a result that has the position of a job which has run.
func (j *job) outcome() *result {
	if t := j.transaction; t != nil && j.result.position == 0 {
		if i := slices.IndexFunc(t.results, func(r result) bool { return r.position != 0 }); i >= 0 {
			return &t.results[i]
		}
	}
	return &j.result
}

func (c *conn) trackJob(j *job, arrival shard.Instant) {
	position := j.outcome().position
	if j.changes() && position != 0 { // Its entry may go on to change what it has read.
		position--
	}
	switch t := j.transaction; {
	case t == nil && j.changes():
		c.track(j.shard, j.step.scriptKeys(), position, arrival)
	case t == nil:
		c.track(j.shard, j.keys(), position, arrival)
	case !t.broken:
		for i := range t.steps {
			switch s := &t.steps[i]; {
			case s.untracked:
			case len(s.ops) == 0:
				c.track(j.shard, s.keys, position, arrival)
			default:
				c.track(j.shard, s.scriptKeys(), position, arrival)
			}
		}
	}
}

// scriptKeys returns the keys that a script has declared, if the step writes by one. It may have read them too.
func (s *step) scriptKeys() (keys [][]byte) {
	if s.anywhere || !command.Of(&s.ops[0]).RunsScript() {
		return nil
	}
	for _, op := range s.keyByKey() {
		keys = append(keys, op.Key)
	}
	return keys
}
