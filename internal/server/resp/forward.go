package resp

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A transaction or script in a numbered database may publish to any channel, since its library knows nothing of shards.
// A message for another shard is published after the commit, and before the reply. See journal/messages-from-a-database.md.

// forwardedShards are written side by side.
const forwardedShards = 16

// setMessagesAside takes the messages of other shards out of the transaction's own write.
func (t *transaction) setMessagesAside(shards int) {
	for i := range t.steps {
		s := &t.steps[i]
		if !s.forwardable {
			continue
		}
		id, _ := s.home(shards)
		if !t.placed {
			t.shard, t.placed = id, true
		}
		if id != t.shard {
			// A check that always holds takes its place, so that the transaction is still run as a write.
			s.forwarded, s.ops = &s.ops[0], []shard.Op{{Kind: shard.OpCheck, Key: shard.KeyIn(t.shard, shards)}}
			t.forwards++
		}
	}
}

// mayForward reports that the job may come to publish in other shards than its own.
func (j *job) mayForward() bool {
	if j.transaction != nil && j.transaction.forwards > 0 {
		return true
	}
	for i := range j.step.ops {
		if op := &j.step.ops[i]; op.Kind == shard.OpCommand && op.Number&shard.ForwardsMessages != 0 {
			return true
		}
	}
	return false
}

// takesValues reports that the job's reply may be the only copy of what it removes, as that of LPOP or GETDEL is.
func (j *job) takesValues() bool {
	return slices.ContainsFunc(j.step.ops, func(op shard.Op) bool {
		c := command.Of(&op)
		return op.Kind == shard.OpRead || c != nil && c.Has(command.Pops)
	})
}

// awaitMessages keeps the order within each shard. A job that may publish to any does not run beside the jobs of another.
func (c *conn) awaitMessages(j *job) {
	if m := c.flow.mix.with(j); m.spread && m.forwards {
		c.settle()
	}
}

// outgoing is a message to forward.
type outgoing struct {
	op shard.Op
	of *job
	// result, unless it is nil, is that of its PUBLISH. It gets the message's position.
	result *result
}

// takeMessages adds what a job that has run must forward, in the order of its commands.
func (j *job) takeMessages(all []outgoing) []outgoing {
	cut := func(r *result) {
		for i, reply := range r.replies {
			var messages []shard.Message
			messages, r.replies[i] = command.CutMessages(reply)
			for _, m := range messages {
				all = append(all, outgoing{op: m.Op(), of: j})
			}
		}
	}
	t := j.transaction
	if j.result.refusal != nil || t != nil && t.broken {
		return all
	}
	cut(&j.result)
	for i := 0; t != nil && i < len(t.steps); i++ {
		cut(&t.results[i])
		if op := t.steps[i].forwarded; op != nil {
			all = append(all, outgoing{op: *op, of: j, result: &t.results[i]})
		}
	}
	return all
}

// forwardMessages follows the request that some jobs shared.
func (l *lane) forwardMessages(jobs []*job) {
	var all []outgoing
	for _, j := range jobs {
		all = j.takeMessages(all)
	}
	if len(all) == 0 {
		return
	}
	byShard := map[shard.ID][]outgoing{}
	for _, m := range all {
		id := m.op.Shard(l.shards)
		byShard[id] = append(byShard[id], m)
	}
	ctx, cancel := context.WithTimeout(l.ctx, max(time.Until(l.deadline), lateWriteTime))
	defer cancel()
	var shards errgroup.Group
	shards.SetLimit(forwardedShards)
	for id, messages := range byShard {
		shards.Go(func() error { return l.publish(ctx, id, messages) })
	}
	if err := shards.Wait(); err != nil {
		doubt := wire.Refuse(wire.Unknown, "the writes were made, but their messages may not have been published: %v", err)
		// The writes behind it in the entry share the outcome, as in any outage, so that none succeeds behind a failure.
		(&result{refusal: doubt}).deal(jobs[slices.Index(jobs, all[0].of):])
	}
}

// publish logs the messages of one shard in order.
func (l *lane) publish(ctx context.Context, id shard.ID, messages []outgoing) error {
	for len(messages) > 0 {
		w, bytes := shard.Write{Modest: l.modest}, 0
		for _, m := range messages[:min(len(messages), shard.MaxBatchKeys)] {
			if bytes > maxMergedBytes {
				break
			}
			w.Ops, bytes = append(w.Ops, m.op), bytes+len(m.op.Key)+len(m.op.Value)
		}
		l.ids.Open(id, &w)
		r := l.change(ctx, id, []shard.Write{w}, true, nil)[0]
		l.ids.Close(id, w.ID)
		if r.refusal != nil {
			return r.refusal
		}
		for _, m := range messages[:len(w.Ops)] {
			if m.result != nil {
				m.result.position = r.position
			}
		}
		messages = messages[len(w.Ops):]
	}
	return nil
}
