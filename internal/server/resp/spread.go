package resp

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// maxSpreadBytes bounds the values in the reply to a read over several shards.
const maxSpreadBytes = wire.MaxFrameBytes

var errSpreadTooLarge = wire.Refuse(wire.TooLarge, "the values have more than %d bytes; ask for fewer keys", maxSpreadBytes)

// startSpread answers a plain read whose keys lie in several shards.
func (c *conn) startSpread(s step) {
	c.answerSpread(s.keys, readOptions{maxAge: c.view.plainAge(), shared: !c.view.readOnly}, func(o *output, found []result) {
		s.answer(o, &result{rows: rowsOf(found)})
	})
}

// rowsOf takes results with one row each.
func rowsOf(found []result) []shard.Row {
	rows := make([]shard.Row, len(found))
	for i := range found {
		rows[i] = found[i].rows[0]
	}
	return rows
}

// answerSpread answers a read of keys in any shards. reply gets a result with one row for each key.
func (c *conn) answerSpread(keys [][]byte, options readOptions, reply func(*output, []result)) {
	if c.spreadInFlow(keys, options, reply) {
		return
	}
	if found, bad := c.readSpread(keys, options); bad != nil {
		c.fail(bad)
	} else {
		reply(&c.out, found)
	}
}

// readSpread settles the flow, reads each shard's keys at one position, and
// returns a result with one row for each key. Shards that have to wait do so
// side by side.
func (c *conn) readSpread(keys [][]byte, options readOptions) ([]result, *wire.Refusal) {
	c.settle()
	found, bad := c.readParts(keys, options)
	if c.held.lacking {
		c.shared.end()
		c.borrow(min(len(keys)*shard.MaxValueBytes, maxSpreadBytes))
		return c.readParts(keys, options)
	}
	return found, bad
}

func (c *conn) readParts(keys [][]byte, options readOptions) ([]result, *wire.Refusal) {
	if !options.shared {
		c.shared.end()
		c.stampFor(options)
	}
	arrival := c.view.arrival
	jobs, owners, bad := c.planSpread(keys, options)
	if bad != nil {
		return nil, bad
	}
	if !options.shared {
		c.readEach(jobs)
	} else if bad := c.readMoment(keys, jobs); bad != nil {
		return nil, bad
	}
	for _, j := range jobs {
		c.trackNow(j.keys(), &j.result, arrival)
	}
	return dealRows(jobs, owners)
}

func errManyKeys(keys int) *wire.Refusal {
	return wire.Refuse(wire.TooLarge, "a batch has %d keys; the limit is %d", keys, shard.MaxBatchKeys)
}

// planSpread is splitByShard, or returns why the read is bad.
func (c *conn) planSpread(keys [][]byte, options readOptions) (jobs, owners []*job, _ *wire.Refusal) {
	if len(keys) > shard.MaxBatchKeys && !options.manyKeys {
		return nil, nil, errManyKeys(len(keys))
	}
	if jobs, owners = c.splitByShard(keys, options); len(jobs) > 1 && options.after != 0 {
		return nil, nil, invalid("AFTER is a position in one shard, and the keys are in several; use CS.RESUME")
	}
	for _, j := range jobs {
		if bad := j.request.Check(c.server.opts.Shards); bad != nil {
			return nil, nil, bad
		}
	}
	return jobs, owners, nil
}

// dealRows takes what planSpread returned, once the reads have run, and gives each key its row.
func dealRows(jobs, owners []*job) ([]result, *wire.Refusal) {
	if i := slices.IndexFunc(jobs, isRefused); i >= 0 {
		return nil, jobs[i].result.refusal
	}
	found := make([]result, len(owners))
	for i, j := range owners {
		found[i] = j.result
		found[i].rows, j.result.rows = j.result.rows[:1], j.result.rows[1:]
	}
	return found, nil
}

// readEach runs the parts of a read, each at a position of its own.
func (c *conn) readEach(parts []*job) {
	var total scale
	var waiting []*job
	for _, j := range parts {
		c.request = *j.request
		if c.tryRead() {
			j.keep(&c.result)
		} else {
			waiting = append(waiting, j)
		}
		if total.weigh(&j.result); isRefused(j) {
			return
		}
	}
	if len(waiting) > 0 {
		c.runLanes(waiting, total.run)
	}
}

// scale adds up the values of a read's parts, and refuses those past maxSpreadBytes.
type scale struct{ bytes atomic.Int64 }

func (s *scale) weigh(r *result) {
	for _, row := range r.rows {
		if s.bytes.Add(int64(len(row.Value))) > maxSpreadBytes {
			*r = result{refusal: errSpreadTooLarge}
		}
	}
}

