package cascade

import (
	"cmp"
	"context"
	"iter"
	"strings"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const defaultPageRows = 1000

// Range selects keys in order.
type Range struct {
	Prefix  string // Must hold a whole {tag}.
	From    string // Exclusive. Empty starts at the first key, or with Reverse the last.
	Limit   int    // Rows in a page: 1,000 by default, 10,000 at most.
	Reverse bool
}

// Page is the start of a Range at exactly one position. A page also ends after
// about 1 MiB, so only an empty one shows that the range has no more keys.
type Page struct {
	Rows     []Row
	Shard    ShardID
	Position Position
	Node     NodeID // Who answered.
}

func (s *Session) scanRequest(r Range) *wire.Request {
	return &wire.Request{Verb: wire.Scan, Shard: s.client.ShardOf(r.Prefix), Range: shard.Range{
		Prefix: []byte(r.Prefix), From: []byte(r.From), Limit: cmp.Or(r.Limit, defaultPageRows), Reverse: r.Reverse,
	}}
}

func pageOf(r *route.Result) (Page, error) {
	if r.Err != nil {
		return Page{}, r.Err
	}
	page := Page{Rows: make([]Row, len(r.Response.Rows)), Shard: r.Shard, Position: r.Response.Position, Node: r.Node}
	var keys strings.Builder // They share one allocation.
	size := 0
	for i := range r.Response.Rows {
		size += len(r.Response.Rows[i].Key)
	}
	keys.Grow(size)
	for i, row := range r.Response.Rows {
		keys.Write(row.Key)
		page.Rows[i] = rowOf(keys.String()[keys.Len()-len(row.Key):], row)
	}
	return page, nil
}

// Scan reads one page. For the next, set From to this page's last key.
func (s *Session) Scan(ctx context.Context, r Range, opts ...ReadOption) (Page, error) {
	req := s.scanRequest(r)
	plan, err := s.prepare(req, s.client.plan(ctx), opts)
	if err != nil {
		return Page{}, err
	}
	result := s.client.router.Do(ctx, req, plan)
	return pageOf(&result)
}

// ScanAsync is to Scan what GetAsync is to Get.
func (s *Session) ScanAsync(r Range, done func(Page, error), opts ...ReadOption) {
	req := s.scanRequest(r)
	plan, err := s.prepare(req, route.Plan{Timeout: s.client.timeout}, opts)
	if err != nil {
		done(Page{}, err)
		return
	}
	s.client.router.Submit(req, plan, route.ReceiverFunc(func(r *route.Result) { done(pageOf(r)) }))
}

// ScanAll yields a whole range, page after page, and stops after an error. It
// is no snapshot: each page has its own position.
func (s *Session) ScanAll(ctx context.Context, r Range, opts ...ReadOption) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for rest := r; ; {
			page, err := s.Scan(ctx, rest, opts...)
			if err != nil {
				yield(Item{}, err)
			}
			if len(page.Rows) == 0 {
				return
			}
			for _, row := range page.Rows {
				if !yield(Item{Row: row, Shard: page.Shard, Position: page.Position, Node: page.Node}, nil) {
					return
				}
				rest.From = row.Key
			}
		}
	}
}
