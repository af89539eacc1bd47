package resp

import (
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file writes and finds the marks of lostwatch.go.

var (
	errLostWatch = wire.Refuse(wire.Conflict, "nothing was written, because ioredis may have lost this transaction's WATCH when it reconnected; start it again")
	errResent    = wire.Refuse(wire.Unknown, "ioredis may have sent this transaction again without its WATCH; this copy wrote nothing, and the first may have committed")
)

// openWatches has the socket of each watch that is open on this server.
type openWatches struct{ sockets sync.Map }

func (o *openWatches) begin(socket net.Conn) shard.WatchID {
	id := 1 + rand.N(shard.MaxWatchID)
	o.sockets.Store(id, socket)
	return id
}

func (o *openWatches) end(id shard.WatchID) { o.sockets.Delete(id) }

// holds reports that a watch still has its connection.
func (o *openWatches) holds(id shard.WatchID) bool {
	socket, open := o.sockets.Load(id)
	return open && !link.CallerOf(socket.(net.Conn)).Gone
}

// writeMarks commits marks in order. Those of a server that may not write are not needed.
func (b *backend) writeMarks(ctx context.Context, id shard.ID, marks []shard.Mark) *wire.Refusal {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	nothing := []shard.Op{{Kind: shard.OpCheck, Key: shard.KeyIn(id, b.shards)}}
	for some := range slices.Chunk(marks, shard.MaxBatchKeys) {
		writes := make([]shard.Write, len(some))
		for i, m := range some {
			writes[i] = shard.Write{ID: m.ID(), Ops: nothing}
		}
		if bad := b.change(ctx, id, writes, true, nil)[0].refusal; bad != nil && !mayNotWrite(bad) {
			return wroteNothing(bad)
		}
	}
	return nil
}

// findMarks returns an error if the marks show that a transaction may have lost a watch. The watches
// that are open at first get some time to end. Each look takes one round trip, however many there are.
func (b *backend) findMarks(ctx context.Context, id shard.ID, asked []shard.Mark) *wire.Refusal {
	if len(asked) == 0 {
		return nil
	}
	began := clock.Now()
	suspects, bad := b.unendedWatches(ctx, id, asked)
	patience := min(markEndTime+watchTrips*clock.Now().Sub(began), b.timeout/2)
	for wait := time.Millisecond; bad == nil && len(suspects) > 0; wait = min(2*wait, markPollTime) {
		time.Sleep(wait)
		late := clock.Now().Sub(began) > patience
		var open map[shard.Mark]bool
		open, bad = b.unendedWatches(ctx, id, asked)
		if maps.DeleteFunc(suspects, func(m shard.Mark, _ bool) bool { return !open[m] }); late && len(suspects) > 0 {
			return errLostWatch
		}
	}
	return bad
}

// unendedWatches leaves out those whose connections this server still has.
func (b *backend) unendedWatches(ctx context.Context, id shard.ID, asked []shard.Mark) (map[shard.Mark]bool, *wire.Refusal) {
	r := b.change(ctx, id, []shard.Write{shard.Inquiry(shard.KeyIn(id, b.shards), asked)}, true, nil)[0]
	if r.failure != shard.ConditionFailed {
		return nil, wroteNothing(r.refusal)
	}
	found, open := shard.MarksIn(r.numbers), map[shard.Mark]bool{}
	if len(found) == shard.MaxMarks {
		return nil, errLostWatch
	}
	for _, m := range found {
		if m.Kind == shard.TransactionTaken {
			return nil, errResent
		} else if m.Kind == shard.WatchBegun && !b.watches.holds(m.Watch) {
			open[m] = true
		}
	}
	for _, m := range found {
		if m.Kind == shard.WatchEnded {
			delete(open, m.As(shard.WatchBegun))
		}
	}
	return open, nil
}
