package node

import (
	"math/rand/v2"
	"sync"

	commands "github.com/cascade-kv/cascade/internal/protocol/collection"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// querier is the memory for answering a request's queries.
type querier struct {
	runner  commands.Runner
	view    state.View
	replies [][]byte
}

var queriers = sync.Pool{New: func() any {
	q := new(querier)
	q.runner.Seed(rand.Uint64(), rand.Uint64())
	return q
}}

var errQueryTooLarge = wire.Refuse(wire.TooLarge, "the read would return more than %d bytes, or visit more than %d members; ask for a range, or scan",
	shard.MaxBatchBytes, shard.MaxReadVisits)

// query is state.Get for a request with queries. It puts the refusal of one that is too large in out.
func (r *reads) query(req *wire.Request, out *wire.Response, arena *state.Arena) ([]shard.Row, shard.Position, error) {
	q := queriers.Get().(*querier)
	defer queriers.Put(q)
	rows, position, err := r.node.state.Read(req.Shard, req.Keys, out.Rows[:0], arena, &q.view, func() { q.run(req) })
	if hideHeads(rows); err == nil && q.runner.Exceeded() {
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

func (q *querier) run(req *wire.Request) {
	q.replies, q.runner.Visits = q.replies[:0], shard.MaxReadVisits
	size := 0
	for i, query := range req.Queries {
		var reply []byte
		if len(query) > 0 {
			reply = q.answer(req.Keys[i], query)
			if size += len(reply); size > maxQueryBytes || q.runner.Exceeded() {
				q.runner.Visits = -1
				return
			}
		}
		q.replies = append(q.replies, reply)
	}
}

// answer returns a reply in the view's arena. That of a large collection is worth caching, unless its head gave all of it.
func (q *querier) answer(key []byte, query shard.Command) []byte {
	head, visits := q.view.Row(key), q.runner.Visits
	cacheable := head.Type.IsLarge() && query.HasOneKey()
	if cacheable {
		if reply := q.view.Recall(&head, query); reply != nil {
			return reply
		}
	}
	reply, _ := q.runner.Query(&q.view, key, query)
	if cacheable && q.runner.Visits < visits && !q.runner.Drew && !q.runner.Exceeded() {
		q.view.Remember(&head, query, reply)
	}
	return q.view.Keep(reply)
}

// maxQueryBytes leaves one reply of the largest size room for its framing.
const maxQueryBytes = 2 * shard.MaxBatchBytes

// hideHeads keeps the stored form of a collection from ever being taken for a string.
func hideHeads(rows []shard.Row) {
	for i := range rows {
		if rows[i].Type != shard.TypeString {
			rows[i].Value = nil
		}
	}
}
