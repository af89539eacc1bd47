package resp

import (
	"context"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file finds a turn's rows in the node's own copy. Most come from the row cache, with no lock, and
// the read rule is applied to them last, so that the ping can be away meanwhile. For the others it asks Local.TryRead.

// Cache is a node's row cache, as one turn at a time sees it. A *readturn.Turn is one, and explains the methods.
type Cache interface {
	Begin(arrival shard.Instant)
	Ask()
	Warm(probes []state.Probe)
	Find(p *state.Probe) bool
	FindAnswer(head, answer *state.Probe) bool
	Keep(p *state.Probe) bool
	AskAhead(probes []state.Probe)
	Judge(maxAge time.Duration, sent wire.Sent)
	Fresh(id shard.ID) bool
	Unexpired(deadline shard.WallTime) bool
	Retract(reads int)
	End()
}

// sharedRoundWait is how long connections wait for each other's proofs. One shard's primary may be far away, or down.
const sharedRoundWait = 5 * time.Millisecond

// ownCopy is a turn's memory for reading on a node.
type ownCopy struct {
	cache Cache // May be nil.
	// probes are those of the turn's keys from warmedFrom up to warmedTo.
	probes               []state.Probe
	warmedFrom, warmedTo int
	askedAhead           bool // For these probes.
	// A read of one key is worded straight from the cache's memory, and lent is then its probe until keepLent.
	// lentAnswer is that of its reply, if it is a query.
	lent, lentAnswer *state.Probe

	// begunAt is the arrival by which the cache judges, or zero. The small turns of one arrival share the proofs that it notes.
	begunAt shard.Instant
	sighted bool
	shards  []shard.ID

	request  wire.Request
	response wire.Response
	arena    state.Arena
}

func (t *turn) readQuickly() {
	t.ownCopy.sighted = t.ownCopy.sighted || t.server.opts.AwaitSighting == nil
	if t.alone { // Its output must hold only replies that may leave, while it waits.
		t.awaitSighting()
	}
	t.readOwnCopy()
}

func (t *turn) awaitSighting() {
	if t.ownCopy.sighted {
		return
	}
	t.wait(func() { t.server.opts.AwaitSighting(t.server.ctx, t.arrival) })
	t.ownCopy.sighted = true
}

// readAtOneInstant answers linearizable reads after one round of proofs. See sharedRead.
func (t *turn) readAtOneInstant() {
	first := t.members[0].conn
	if !t.alone || !first.shared.serves(first.stream.received-1, true) {
		first.beginSharedRead(slices.ContainsFunc(t.members, func(m member) bool { return m.keys > 1 || !m.whole }))
	}
	round := first.shared
	for i := range t.members {
		m := &t.members[i]
		m.shared.join(round, m.stream.received)
		m.view.arrival = round.at
	}
	t.arrival, t.ownCopy.sighted = round.at, true
	if t.alone { // As before any other wait that may be long, so that a hang-up is dated when it comes.
		first.presence.needsProbe()
		first.presence.look()
	}
	t.awaitProofs()
	t.readOwnCopy()
}

// awaitProofs waits briefly until the copies of the turn's shards are as new as its instant.
func (t *turn) awaitProofs() {
	b, o, now := t.server.backend, &t.ownCopy, clock.Now()
	o.shards = o.shards[:0]
	t.numbered++
	for _, key := range t.keys {
		if seen := &t.seen[key.Shard]; seen.read != t.numbered {
			seen.read = t.numbered
			if now >= shard.Instant(b.shunned[key.Shard].linearizable.Load()) {
				o.shards = append(o.shards, key.Shard)
			}
		}
	}
	ctx := t.server.ctx
	if len(t.members) > 1 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, sharedRoundWait)
		defer cancel()
	}
	t.wait(func() { b.local.AwaitProofs(ctx, o.shards, t.arrival) })
}

func (t *turn) readOwnCopy() {
	o := &t.ownCopy
	if o.cache != nil {
		o.beginAt(t.arrival)
		if !o.sighted {
			o.cache.Ask()
		}
	}
	o.warmedTo, o.arena.MemoryOnly = 0, !t.alone
	for i := range t.members {
		m := &t.members[i]
		if !m.turn.Held() {
			t.place.Begin(len(t.keys) * usualReadBytes)
		}
		t.answer(m, t.findOwn)
	}
	t.place.End()
	if o.cache != nil {
		t.awaitSighting()
		t.judge()
	}
	for i := 0; i < len(t.members) && o.sighted && !t.linearizable; i++ {
		m := &t.members[i]
		m.sighted, m.sightedAge = t.arrival, m.view.maxAge
	}
}

