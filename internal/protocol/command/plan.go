package command

import (
	"bytes"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Plan is a command in terms of rows and ops, which every release knows. So a server can read those rows and
// write those ops in place of the command, and word the reply itself. That is over twice as fast for a primary.
// Only the commonest commands on strings and keys have one. See journal/one-engine.md.
type Plan struct {
	Reads      [][]byte // Keys, before the ops.
	SkipValues bool     // The reply needs none of theirs.
	// Ops are written atomically. One whose condition fails is left out.
	Ops   []shard.Op
	Reply func(*Writer, Found)
	// Timed says that the reply needs Found.Now if the first row has an expiry.
	Timed bool

	equals []byte // If set, the ops are only for a first key with this value. No op has such a condition.
}

// Found is what came of a Plan.
type Found struct {
	Rows    []shard.Row // One for each read.
	Results []int64     // One for each op.
	Now     shard.WallTime
}

// planner is the body of a command that has a Plan, which may refer to the call's words.
type planner func(Call) (Plan, *wire.Refusal)

// HasPlan reports whether the command's calls do.
func (c *Command) HasPlan() bool {
	_, has := c.body.(planner)
	return has
}

// HasPlan reports that a server may send the call's.
func (c Call) HasPlan() bool {
	return c.Command.HasPlan() && (c.Name != "set" || !slices.ContainsFunc(c.Arguments[1:], isIfEqual))
}

// Plan checks the words of a command that HasPlan.
func (c Call) Plan() (Plan, *wire.Refusal) { return c.body.(planner)(c) }

func (p planner) run(r *Runner) *wire.Refusal {
	plan, bad := p(Call{r.command, r.keys, r.args})
	if bad != nil {
		return bad
	}
	return r.carryOut(plan)
}

// carryOut runs a plan in the engine. Only a lone op can fail, so a refusal has had no effect.
func (r *Runner) carryOut(plan Plan) *wire.Refusal {
	if i := slices.IndexFunc(plan.Ops, func(op shard.Op) bool { return len(op.Value) > shard.MaxValueBytes }); i >= 0 {
		return errValueSize(len(plan.Ops[i].Value))
	}
	found := Found{Rows: make([]shard.Row, len(plan.Reads)), Results: make([]int64, len(plan.Ops))}
	if plan.equals != nil {
		row, bad := r.openString()
		if bad != nil {
			return bad
		} else if !row.Exists() || !bytes.Equal(row.Value, plan.equals) {
			plan.Ops = nil
		}
	}
	if plan.Timed {
		found.Now = r.Clock.Now()
	}
	for i, key := range plan.Reads {
		found.Rows[i] = r.source.Row(key)
		found.Rows[i].ExpiresAt = KeyDeadline(found.Rows[i])
		if !r.visit() || !plan.SkipValues && !r.hold(item{value: found.Rows[i].Value}) {
			return nil
		}
	}
	for i := range plan.Ops {
		if !r.visit() {
			return nil
		}
		var failure shard.Failure
		if found.Results[i], failure = r.store.run(&plan.Ops[i]); failure != shard.NoFailure {
			return wire.Explain(shard.Outcome{Failure: failure})
		}
	}
	plan.Reply(&r.out.Writer, found)
	return nil
}

// reading plans a command that shows the values of its keys.
func reading(reply func(*Writer, Found)) planner {
	return func(c Call) (Plan, *wire.Refusal) { return Plan{Reads: c.Keys, Reply: reply}, nil }
}

// looking is reading for a command that shows no value.
func looking(reply func(*Writer, Found)) planner {
	return func(c Call) (Plan, *wire.Refusal) { return Plan{Reads: c.Keys, SkipValues: true, Reply: reply}, nil }
}

func replyOK(o *Writer, _ Found) { o.OK() }

// ReplySum answers with the sum of the ops' results.
func ReplySum(o *Writer, f Found) {
	var sum int64
	for _, n := range f.Results {
		sum += n
	}
	o.Integer(sum)
}
