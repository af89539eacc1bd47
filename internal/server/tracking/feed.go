package tracking

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/net/pubsub"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// retryPause lies between two requests, of which the first has failed.
const retryPause = 25 * time.Millisecond

// feed reads the changes of one shard's tracked keys. A request starts at the oldest position that anything still
// needs, so a change may come twice. It counts only for those who read the key before it.
type feed struct {
	table *Table
	shard shard.ID
	stop  context.CancelFunc

	entries  map[string]*entry
	tagged   tagIndex
	readers  int // Of all its entries.
	cursors  map[*prefix]*cursor
	interest pubsub.Interest

	// Every entry but the uncovered ones has been checked up to after. That is past all that had committed by provenAt, unless that is zero.
	after     shard.Position
	provenAt  shard.Instant
	uncovered []uncovered // Oldest first.
	lost      bool        // It must start again from the end of the log.
	// The feed has found the delete of all that expired before sweptTo. No read that a client may still
	// have is from before readFrom, and none shows what had expired when it arrived.
	sweptTo, readFrom shard.Instant

	round     round              // Of the last request.
	interrupt context.CancelFunc // Nil unless the open request may be waiting for a change.
	awaited   map[chan struct{}]shard.Position
	usedAt    shard.Instant
}

// round counts a feed's requests.
type round uint64

// uncovered is an entry that no answer with a proof has covered since it was read.
type uncovered struct {
	*entry
	checked shard.Position
	round   round // The last that lacked it.
	since   shard.Instant
}

// feedOf returns a shard's feed. A new one starts after a position.
func (t *Table) feedOf(id shard.ID, after shard.Position) *feed {
	if t.feeds[id] == nil {
		ctx, stop := context.WithCancel(context.Background())
		t.feeds[id] = &feed{
			table: t, shard: id, stop: stop, after: after, interest: pubsub.NewInterest(), usedAt: clock.Now(), readFrom: clock.Now(), tagged: tagIndex{},
			entries: map[string]*entry{}, cursors: map[*prefix]*cursor{}, awaited: map[chan struct{}]shard.Position{},
		}
		go t.feeds[id].run(ctx)
		t.keepTicking()
	}
	return t.feeds[id]
}

// want counts a key and its tag, since the deletion of that names no key.
func (f *feed) want(key string, change int) {
	f.interest.Want(shard.HashOf([]byte(key)), wire.Audience{Plain: change})
	if tag := shard.Tag([]byte(key)); tag != nil {
		f.interest.Want(shard.HashOf(tag), wire.Audience{Plain: change})
	}
}

func (f *feed) overfull() bool { return f.interest.Len() > wire.MaxInterest }

// cover has the feed look at once for an entry's changes.
func (f *feed) cover(e *entry) {
	f.uncovered = append(f.uncovered, uncovered{e, e.from, f.round, clock.Now()})
	f.hurry()
}

func (f *feed) hurry() {
	f.interest.Renew()
	if f.interrupt != nil {
		f.interrupt()
		f.interrupt = nil
	}
}

// reached returns the position up to which everything has been checked.
func (f *feed) reached() shard.Position {
	least := f.after
	for i := range f.uncovered {
		least = min(least, f.uncovered[i].checked)
	}
	for _, c := range f.cursors {
		least = min(least, c.told)
	}
	return least
}

// await returns what is closed once the feed has reached a position.
func (f *feed) await(position shard.Position) chan struct{} {
	passed := make(chan struct{})
	f.awaited[passed] = position
	f.hurry()
	return passed
}

func (f *feed) stopAwaiting(passed chan struct{}) { delete(f.awaited, passed) }

func (f *feed) run(ctx context.Context) {
	for whole := true; ctx.Err() == nil; {
		asked, cancel := context.WithCancel(ctx)
		req, sent := f.request(whole, cancel), clock.Now()
		answer := f.table.opts.Ask(asked, req)
		interrupted := asked.Err() != nil
		cancel()
		switch {
		case answer.Code == wire.OK:
			whole = req.Interest.Listener == 0
			if proves := f.take(req, answer, sent); proves || len(answer.Entries) > 0 {
				continue
			}
		case interrupted:
			continue
		case answer.Code == wire.Conflict && !whole:
			whole = true
			continue
		case answer.Code == wire.Trimmed || strings.Contains(answer.Reason, wire.ErrManyChannels.Reason):
			f.table.mu.Lock()
			f.lose()
			f.table.mu.Unlock()
		}
		_ = clock.Sleep(ctx, retryPause+rand.N(retryPause)) // The loop ends with ctx.
	}
}

// endRequest asks only for the end of a shard's log.
func endRequest(id shard.ID, prefixes [][]byte) *wire.Request {
	return &wire.Request{Verb: wire.ListenChanges, Shard: id, MaxAge: shard.MaxAge, Interest: &wire.Interest{Prefixes: prefixes}}
}

// request returns one that waits for a change only if nothing is uncovered.
func (f *feed) request(whole bool, cancel context.CancelFunc) *wire.Request {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	f.round++
	f.interrupt = nil
	if f.lost {
		return endRequest(f.shard, nil)
	}
	if len(f.uncovered) > 0 {
		f.interest.Renew()
	}
	in, _ := f.interest.Next(whole)
	in.Audiences = nil
	if in.Version == in.Base {
		f.interrupt = cancel
	}
	for p := range f.cursors {
		in.Prefixes = append(in.Prefixes, p.start)
	}
	if len(f.awaited) > 0 {
		in.Until = slices.Min(slices.Collect(maps.Values(f.awaited)))
	}
	return &wire.Request{Verb: wire.ListenChanges, Shard: f.shard, After: f.reached(), MaxAge: shard.MaxAge, Interest: in}
}