// beginAt has the cache judge by an arrival. A further round of linearizable reads has a later one, and needs later proofs.
func (o *ownCopy) beginAt(arrival shard.Instant) {
	if o.begunAt != arrival {
		o.endCache()
		o.cache.Begin(arrival)
		o.begunAt = arrival
	}
}

// endCache counts the reads since beginAt.
func (o *ownCopy) endCache() {
	if o.begunAt != 0 {
		o.cache.End()
		o.begunAt = 0
	}
}

// end lets go of the members' input.
func (o *ownCopy) end() {
	o.endCache()
	o.probes = emptied(o.probes)
	o.request = wire.Request{Keys: emptied(o.request.Keys), Queries: emptied(o.request.Queries)}
}

// usualReadBytes is about what the read of a key takes of the input.
const usualReadBytes = 32

func (t *turn) findOwn(m *member, r *heldRead) bool {
	switch {
	case r.page != nil || r.query != nil && !r.hasCachedAnswer():
		return t.tryRead(m, r, t.keysOf(r))
	case r.query != nil:
		return t.findAnswer(m, r) || t.tryRead(m, r, t.keysOf(r))
	}
	for at := r.first; at < r.first+r.keys; at++ {
		if !t.findRow(m, r, at) && !t.tryRead(m, r, t.keys[at:][:1]) {
			return false
		}
	}
	return true
}

// probe returns those of n keys from a place on. The processor fetches the rows of the keys behind them too.
func (t *turn) probe(at, n int) []state.Probe {
	o := &t.ownCopy
	if at+n > o.warmedTo {
		keys := t.keys[at:min(at+state.WarmProbes, len(t.keys))]
		o.probes = slices.Grow(o.probes[:0], state.WarmProbes)[:max(len(keys), len(o.probes))]
		o.warmedFrom, o.warmedTo, o.askedAhead = at, at+len(keys), false
		for i := range keys {
			o.probes[i].Shard, o.probes[i].Key = keys[i].Shard, keys[i].Key
		}
		o.cache.Warm(o.probes[:len(keys)])
	}
	return o.probes[at-o.warmedFrom : o.warmedTo-o.warmedFrom]
}

// findRow takes the row of the key at a place from the cache, or reports false.
func (t *turn) findRow(m *member, r *heldRead, at int) bool {
	o := &t.ownCopy
	if o.cache == nil {
		return false
	}
	probes := t.probe(at, 1)
	p := &probes[0]
	if !o.cache.Find(p) {
		if !o.askedAhead {
			o.cache.AskAhead(probes)
			o.askedAhead = true
		}
		return false
	}
	if p.Type == shard.TypeHash|shard.Large && p.ExpiresAt != 0 { // That may be the deadline of a field.
		return false
	}
	if p.Type != shard.TypeString { // The stored form of a collection must never be taken for a string.
		p.Value = nil
	}
	if r.keys == 1 {
		return t.lendRow(m, p, p.Value)
	}
	return t.copyRow(m, r, p)
}

// findAnswer takes the reply to a query from the cache, or reports false.
func (t *turn) findAnswer(m *member, r *heldRead) bool {
	cache := t.ownCopy.cache
	if cache == nil {
		return false
	}
	probes := t.probe(r.first, 2)
	head, answer := &probes[0], &probes[1]
	found := cache.Find(head) && head.Exists() && cache.FindAnswer(head, answer) && len(answer.Value) > 0
	if !found || !t.lendRow(m, head, answer.Value) {
		return false
	}
	t.ownCopy.lentAnswer = answer
	return true
}

// addRow adds a probe's row with a value.
func (t *turn) addRow(p *state.Probe, value []byte) {
	t.rows = slices.Grow(t.rows, 1)[:len(t.rows)+1]
	row := &t.rows[len(t.rows)-1]
	row.Key, row.Value, row.Version, row.ExpiresAt, row.Type = nil, value, p.Version, p.ExpiresAt, p.Type
	t.positions = append(t.positions, p.Position)
}

// lendRow adds a probe's row with a value that may change at any time, if there is room for that. keepLent must follow its reply.
func (t *turn) lendRow(m *member, p *state.Probe, value []byte) bool {
	if len(value) > m.held.free {
		return false
	}
	t.addRow(p, value)
	t.ownCopy.lent = p
	return true
}

// keepLent reports that the reply which has just been worded shows no row that changed meanwhile.
func (t *turn) keepLent(r *heldRead) bool {
	o := &t.ownCopy
	return o.lent == nil || (o.lentAnswer == nil || o.lentAnswer.Still()) && t.keepRow(r, o.lent)
}

