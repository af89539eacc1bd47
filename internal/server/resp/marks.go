package resp

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sort"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A mark is the request id of a write that changes nothing. That outlasts any fault, shows in no read, and is forgotten
// after a few minutes. It cannot be withdrawn, so a server numbers its watches of a topic. One mark says that
// watch n has begun, and another that all up to n have ended. See journal/lost-watches.md.

// topic is what one program has watched in one period.
type topic struct {
	shard   shard.ID
	period  int64
	program string
	subject subject
}

// column holds one server's marks of a topic. It belongs to whoever writes its first, and none is skipped.
type column struct {
	topic
	index int
}

type markKind string

const (
	watchBegun   markKind = "begun"
	watchesEnded markKind = "ended"
	noneLost     markKind = "alive"
)

func (c column) mark(kind markKind, n int) shard.RequestID {
	return shard.NameRequest(fmt.Appendf(nil, "\x00watch %s %d %d %d %s %s", kind, n, c.index, c.period, c.program, c.subject))
}

// ledger is a server's own record of its watches of a topic.
type ledger struct {
	owner shard.Position // Random. It makes another server's write of the same mark fail.

	mu     sync.Mutex
	column column       // Only a candidate, until a mark is written.
	begun  int          // Watches so far.
	ended  int          // All before this one have ended,
	early  map[int]bool // and so have these.
	lost   bool         // A connection has taken one with it.

	markedBegun, markedEnded, markedNoneLost int
}

func (g *ledger) end(n int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for g.early[n] = true; g.early[g.ended]; g.ended++ {
		delete(g.early, g.ended)
	}
}

func (g *ledger) lose() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lost = true
}

// markedWatch is one watch in a ledger.
type markedWatch struct {
	*ledger
	n int
}

type ledgers struct {
	mu     sync.Mutex
	period int64
	of     map[topic]*ledger
}

func (all *ledgers) begin(t topic) markedWatch {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.of == nil {
		all.of = map[topic]*ledger{}
	}
	if all.period != t.period {
		all.period = t.period
		maps.DeleteFunc(all.of, func(old topic, _ *ledger) bool { return old.period < t.period-pastPeriods })
	}
	if all.of[t] == nil {
		all.of[t] = &ledger{owner: shard.Position(1 + rand.Int64N(1<<62)), column: column{topic: t}, early: map[int]bool{}}
	}
	g := all.of[t]
	g.mu.Lock()
	defer g.mu.Unlock()
	g.begun++
	return markedWatch{g, g.begun - 1}
}

// vouchFor reports that a column is this server's, and that none of its watches has lost its connection.
func (all *ledgers) vouchFor(c column) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	g := all.of[c.topic]
	if g == nil {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.column == c && g.markedBegun > 0 && !g.lost
}

// writeMarks commits what a ledger says now.
func (b *backend) writeMarks(ctx context.Context, g *ledger) *wire.Refusal {
	g.mu.Lock()
	defer g.mu.Unlock()
	for begun, ended := g.begun, g.ended; g.markedBegun < begun || g.markedEnded < ended; {
		c, kind, marked, goal := g.column, watchBegun, &g.markedBegun, begun
		if g.markedBegun == 0 {
			goal = 1
		} else if g.markedBegun >= begun {
			kind, marked, goal = watchesEnded, &g.markedEnded, ended
		}
		goal = min(goal, *marked+shard.MaxBatchKeys)
		var writes []shard.Write
		for n := *marked; n < goal; n++ {
			writes = append(writes, b.markWrite(g, c, kind, n))
		}
		g.mu.Unlock()
		results := b.change(ctx, c.shard, writes, true, nil)
		g.mu.Lock()
		if results[0].failure == shard.RequestReused && g.markedBegun == 0 && g.column == c {
			g.column.index++
		}
		for _, r := range results {
			if r.position == 0 {
				return wroteNothing(r.refusal)
			}
		}
		if g.column == c {
			*marked = max(*marked, goal)
		}
	}
	return nil
}

// findLostWatch returns errLostWatch if a watch of the topic neither ends in time nor is known to have its connection.
// It calls meanwhile again and again while it waits.
func (b *backend) findLostWatch(ctx, patience context.Context, t topic, meanwhile func()) (bad *wire.Refusal) {
	key := shard.KeyIn(t.shard, b.shards)
	has := func(c column, kind markKind, n int) bool {
		if bad != nil {
			return false
		}
		r := b.change(ctx, t.shard, []shard.Write{shard.Inquiry(c.mark(kind, n), key)}, true, nil)[0]
		if r.failure != shard.ConditionFailed && r.position == 0 {
			bad = wroteNothing(r.refusal)
		}
		return r.failure != shard.ConditionFailed && bad == nil
	}
	count := func(c column, kind markKind) int {
		least, most := 0, 0
		for has(c, kind, most) {
			least, most = most+1, 2*most+1
		}
		return least + sort.Search(most-least, func(i int) bool { return !has(c, kind, least+i) })
	}
	for c := (column{topic: t}); ; c.index++ {
		if b.watched.vouchFor(c) {
			continue
		}
		last := count(c, watchBegun) - 1
		if last < 0 {
			return bad
		} else if has(c, watchesEnded, last) {
			continue
		}
		fresh := count(c, noneLost) + 1 // The next one may have been sent before a crash.
		for wait := time.Millisecond; ; wait = min(2*wait, markPollTime) {
			meanwhile()
			time.Sleep(wait)
			late := patience.Err() != nil
			if has(c, watchesEnded, last) || has(c, noneLost, fresh) || bad != nil || b.watched.vouchFor(c) {
				break
			} else if late {
				return errLostWatch
			}
		}
	}
}

// markNoneLost tells other servers that a ledger's open watches still have their connections, if they do.
func (b *backend) markNoneLost(ctx context.Context, g *ledger) *wire.Refusal {
	g.mu.Lock()
	c, n, lost := g.column, g.markedNoneLost, g.lost
	g.mu.Unlock()
	if lost {
		return nil
	}
	r := b.change(ctx, c.shard, []shard.Write{b.markWrite(g, c, noneLost, n)}, true, nil)[0]
	g.mu.Lock()
	defer g.mu.Unlock()
	if r.position != 0 {
		g.markedNoneLost = max(g.markedNoneLost, n+1)
	}
	return r.refusal
}

func (b *backend) markWrite(g *ledger, c column, kind markKind, n int) shard.Write {
	nothing := shard.Op{Kind: shard.OpCheck, Key: shard.KeyIn(c.shard, b.shards), If: shard.IfVersion, Version: g.owner, Optional: true}
	return shard.Write{ID: c.mark(kind, n), Repeat: true, Ops: []shard.Op{nothing}}
}