// take reports whether the answer has a proof that is young enough.
func (f *feed) take(req *wire.Request, answer *wire.Response, sent shard.Instant) (proves bool) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	f.interrupt = nil
	provenAt := sent.Add(-answer.Age)
	proves = answer.Age > 0 && !isStale(provenAt, clock.Now())
	if onlyEnd := req.Interest.Listener == 0; onlyEnd || f.lost {
		if onlyEnd && proves {
			f.restart(answer.Position, provenAt)
		}
		return proves
	}
	for _, e := range answer.Entries {
		for effect := range e.Effects() {
			f.change(effect, e.Position)
		}
	}
	f.after = answer.Position
	for _, c := range f.cursors {
		if c.round < f.round {
			c.told = max(c.told, f.after)
		}
	}
	asked := 0
	for ; asked < len(f.uncovered) && f.uncovered[asked].round < f.round; asked++ {
		f.uncovered[asked].checked = max(f.uncovered[asked].checked, f.after)
	}
	if proves {
		f.provenAt, f.uncovered = max(f.provenAt, provenAt), slices.Delete(f.uncovered, 0, asked)
		f.sweptTo = max(f.sweptTo, sent.Add(-answer.Unswept))
	}
	f.release(f.reached())
	return proves
}

func (f *feed) release(reached shard.Position) {
	for passed, position := range f.awaited {
		if position <= reached {
			close(passed)
			delete(f.awaited, passed)
		}
	}
}

// change takes the change of a key, or the deletion of a tag.
func (f *feed) change(effect shard.Effect, at shard.Position) {
	f.broadcast(effect, at)
	if effect.Kind != shard.DeleteTag {
		f.changeEntry(f.entries[string(effect.Key)], at)
		return
	}
	for e := f.tagged[string(effect.Key)]; e != nil; {
		next := e.next // It may be removed.
		f.changeEntry(e, at)
		e = next
	}
}

func (f *feed) changeEntry(e *entry, at shard.Position) {
	if e == nil || at <= e.from {
		return
	}
	if len(e.readers) == 0 && at > e.changedAt && e.changedAt != 0 {
		f.table.removeEntry(e)
		return
	}
	e.changedAt = max(e.changedAt, at)
	for i := len(e.readers) - 1; i >= 0; i-- {
		if r := e.readers[i]; r.position < at {
			f.table.opts.Observe(f.shard, at)
			r.leave(e, f)
			r.notify(notice{key: e.key, shard: f.shard, position: at}, f.due())
		}
	}
}

// isStale reports that a proof will be too old by the next review.
func isStale(provenAt, now shard.Instant) bool { return now.Sub(provenAt) > shard.MaxAge-tick }

// due returns by when a client must be told of what the feed finds now. Anything older has been found before.
func (f *feed) due() shard.Instant { return min(f.provenAt, f.unexpiredAt()).Add(shard.MaxAge - tick) }

// unexpiredAt returns a time at which no value had expired that a client has and was not told of.
func (f *feed) unexpiredAt() shard.Instant { return max(f.sweptTo, f.readFrom) }

// review gives up what has taken too long, and stops a feed that nobody needs.
func (f *feed) review(now shard.Instant) {
	late := 0
	for ; late < len(f.uncovered) && now.Sub(f.uncovered[late].since) >= coverTime; late++ {
		f.table.removeEntry(f.uncovered[late].entry)
	}
	f.uncovered = slices.Delete(f.uncovered, 0, late)
	if f.provenAt != 0 && isStale(f.provenAt, now) {
		f.lose()
	}
	if !f.lost && isStale(f.unexpiredAt(), now) {
		f.dropUnswept()
	}
	if f.readers+len(f.cursors) > 0 {
		f.usedAt = now
	} else if now.Sub(f.usedAt) > idleTime {
		f.lose()
		f.stop()
		delete(f.table.feeds, f.shard)
	}
}

// dropUnswept invalidates all keys of the shard, since any may have expired with no delete in the log yet. The feed goes on.
func (f *feed) dropUnswept() {
	for _, e := range f.entries {
		f.table.removeEntry(e)
	}
	f.dropBroadcasts()
	f.readFrom = clock.Now()
}

// lose has every client of the shard drop all, since it may miss a change.
func (f *feed) lose() {
	for _, e := range f.entries {
		for len(e.readers) > 0 {
			e.readers[0].dropAll(f.due())
		}
		f.table.removeEntry(e)
	}
	f.dropBroadcasts()
	f.provenAt, f.uncovered, f.lost = 0, nil, true
	f.hurry()
	f.release(^shard.Position(0))
}

// restart follows lose. Clients with prefixes drop all again, since they may have read on other connections meanwhile.
func (f *feed) restart(end shard.Position, provenAt shard.Instant) {
	f.after, f.provenAt, f.lost = end, provenAt, false
	f.readFrom = clock.Now().Add(-coverTime - tick) // Any older read has not been covered in time.
	if len(f.cursors) > 0 {
		f.table.opts.Observe(f.shard, end)
	}
	for _, c := range f.cursors {
		c.told = end
	}
	f.dropBroadcasts()
}