// copyRow adds a probe's row with a copy of its value, if there is room for that, and it did not change meanwhile.
func (t *turn) copyRow(m *member, r *heldRead, p *state.Probe) bool {
	start := len(t.values)
	if start+len(p.Value) > m.held.free {
		return false
	}
	t.values = append(t.values, p.Value...)
	if !t.keepRow(r, p) {
		return false
	}
	t.addRow(p, t.values[start:])
	return true
}

// keepRow reports that a row has not changed since it was found, and then leaves it to be judged.
func (t *turn) keepRow(r *heldRead, p *state.Probe) bool {
	if !t.ownCopy.cache.Keep(p) {
		return false
	}
	r.unjudged = true
	if p.ExpiresAt != 0 && (r.deadline == 0 || p.ExpiresAt < r.deadline) {
		r.deadline = p.ExpiresAt
	}
	return true
}

// findLocked finds the row of a read of one key without the cache's probes.
func (t *turn) findLocked(m *member, r *heldRead) bool { return t.tryRead(m, r, t.keysOf(r)) }

// tryRead reads some keys of one shard, or the read's page, if that needs no wait.
func (t *turn) tryRead(m *member, r *heldRead, keys []shard.Key) bool {
	t.awaitSighting()
	o := &t.ownCopy
	req := &o.request
	*req = wire.Request{Verb: wire.Get, Shard: keys[0].Shard, After: r.after, MaxAge: r.maxAge, Keys: req.Keys[:0], Queries: req.Queries[:0]}
	r.addTo(req, keys)
	if !t.server.backend.tryRead(req, &m.view, &o.response, &o.arena) {
		return false
	}
	size := len(t.values) + sizeOf(o.response.Rows)
	if size > m.held.free {
		o.response, o.arena = wire.Response{}, state.Arena{MemoryOnly: o.arena.MemoryOnly}
		return false
	}
	for range keys {
		t.positions = append(t.positions, o.response.Position)
	}
	if t.rows = append(t.rows, o.response.Rows...); len(keys) < r.keys { // The arena is needed for the next key.
		row, start := &t.rows[len(t.rows)-1], len(t.values)
		t.values = append(t.values, row.Value...)
		row.Value = t.values[start:]
	}
	return true
}

// addTo makes a Get of one shard read some of the read's keys too, or turns an empty one into the read of its page.
func (r *heldRead) addTo(req *wire.Request, keys []shard.Key) {
	if r.page != nil {
		req.Verb, req.Range = wire.Scan, *r.page
		return
	}
	if r.query != nil {
		req.Queries = append(append(req.Queries, make([]shard.Command, len(req.Keys)-len(req.Queries))...), r.query)
	}
	for i := range keys {
		req.Keys = append(req.Keys, keys[i].Key)
	}
}

func sizeOf(rows []shard.Row) (bytes int) {
	for i := range rows {
		bytes += len(rows[i].Key) + len(rows[i].Value)
	}
	return bytes
}

// judge applies the read rule to the rows from the cache, and takes back the replies from a member's first that fails it.
func (t *turn) judge() {
	cache, judged := t.ownCopy.cache, time.Duration(-1)
	for i := range t.members {
		m := &t.members[i]
		for n := range m.answered {
			r := &m.reads[n]
			if !r.unjudged {
				continue
			}
			if maxAge := m.view.capped(r.maxAge); maxAge != judged {
				cache.Judge(maxAge, wire.Untold)
				judged = maxAge
			}
			if !t.isFresh(r, judged) {
				for _, dropped := range m.reads[n:m.answered] {
					if dropped.unjudged {
						cache.Retract(dropped.keys)
					}
				}
				m.retract(n)
				m.failed = t.alone || !t.linearizable // A proof may only have been slow.
				break
			}
		}
	}
}

// isFresh judges a read by the age that the cache was last given. It asks about a shard only if that is the least so far.
func (t *turn) isFresh(r *heldRead, maxAge time.Duration) bool {
	cache := t.ownCopy.cache
	for _, key := range t.keysOf(r) {
		seen := &t.seen[key.Shard]
		if seen.freshIn == t.members[0].number && seen.freshAt <= maxAge {
			continue
		}
		if !cache.Fresh(key.Shard) {
			return false
		}
		seen.freshIn, seen.freshAt = t.members[0].number, maxAge
	}
	return r.deadline == 0 || cache.Unexpired(r.deadline)
}
