package tracking

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A client in broadcast mode hears of every change under its prefixes, whatever it has read.

const (
	// cursorBytes is about the memory of a prefix in one shard.
	cursorBytes = 96
	// askedShards tell the ends of their logs side by side.
	askedShards = 512
)

var errManyPrefixes = wire.Refuse(wire.Overloaded, "the clients of a server may have %d prefixes, of %d bytes together, as far as its memory allows",
	wire.MaxPrefixes, wire.MaxPrefixBytes)

// prefix is the start of some stored keys.
type prefix struct {
	start   []byte
	shards  []shard.ID
	clients []*Client
}

func (p *prefix) size() int { return len(p.start) + len(p.shards)*cursorBytes }

// cursor is how far a prefix's clients have been told of one shard.
type cursor struct {
	told  shard.Position
	round round // The last that lacked the prefix.
}

// logEnd is a position past all that had committed by some time.
type logEnd struct {
	position shard.Position
	provenAt shard.Instant
}

// Broadcast adds a prefix. The client hears of every change that no read can show before this returns.
func (c *Client) Broadcast(ctx context.Context, start []byte) *wire.Refusal {
	t := c.table
	if c.share(start) {
		return nil
	}
	p := &prefix{start: slices.Clone(start), shards: t.shardsOf(start)}
	ends, bad := t.askEnds(ctx, p)
	if bad != nil {
		return bad
	}
	t.mu.Lock()
	if t.prefixes[string(start)] == nil {
		bad = t.addPrefix(p, ends)
	}
	if bad == nil {
		c.joinPrefix(t.prefixes[string(start)])
	}
	t.mu.Unlock()
	return bad
}

// share reports whether the table has a prefix already, and then gives it to the client.
func (c *Client) share(start []byte) bool {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	p := c.table.prefixes[string(start)]
	if p != nil {
		c.joinPrefix(p)
	}
	return p != nil
}

func (c *Client) joinPrefix(p *prefix) {
	if slices.Contains(c.prefixes, p) {
		return
	}
	c.prefixes, p.clients = append(c.prefixes, p), append(p.clients, c)
	for _, id := range p.shards {
		c.table.opts.Observe(id, c.table.feeds[id].cursors[p].told)
	}
}

func (t *Table) shardsOf(start []byte) (ids []shard.ID) {
	if shard.Tag(start) != nil {
		return []shard.ID{shard.Of(start, t.opts.Shards)}
	}
	for id := range t.opts.Shards {
		ids = append(ids, shard.ID(id))
	}
	return ids
}

// askEnds also shows whether the nodes let this server have the prefix.
func (t *Table) askEnds(ctx context.Context, p *prefix) ([]logEnd, *wire.Refusal) {
	ends := make([]logEnd, len(p.shards))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(askedShards)
	for i, id := range p.shards {
		asking.Go(func() error {
			sent := clock.Now()
			answer := t.opts.Ask(ctx, endRequest(id, [][]byte{p.start}))
			if answer.Code != wire.OK {
				return &answer.Refusal
			} else if answer.Age == 0 {
				return wire.Refuse(wire.Stale, "no copy of shard %d has a proof of freshness", id)
			}
			ends[i] = logEnd{answer.Position, sent.Add(-answer.Age)}
			return nil
		})
	}
	bad, _ := errors.AsType[*wire.Refusal](asking.Wait())
	return ends, bad
}

func (t *Table) addPrefix(p *prefix, ends []logEnd) *wire.Refusal {
	starts, size := len(p.start), p.size()
	for _, other := range t.prefixes {
		starts, size = starts+len(other.start), size+other.size()
	}
	if len(t.prefixes) == wire.MaxPrefixes || starts > wire.MaxPrefixBytes || size > t.opts.Memory/2 {
		return errManyPrefixes
	}
	t.prefixes[string(p.start)] = p
	t.bytes += p.size()
	for i, id := range p.shards {
		f := t.feedOf(id, ends[i].position)
		f.cursors[p] = &cursor{ends[i].position, f.round}
		if !f.lost && (f.provenAt == 0 || ends[i].provenAt < f.provenAt) {
			f.provenAt = ends[i].provenAt
		}
		f.hurry()
	}
	t.evict()
	return nil
}

func (c *Client) leavePrefixes() {
	t := c.table
	for _, p := range c.prefixes {
		if p.clients = slices.DeleteFunc(p.clients, func(other *Client) bool { return other == c }); len(p.clients) > 0 {
			continue
		}
		for _, id := range p.shards {
			delete(t.feeds[id].cursors, p)
		}
		delete(t.prefixes, string(p.start))
		t.bytes -= p.size()
	}
	c.prefixes = nil
}

// prefixOf returns one of the client's that a stored key has, or nil.
func (c *Client) prefixOf(key []byte) *prefix {
	change := shard.Effect{Kind: shard.Delete, Key: key}
	if i := slices.IndexFunc(c.prefixes, func(p *prefix) bool { return change.Reaches(p.start) }); i >= 0 {
		return c.prefixes[i]
	}
	return nil
}

// mayHaveMissed reports that the notice of a change after a read may have gone ahead of its reply, or may never come.
// The key, which must have one of the client's prefixes, is then tracked by itself.
func (c *Client) mayHaveMissed(f *feed, key []byte, position shard.Position) bool {
	return f.lost || position < f.cursors[c.prefixOf(key)].told
}

func (f *feed) broadcast(effect shard.Effect, at shard.Position) {
	for p, cursor := range f.cursors {
		if at <= cursor.told || cursor.round == f.round || !effect.Reaches(p.start) {
			continue
		}
		f.table.opts.Observe(f.shard, at)
		n := notice{key: string(effect.Key), shard: f.shard, position: at}
		for _, c := range p.clients {
			if effect.Kind == shard.DeleteTag {
				c.dropAll(f.due())
			} else {
				c.notify(n, f.due())
			}
		}
	}
}

func (f *feed) dropBroadcasts() {
	for p := range f.cursors {
		for _, c := range p.clients {
			c.dropAll(f.due())
		}
	}
}
