package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/server/script"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

func (n *node) newInterpreter() *script.Interpreter {
	return script.New(memoryOf(n.Options).script(), memoryOf(n.Options).programs())
}

// querier is the memory for answering a request's queries.
type querier struct {
	runner  command.Runner
	view    state.View
	scripts *script.Interpreter
	replies [][]byte
	// expiring has the listed keys that the read must check (R5): those that seem due, and the next one.
	expiring []shard.Row
}

var queriers = sync.Pool{New: func() any {
	q := new(querier)
	q.runner.Seed(rand.Uint64(), rand.Uint64())
	return q
}}

var errQueryTooLarge = wire.Refuse(wire.TooLarge, "the read would return more than %d bytes, or do more work than a visit of %d members; ask for a range, or scan. A script has the time and memory of a write",
	shard.MaxBatchBytes, shard.MaxReadVisits)

var errQueryAbandoned = wire.Refuse(wire.Unavailable, "the read was given up before it had finished")

// sparingBudget is for a query's first try, which has no place in bulk, and so runs on any number of connections at once.
var sparingBudget = command.Budget{Visits: 4096, Bytes: state.SparingBytes}

// sparingScriptVisits keeps that try to about a millisecond for a script too, whose visits take the longest.
// Whatever follows on its connection waits for it, and all the clients of a gateway share one.
const sparingScriptVisits = 512

func isScript(query shard.Command) bool { return len(query) > 0 && command.IsScript(query) }

// query is state.Get for a request with queries. It puts the refusal of one that is too large, or whose ctx ends, in out.
func (r *reads) query(ctx context.Context, req *wire.Request, out *wire.Response, arena *state.Arena) ([]shard.Row, shard.Position, error) {
	q := queriers.Get().(*querier)
	defer queriers.Put(q)
	q.runner.Clock, q.runner.OnBug = &r.node.engine.time, r.onBug
	q.scripts = r.node.scripts
	q.runner.Scripting = command.Scripting{Interpreter: q.scripts, Guard: q, Shards: len(r.copyViews)}
	budget := sparingBudget
	if !arena.Sparing {
		budget = command.ReadBudget()
		budget.Abandoned = abandonment(ctx)
	} else if slices.ContainsFunc(req.Queries, isScript) {
		budget.Visits = sparingScriptVisits
	}
	rows, position, err := r.node.state.Read(req.Shard, req.Keys, out.Rows[:0], arena, &q.view, func() { q.run(req, budget) })
	timed := hideHeads(rows, req.Keys)
	asked := min(len(rows), len(req.Keys))
	rows, out.Reached, q.expiring = rows[:asked], slices.Concat(rows[asked:], timed, q.expiring), nil
	var noTime *wire.Refusal
	if q.runner.ToldTime {
		noTime, q.runner.ToldTime = r.node.engine.time.errUnknown(r.node.ID), false
	}
	switch {
	case err == nil && noTime != nil:
		rows, err, out.Refusal = rows[:0], noTime, *noTime
	case errors.Is(err, state.ErrUnsteady):
		out.Refusal = *wire.Refuse(wire.Overloaded, "%v; declare a script's keys, or use SCAN", err)
	case errors.Is(err, state.ErrTooManyKeys):
		out.Refusal = *wire.Refuse(wire.TooLarge, "%v; use SCAN", err)
	case err != nil || !q.runner.Stopped():
	case arena.Sparing:
		arena.Outgrow()
		rows, err = rows[:0], state.ErrOutgrown
	case q.runner.Abandoned():
		rows, err, out.Refusal = rows[:0], errQueryAbandoned, *errQueryAbandoned
	default:
		rows, err, out.Refusal = rows[:0], errQueryTooLarge, *errQueryTooLarge
	}
	for i, reply := range q.replies {
		if err == nil && reply != nil {
			rows[i].Value = reply
		}
	}
	clear(q.replies)
	return rows, position, err
}

// looksPerWord of a query's budget, which take about 50 ms, lie between two words to its audience.
const looksPerWord = 16

