package resp

import (
	"bytes"
	"context"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file finds a turn's rows for a gateway. The keys of all members go in one request for each shard, with no goroutine.
// A node words the replies to queries, and they pass through as they are. A read can be repeated, so whatever
// is refused, large, out of order or slow starts again in its connection's flow. See journal/gateway-reads.md.

const (
	// maxPartKeys keeps a request within what a node answers at once.
	maxPartKeys = 192
	// sharedLook is the longest that a member with all its answers waits for those of the others.
	sharedLook = 2 * time.Millisecond
	// fetchLook is how long after the last answer a slow request still holds up a later command, or a read of its connection that has ended.
	fetchLook = 10 * time.Millisecond
	// fetchTimeout keeps a fetch and the flow's DefaultTimeout together within the 5 s of stock clients.
	fetchTimeout = 400 * time.Millisecond
)

var rowsSeed = maphash.MakeSeed()

// Fetcher starts requests without a goroutine for each.
type Fetcher interface {
	Submit(req *wire.Request, plan route.Plan, to route.Receiver) wire.CallID
	Cancel(id wire.CallID, cause error)
	// Fetched counts the keys that were read so, and have become replies.
	Fetched(keys int, began shard.Instant)
}

// fetch is a turn's requests at the router.
type fetch struct {
	parts  []*part // Those up to their capacity are kept for the next turn.
	latest []*part // By shard.
	slots  []slot  // By place in the turn's keys.
	// rows has, by a hash of a key and its query, the row that it was last given in a part. That is only a hint.
	rows *[2 * largeTurnKeys]uint16

	growth *growth // The server's.

	open atomic.Int32
	room atomic.Int64 // For the answers' bytes.
	done chan struct{}
	look *time.Timer
}

// slot is where a key's row comes.
type slot struct {
	*part
	row int
}

// partKind says which reads may share a request, so that none waits long for what only another needs.
type partKind struct {
	private bool // It has a page, or names a position of its own.
	queries bool
	ageBits int // A young connection's reads must be fresher.
}

// part is one request. Receive sets its results, and then ended.
type part struct {
	of      *fetch
	kind    partKind
	earlier *part // Of the same shard.
	request wire.Request
	call    wire.CallID
	reads   int // That share it.

	ended    atomic.Bool
	served   bool
	position shard.Position
	rows     []shard.Row
	bytes    []byte // Those of the rows.
	dropped  []int  // The size of each key's row, if there was no room for them.
}

// Receive implements route.Receiver.
func (p *part) Receive(r *route.Result) {
	f, rows := p.of, r.Response.Rows
	fits := r.Response.Position >= p.request.After && (p.request.Verb == wire.Scan || len(rows) == len(p.request.Keys))
	switch size := sizeOf(rows); {
	case r.Err != nil && r.Err.Code == wire.TooLarge:
		p.dropped = append(p.dropped, slices.Repeat([]int{shard.MaxValueBytes}, len(p.request.Keys))...)
	case r.Err != nil || !fits:
	case !f.takeRoom(size):
		p.drop(rows, size)
	default:
		p.served, p.position, p.rows, p.bytes = true, r.Response.Position, append(p.rows, rows...), slices.Grow(p.bytes, size)
		for i := range rows {
			p.rows[i].Key, p.rows[i].Value = p.keep(rows[i].Key), p.keep(rows[i].Value)
		}
	}
	if len(p.dropped) > 0 {
		f.growth.note(p.dropped)
	}
	p.ended.Store(true)
	if f.open.Add(-1) == 0 {
		f.done <- struct{}{}
	}
}

// takeRoom reports whether the turn may keep so many more bytes.
func (f *fetch) takeRoom(bytes int) bool {
	if f.room.Add(-int64(bytes)) >= 0 {
		return true
	}
	f.room.Add(int64(bytes))
	return false
}

// drop notes how large the rows were, so that their connections do not ask for as many again.
func (p *part) drop(rows []shard.Row, size int) {
	if p.request.Verb == wire.Scan {
		p.dropped = append(p.dropped, size)
		return
	}
	for i := range rows {
		p.dropped = append(p.dropped, len(rows[i].Value))
	}
}

func (p *part) keep(b []byte) []byte {
	p.bytes = append(p.bytes, b...)
	return p.bytes[len(p.bytes)-len(b):]
}

func (t *turn) fetchAll() {
	f, router := &t.fetch, t.server.opts.Fetcher
	if f.done == nil {
		f.rows, f.growth = new([2 * largeTurnKeys]uint16), t.server.growth
		f.latest, f.done, f.look = make([]*part, t.server.opts.Shards), make(chan struct{}, 1), time.NewTimer(fetchLook)
	}
	room := 0
	for i := range t.members {
		m := &t.members[i]
		for n := range m.reads {
			t.plan(m, &m.reads[n])
		}
		room += m.held.free
	}
	f.room.Store(int64(room))
	f.open.Store(int32(len(f.parts)))
	for _, p := range f.parts {
		p.call = router.Submit(&p.request, route.Plan{Timeout: fetchTimeout, FurtherCallers: p.reads - 1}, p)
	}
	t.wait(t.awaitParts)
	for i := range t.members {
		if m := &t.members[i]; !m.released {
			t.answerFetched(m)
		}
	}
	f.reset()
}

// plan puts a read's keys in requests.
func (t *turn) plan(m *member, r *heldRead) {
	f, keys := &t.fetch, t.keysOf(r)
	step := 1
	if r.query != nil {
		step = len(keys)
	}
	for ; len(keys) > 0; keys = keys[step:] {
		b, id := t.server.backend, keys[0].Shard
		after, maxAge := b.raised(id, r.after, r.maxAge, &m.view)
		kind := partKind{queries: r.query != nil, ageBits: bits.Len64(uint64(maxAge))}
		kind.private = r.page != nil || (r.after != 0 || m.view.resumed != nil) && after > b.session.After(id)
		s := slot{part: f.partFor(id, kind)}
		if s.row = len(s.request.Keys); step == 1 && r.repeatable && !kind.private {
			s.row = f.rowFor(s.part, keys[0].Key, r.query)
		}
		if s.row == len(s.request.Keys) {
			r.addTo(&s.request, keys[:step])
		}
		s.reads++
		s.request.After, s.request.MaxAge = max(s.request.After, after), min(s.request.MaxAge, maxAge)
		for i := range step {
			f.slots = append(f.slots, slot{s.part, s.row + i})
		}
	}
}

// rowFor returns the row of an equal read in a part, or else the part's next. So a hot key is read once in a turn.
func (f *fetch) rowFor(p *part, key []byte, query shard.Command) int {
	row, req := &f.rows[(maphash.Bytes(rowsSeed, key)+uint64(len(query)))%uint64(len(f.rows))], &p.request
	if at := int(*row); at < len(req.Keys) && bytes.Equal(req.Keys[at], key) {
		if query == nil || at < len(req.Queries) && bytes.Equal(req.Queries[at], query) {
			return at
		}
	}
	*row = uint16(len(req.Keys))
	return len(req.Keys)
}

func (f *fetch) partFor(id shard.ID, kind partKind) *part {
	const mostSearched = 4
	for p, n := f.latest[id], 0; p != nil && n < mostSearched && !kind.private; p, n = p.earlier, n+1 {
		if p.kind == kind && len(p.request.Keys) < maxPartKeys {
			return p
		}
	}
	f.parts = slices.Grow(f.parts, 1)[:len(f.parts)+1]
	last := &f.parts[len(f.parts)-1]
	if *last == nil {
		*last = &part{of: f}
	}
	p := *last
	p.kind, p.request.Verb, p.request.Shard, p.request.After, p.request.MaxAge = kind, wire.Get, id, 0, shard.MaxAge
	if !kind.private {
		p.earlier, f.latest[id] = f.latest[id], p
	}
	return p
}

func (f *fetch) reset() {
	const keptPartBytes = 64 << 10
	for _, p := range f.parts {
		req := &p.request
		f.latest[req.Shard], p.earlier, p.served, p.reads = nil, nil, false, 0
		req.Keys, req.Queries, req.Range = emptied(req.Keys), emptied(req.Queries), shard.Range{}
		p.rows, p.bytes, p.dropped = p.rows[:0], p.bytes[:0], p.dropped[:0]
		if cap(p.bytes) > keptPartBytes {
			p.rows, p.bytes = nil, nil
		}
		p.ended.Store(false)
	}
	f.parts, f.slots = f.parts[:0], f.slots[:0]
}

// awaitParts returns once every request has ended. It lets the members go that have no cause
// to wait for the slow ones, and cancels those when the last member has none.
func (t *turn) awaitParts() {
	f, period := &t.fetch, fetchLook
	if len(t.members) > 1 {
		period = sharedLook
	}
	defer f.look.Stop()
	open, movedAt := int32(len(f.parts)), clock.Now()
	for waiting := len(t.members); waiting > 0; {
		f.look.Reset(period)
		select {
		case <-f.done:
			return
		case <-f.look.C:
		}
		if now := f.open.Load(); now < open {
			open, movedAt = now, clock.Now()
		}
		late := clock.Now().Sub(movedAt) >= fetchLook // On a server that is only busy, a second try would make things worse.
		for i := range t.members {
			m := &t.members[i]
			if m.released || t.waitsOn(m, late) {
				continue
			}
			if waiting--; waiting > 0 {
				t.answerFetched(m)
				m.takeAnswered()
				t.release(m)
			}
		}
	}
	for _, p := range f.parts {
		if !p.ended.Load() {
			t.server.opts.Fetcher.Cancel(p.call, context.Canceled)
		}
	}
	<-f.done
}

// waitsOn reports that a member lacks answers, and should wait for them. Once answers have stopped coming, it waits only if that holds
// nothing up, and none of its requests can be slow because of another member's query.
func (t *turn) waitsOn(m *member, late bool) bool {
	var someOpen, someEnded, queries bool
	for _, s := range t.fetch.slots[m.reads[0].first:][:m.keys] {
		ended := s.ended.Load()
		someOpen, someEnded, queries = someOpen || !ended, someEnded || ended, queries || s.kind.queries
	}
	if !someOpen || !late {
		return someOpen
	}
	followed := !m.whole || m.closing() || link.Unread(m.stream.socket) > 0
	return !someEnded && !followed && (!queries || len(t.members) == 1)
}

func (t *turn) answerFetched(m *member) {
	t.answer(m, t.findFetched)
	if m.answeredKeys > 0 {
		t.server.opts.Fetcher.Fetched(m.answeredKeys, t.arrival)
	}
	for _, s := range t.fetch.slots[m.reads[0].first:][m.answeredKeys:m.keys] {
		if s.ended.Load() && s.row < len(s.dropped) {
			m.held.usual = max(m.held.usual, s.dropped[s.row])
		}
	}
	if m.answered < m.n {
		m.heedGrowth()
	}
}

func (t *turn) findFetched(m *member, r *heldRead) bool {
	for i, s := range t.fetch.slots[r.first:][:r.keys] {
		t.fetch.warm(r.first + i)
		if !s.ended.Load() || !s.served {
			return false
		}
		if t.positions = append(t.positions, s.position); r.page != nil {
			t.rows = append(t.rows, s.rows...)
		} else {
			t.rows = append(t.rows, s.rows[s.row])
		}
	}
	return sizeOf(t.rows) <= m.held.free
}

// warm has the processor fetch what the reads behind a place will need. Their rows lie scattered over the parts.
func (f *fetch) warm(at int) {
	const rowsAhead, valuesAhead = 8, 4
	if at+rowsAhead >= len(f.slots) {
		return
	}
	if s := f.slots[at+rowsAhead]; s.hasRow() {
		prefetch.Object(&s.rows[s.row])
	}
	if s := f.slots[at+valuesAhead]; s.hasRow() {
		prefetch.Slice(s.rows[s.row].Value)
	}
}

func (s slot) hasRow() bool { return s.ended.Load() && s.row < len(s.rows) }
