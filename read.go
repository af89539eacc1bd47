package cascade

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// ReadOption changes one read. It is a plain value, so passing one allocates nothing.
// No option cancels another: the strictest After and MaxAge hold, and two different
// nodes for Local get ErrInvalid.
type ReadOption struct {
	after     Position
	maxAge    setting[time.Duration]
	node      setting[NodeID]
	noSession bool
}

// After makes a read reflect at least this position of its shard.
func After(position Position) ReadOption { return ReadOption{after: position} }

// MaxAge makes a read reflect every write confirmed more than age ago. The
// default and the limit is five seconds. Zero makes the read linearizable.
func MaxAge(age time.Duration) ReadOption { return ReadOption{maxAge: given(age)} }

// Local sends a read at once to this node alone, which answers from its own
// copy or refuses. Nothing is retried.
func Local(node NodeID) ReadOption { return ReadOption{node: setting[NodeID]{node, node != ""}} }

// NoSession makes a read neither use nor advance the session, so it may go
// backwards. It still needs a proof from after the client connected to the node.
//
// The read then never waits for a copy to catch up with the session, a gain that
// was not measured. It is off because it gives up the order of reads. Use it for
// reads that are compared with nothing else. See journal/client.md.
func NoSession() ReadOption { return ReadOption{noSession: true} }

// prepare applies the read rule and the options to req and plan.
func (s *Session) prepare(req *wire.Request, plan route.Plan, opts []ReadOption) (route.Plan, error) {
	var all ReadOption
	for _, o := range opts {
		if !all.node.merge(o.node) {
			return plan, invalid("a read can be local to only one node")
		}
		if !all.maxAge.merge(o.maxAge) {
			all.maxAge.value = min(all.maxAge.value, o.maxAge.value)
		}
		all.after, all.noSession = max(all.after, o.after), all.noSession || o.noSession
	}
	all.maxAge.merge(given(shard.MaxAge))
	req.After, req.MaxAge, plan.Node = all.after, all.maxAge.value, all.node.value
	if !all.noSession {
		req.MaxAge, plan.Session = s.seen.CapNow(s.client.capAge(req.MaxAge)), s.seen
	}
	return plan, nil
}

// capAge lowers a read's greatest age to the client's own (R3). After the first seconds that needs no clock.
func (c *Client) capAge(maxAge time.Duration) time.Duration {
	if c.grown.Load() {
		return maxAge
	}
	capped := c.birth.Cap(maxAge)
	if capped == shard.MaxAge {
		c.grown.Store(true)
	}
	return capped
}

// Row is a key's state.
type Row struct {
	Key       string
	Type      Type
	Value     []byte    // Nil for a collection.
	Version   Position  // The position of the key's last write, or zero if it is absent.
	ExpiresAt time.Time // Zero means never.
}

// Exists reports whether the key is present. Its value may still be empty.
func (r Row) Exists() bool { return r.Version != 0 }

func rowOf(key string, r shard.Row) Row {
	if r.Type != TypeString {
		r.Value = nil
	}
	return Row{Key: key, Type: r.Type &^ shard.Large, Value: r.Value, Version: r.Version, ExpiresAt: timeOf(r.ExpiresAt)}
}

func timeOf(t shard.WallTime) time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(t))
}

// Item is a key's state at exactly one position of its shard.
type Item struct {
	Row
	Shard    ShardID
	Position Position
	Node     NodeID // Who answered.
}

// itemOf returns row i of the answer to a Get.
func itemOf(key string, r *route.Result, i int) (Item, error) {
	if r.Err != nil {
		return Item{}, r.Err
	}
	return Item{Row: rowOf(key, r.Response.Rows[i]), Shard: r.Shard, Position: r.Response.Position, Node: r.Node}, nil
}

// stringOf is itemOf for a Get of one key, which must not hold a collection.
func stringOf(key string, r *route.Result) (Item, error) {
	item, err := itemOf(key, r, 0)
	if item.Type != TypeString {
		err = &Error{Refusal: *wire.ErrWrongType, Shard: r.Shard, Node: r.Node}
	}
	return item, err
}

// getter is the memory for one Get, pooled so that GetAsync allocates nothing.
type getter struct {
	keys [1][]byte
	key  string
	done func(Item, error)
	bad  error // Why the key cannot be read.
}

var getters = sync.Pool{New: func() any { return new(getter) }}

// newGetter also fills in a blank request.
func (s *Session) newGetter(key string, req *wire.Request) *getter {
	g := getters.Get().(*getter)
	g.key, g.keys[0] = key, append(g.keys[0][:0], key...)
	g.bad = s.storeAll(g.keys[:])
	req.Verb, req.Shard, req.Keys = wire.Get, shard.Of(g.keys[0], s.client.shards), g.keys[:]
	return g
}

func (g *getter) Receive(r *route.Result) {
	key, done := g.key, g.done
	g.done = nil
	getters.Put(g)
	done(stringOf(key, r))
}

// Get reads one key. An absent key is no error: see Item.Exists. A collection gets
// ErrWrongType, and an Item that has all but a Value.
func (s *Session) Get(ctx context.Context, key string, opts ...ReadOption) (Item, error) {
	var req wire.Request
	g := s.newGetter(key, &req)
	defer getters.Put(g)
	plan, err := s.prepare(&req, s.client.plan(ctx), opts)
	if err = cmp.Or(g.bad, err); err != nil {
		return Item{}, err
	}
	result := s.client.router.Do(ctx, &req, plan)
	return stringOf(key, &result)
}

// GetAsync starts a Get under Options.Timeout and returns at once. It calls
// done exactly once, perhaps before it returns. Done must not block, and must
// copy the item's Value to keep it.
func (s *Session) GetAsync(key string, done func(Item, error), opts ...ReadOption) {
	var req wire.Request
	g := s.newGetter(key, &req)
	plan, err := s.prepare(&req, route.Plan{Timeout: s.client.timeout}, opts)
	if err = cmp.Or(g.bad, err); err != nil {
		done(Item{}, err)
		return
	}
	g.done = done
	s.client.router.Submit(&req, plan, g)
}