// run runs a lane that has one part.
func (s *scale) run(l *lane) {
	l.run()
	s.weigh(&l.jobs[0].result)
}

// splitByShard returns a read for each shard, and the read that owns each key.
func (c *conn) splitByShard(keys [][]byte, options readOptions) (jobs, owners []*job) {
	byShard := map[shard.ID]*job{}
	owners = make([]*job, len(keys))
	for i, key := range keys {
		id := shard.Of(key, c.server.opts.Shards)
		j := byShard[id]
		if j == nil {
			request := &wire.Request{Verb: wire.Get, Shard: id, After: options.after, MaxAge: options.maxAge}
			j = &job{kind: ownRequest, shard: id, request: request, onlyLocal: options.local}
			byShard[id], jobs = j, append(jobs, j)
		}
		j.request.Keys, owners[i] = append(j.request.Keys, key), j
	}
	return jobs, owners
}

// keep copies a result out of the connection's scratch space.
func (j *job) keep(r *result) {
	j.result = *r
	j.result.rows = make([]shard.Row, len(r.rows))
	for i, row := range r.rows {
		j.result.rows[i] = shard.Row{Value: append([]byte(nil), row.Value...), Version: row.Version, ExpiresAt: row.ExpiresAt, Type: row.Type}
	}
}

// spreadInFlow starts a read of keys in any shards, unless it must take a turn of its own, and reports whether it did.
func (c *conn) spreadInFlow(keys [][]byte, options readOptions, reply func(*output, []result)) bool {
	if c.order == acrossShards || options.shared {
		return false
	}
	jobs, owners, bad := c.planSpread(keys, options)
	if bad != nil {
		c.fail(bad)
		return true
	}
	c.push(&ticket{jobs: jobs, reply: func(o *output) {
		if found, bad := dealRows(jobs, owners); bad != nil {
			o.refusal(bad)
		} else {
			reply(o, found)
		}
	}})
	return true
}

// startSpreadDelete deletes keys of several shards, with one write for each shard.
func (c *conn) startSpreadDelete(ops []shard.Op) {
	jobs, bad := c.splitDeletes(ops)
	if bad != nil {
		c.fail(bad)
		return
	}
	if c.order == acrossShards {
		c.settle()
		c.shared.end()
		defer c.settle()
	}
	c.push(&ticket{jobs: jobs, reply: func(o *output) {
		var sum deletionSum
		sum.add(jobs)
		sum.reply(o)
	}})
}

// splitDeletes returns a write for each shard.
func (c *conn) splitDeletes(ops []shard.Op) (jobs []*job, _ *wire.Refusal) {
	if len(ops) > shard.MaxBatchKeys {
		return nil, errManyKeys(len(ops))
	}
	shards, byShard := c.server.opts.Shards, map[shard.ID]*job{}
	for _, op := range ops {
		id := op.Shard(shards)
		if byShard[id] == nil {
			byShard[id] = &job{kind: plainWrite, shard: id}
			jobs = append(jobs, byShard[id])
		}
		byShard[id].step.ops = append(byShard[id].step.ops, op)
	}
	for _, j := range jobs {
		if bad := j.step.check(j.shard, shards); bad != nil {
			return nil, bad
		}
	}
	return jobs, nil
}

// onlyDeletes reports that the step is that of DEL or UNLINK.
func (s *step) onlyDeletes() bool {
	return len(s.keys) == 0 && !slices.ContainsFunc(s.ops, func(op shard.Op) bool { return op.Kind != shard.OpDelete })
}

// deletionSum is what has come of the writes of one DEL.
type deletionSum struct {
	deleted int64
	refusal *wire.Refusal // The first.
	wrote   bool          // Some write may have taken effect.
}

func (s *deletionSum) add(jobs []*job) {
	for _, j := range jobs {
		r := &j.result
		for _, n := range r.numbers {
			s.deleted += n
		}
		s.refusal = cmp.Or(s.refusal, r.refusal)
		s.wrote = s.wrote || r.refusal == nil || r.refusal.Code == wire.Unknown
	}
}

// reply gives an error that promises that nothing was written only if that holds in every shard.
func (s *deletionSum) reply(o *output) {
	switch {
	case s.refusal == nil:
		o.Integer(s.deleted)
	case s.wrote:
		o.refusal(wire.Refuse(wire.Unknown, "only some of the keys may have been deleted: %s", s.refusal.Reason))
	default:
		o.refusal(s.refusal)
	}
}