// abandonment returns a query's Budget.Abandoned. Words go by work and not by time, so a slow copy falls silent.
func abandonment(ctx context.Context) func() bool {
	looks := 0
	return func() bool {
		looks++
		return ctx.Err() != nil || looks%looksPerWord == 1 && route.AudienceOf(ctx).Left()
	}
}

func (q *querier) run(req *wire.Request, budget command.Budget) {
	q.runner.Begin(budget)
	q.replies, q.expiring = q.replies[:0], nil
	size := 0
	for i, query := range req.Queries {
		var reply []byte
		if len(query) > 0 {
			reply = q.answer(req.Keys[i], query)
			if size += len(reply); size > maxQueryBytes || q.runner.Stopped() {
				q.runner.Stop()
				return
			}
		}
		q.replies = append(q.replies, reply)
	}
}

// Row implements command.Source.
func (q *querier) Row(key []byte) shard.Row { return q.view.Row(key) }

// Element implements command.Source.
func (q *querier) Element(key, name []byte) ([]byte, bool) { return q.view.Element(key, name) }

// Walk implements command.Source. A walk that fails stops the request, or a script would get a reply with fewer members than it announces.
func (q *querier) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	q.view.Walk(key, w, visit)
	if q.view.Failed() {
		q.runner.Stop()
	}
}

// Reach implements command.Guard.
func (q *querier) Reach(key []byte) {
	if !q.view.Reach(key, q.scripts.ScriptBytes()) {
		q.runner.Stop()
	}
}

// ReachAll implements command.Guard. Only a write asks it.
func (*querier) ReachAll(shard.Database) {}

// ListKeys implements command.Guard.
func (q *querier) ListKeys(database shard.Database, visit func(name []byte, certain bool) bool) {
	now, next := q.runner.Clock.Now(), shard.Row{}
	listed := q.view.Keys(database, func(name []byte, expiresAt shard.WallTime) bool {
		row := shard.Row{ExpiresAt: expiresAt}
		if row.Due(now) && len(q.expiring) < shard.MaxBatchKeys {
			row.Key, _ = database.Store(name)
			q.expiring = append(q.expiring, row)
		} else if expiresAt != 0 && (next.ExpiresAt == 0 || expiresAt < next.ExpiresAt) {
			next = shard.Row{Key: name, ExpiresAt: expiresAt}
		}
		return visit(name, true)
	})
	next.Key, _ = database.Store(next.Key)
	q.expiring = append(q.expiring, next)
	if !listed {
		q.runner.Stop()
	}
}

// UseTime implements command.Guard. A read checks the time of its rows afterwards (R5).
func (*querier) UseTime(bool) {}

// answer returns a reply in the view's arena. It caches one that rests on one version of one collection, since copying that is far quicker than wording it.
func (q *querier) answer(key []byte, query shard.Command) []byte {
	head := q.view.Row(key)
	cacheable := head.Type != shard.TypeString && query.HasOneKey()
	if cacheable {
		if reply := q.view.Recall(&head, query); reply != nil {
			return reply
		}
	}
	reply, _ := q.runner.Query(q, key, query)
	if q.runner.Stopped() {
		return nil
	}
	if cacheable && !q.runner.Varies {
		q.view.Remember(&head, query, reply)
	}
	return q.view.Keep(reply)
}

// maxQueryBytes leaves one reply of the largest size room for its framing.
const maxQueryBytes = 2 * shard.MaxBatchBytes

// hideHeads keeps the stored form of a collection from ever being taken for a string, and shows each key's own deadline.
// It returns the hashes in which a field is due sooner, for the read to check (R5). The first rows may be those of some keys.
func hideHeads(rows []shard.Row, keys [][]byte) (timed []shard.Row) {
	for i := range rows {
		row := &rows[i]
		if row.Type == shard.TypeString {
			continue
		}
		if own := command.KeyDeadline(*row); own != row.ExpiresAt {
			timed = append(timed, shard.Row{Key: row.Key, ExpiresAt: row.ExpiresAt})
			if i < len(keys) {
				timed[len(timed)-1].Key = keys[i]
			}
			row.ExpiresAt = own
		}
		row.Value = nil
	}
	return timed
}
