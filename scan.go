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
	Prefix  string // In database 0, it must hold a whole {tag}.
	From    string // Exclusive. Empty starts at the first key, or with Reverse the last. See Past.
	Limit   int    // Rows in a page: 1,000 by default, 10,000 at most.
	Reverse bool

	fromIsKey bool // Even if it is empty.
}

// Past returns what is left of the range after a key. Unlike setting From, that
// also works for the empty key, which a numbered database may hold.
func (r Range) Past(key string) Range {
	r.From, r.fromIsKey = key, true
	return r
}

// Page is the start of a Range at exactly one position. A page also ends after
// about 1 MiB, so only an empty one shows that the range has no more keys.
type Page struct {
	Rows     []Row
	Shard    ShardID
	Position Position
	Node     NodeID // Who answered.
}

func (s *Session) scanRequest(r Range, plan route.Plan, opts []ReadOption) (*wire.Request, route.Plan, error) {
	prefix, err := s.store([]byte(r.Prefix))
	if err != nil {
		return nil, plan, err
	}
	req := &wire.Request{Verb: wire.Scan, Shard: shard.Of(prefix, s.client.shards), Range: shard.Range{
		Prefix: prefix, Limit: cmp.Or(r.Limit, defaultPageRows), Reverse: r.Reverse,
	}}
	if r.From != "" || r.fromIsKey {
		req.Range.From, _ = s.database.Store([]byte(r.From))
	}
	plan, err = s.prepare(req, plan, opts)
	return req, plan, err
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
		name := shard.NameOf(row.Key)
		keys.Write(name)
		page.Rows[i] = rowOf(keys.String()[keys.Len()-len(name):], row)
	}
	return page, nil
}

// Scan reads one page. For the next, give this page's last key to Range.Past.
func (s *Session) Scan(ctx context.Context, r Range, opts ...ReadOption) (Page, error) {
	req, plan, err := s.scanRequest(r, s.client.plan(ctx), opts)
	if err != nil {
		return Page{}, err
	}
	result := s.client.router.Do(ctx, req, plan)
	return pageOf(&result)
}

// ScanAsync is to Scan what GetAsync is to Get.
func (s *Session) ScanAsync(r Range, done func(Page, error), opts ...ReadOption) {
	req, plan, err := s.scanRequest(r, route.Plan{Timeout: s.client.timeout}, opts)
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
				rest = rest.Past(row.Key)
			}
		}
	}
}
