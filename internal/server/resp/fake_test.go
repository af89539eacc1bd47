package resp

import (
	"bytes"
	"context"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/server/script"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const testShards = 8

// fakeCluster is a Local and a Router over one in-memory copy of every shard.
type fakeCluster struct {
	mu       sync.Mutex
	rows     map[string]shard.Row
	elements command.Patch
	logs     [testShards][]shard.Entry
	receipts map[shard.RequestID]shard.Receipt

	ownCopy   wire.Code // What the node's own copy answers.
	lastRead  wire.Request
	forwarded int // Reads.
	// intercept, if set, sees each write first, and may refuse it.
	intercept func(*wire.Request) *wire.Refusal
}

func newFake() *fakeCluster {
	return &fakeCluster{rows: map[string]shard.Row{}, receipts: map[shard.RequestID]shard.Receipt{}}
}

// serve starts a server on f, and returns it with its address.
func (f *fakeCluster) serve(t testing.TB, opts Options) (*Server, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return f.serveOn(t, listener, opts), listener.Addr().String()
}

func (f *fakeCluster) serveOn(t testing.TB, listener net.Listener, opts Options) *Server {
	opts.Node, opts.Cluster, opts.Shards = "n0", "test", testShards
	if opts.Router == nil {
		opts.Router = f
	}
	if opts.Local == nil {
		opts.Local = f
	}
	s := NewServer(opts)
	served := make(chan error, 1)
	go func() { served <- s.Serve(listener) }()
	t.Cleanup(func() {
		if s.Close(); <-served != nil {
			t.Error("Serve failed")
		}
	})
	return s
}

func (f *fakeCluster) connect(t testing.TB) *client {
	_, addr := f.serve(t, Options{})
	return dial(t, addr)
}

func (f *fakeCluster) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fakeCluster) AwaitProofs(context.Context, []shard.ID, shard.Instant) {}

func (f *fakeCluster) Applied(id shard.ID) (applied shard.Position) {
	f.locked(func() { applied = shard.Position(len(f.logs[id])) })
	return applied
}

func (f *fakeCluster) TryRead(req *wire.Request, _ shard.Instant, out *wire.Response, _ *state.Arena) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.read(req, out)
	return f.ownCopy == wire.OK && out.Code == wire.OK
}

func (f *fakeCluster) Read(_ context.Context, req *wire.Request, _ shard.Instant) *wire.Response {
	out := new(wire.Response)
	f.locked(func() {
		if f.read(req, out); f.ownCopy != wire.OK {
			out.Refusal = *wire.Refuse(f.ownCopy, "here")
		}
	})
	return out
}

func (f *fakeCluster) Do(_ context.Context, req *wire.Request, _ route.Plan) (r route.Result) {
	if bad := req.Check(testShards); bad != nil {
		panic("unchecked request: " + bad.Error())
	}
	var intercept func(*wire.Request) *wire.Refusal
	f.locked(func() {
		if intercept = f.intercept; req.IsRead() {
			f.forwarded++
			if f.read(req, &r.Response); r.Response.Code == wire.TooLarge {
				r.Err = &route.Error{Refusal: r.Response.Refusal}
			}
		}
	})
	if !req.IsRead() {
		if intercept != nil {
			if bad := intercept(req); bad != nil {
				return route.Result{Err: &route.Error{Refusal: *bad}}
			}
		}
		r.Response = f.commit(req)
	}
	return r
}

func (f *fakeCluster) commit(req *wire.Request) (all wire.Response) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(req.Write.Parts) == 0 {
		return f.commitOne(req)
	}
	for _, w := range req.Write.Split() {
		r := f.commitOne(&wire.Request{Shard: req.Shard, Write: w})
		all.Position, all.Parts = max(all.Position, r.Position), append(all.Parts, wire.Answer{Position: r.Position, Outcome: r.Outcome})
	}
	return all
}

// fakeLog has no past.
type fakeLog struct {
	elements *command.Patch
	rows     map[string]shard.Row
}

func (l fakeLog) Row(key []byte) shard.Row              { return l.rows[string(key)] }
func (fakeLog) DeletedFrom([]byte, shard.Position) bool { return false }

// Every collection starts by clearing its elements, so nothing lies beneath the patch.
func (l fakeLog) Element(key, name []byte) ([]byte, bool) { return l.elements.Element(nil, key, name) }

func (l fakeLog) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	l.elements.Walk(nil, key, w, visit)
}

func (fakeLog) Reach([]byte)                                     {}
func (fakeLog) ReachAll(shard.Database)                          {}
func (fakeLog) ListKeys(shard.Database, func([]byte, bool) bool) {}
func (fakeLog) UseTime(bool)                                     {}

var fakeScripting = command.Scripting{Interpreter: script.New(shard.MaxBatchBytes, shard.MaxBatchBytes), Guard: fakeLog{}, Shards: testShards}

func (f *fakeCluster) commitOne(req *wire.Request) wire.Response {
	if receipt, repeated := f.receipts[req.Write.ID]; repeated {
		return wire.Response{Position: receipt.Position, Outcome: command.Repeated(req.Write.Ops, receipt.Outcome)}
	}
	log := &f.logs[req.Shard]
	last := shard.Point{Position: shard.Position(len(*log))}
	if asked := req.Write.Asked(); asked != nil {
		var found []shard.Mark
		for id := range f.receipts {
			m, _ := id.Mark()
			if slices.ContainsFunc(asked, func(a shard.Mark) bool { return a == m || a.Kind == shard.WatchBegun && a.Subject == m.Subject }) {
				found = append(found, m)
			}
		}
		return wire.Response{Position: last.Position, Outcome: shard.AnswerWith(found).Pack()}
	}
	effects, outcome := (&command.Scratch{Scripting: fakeScripting}).Evaluate(req.Write.Ops, fakeLog{&f.elements, f.rows}, last.Position+1, walltime.Exactly(clock.Wall()))
	if outcome.Failure != shard.NoFailure && !req.Write.Repeat {
		return wire.Response{Position: last.Position, Outcome: outcome.Pack()}
	}
	entry := shard.Draft{Request: req.Write.ID, Outcome: outcome.Pack().WithFingerprint(shard.FingerprintOf(req.Write.Ops)), Effects: effects}.After(last)
	*log, f.receipts[req.Write.ID] = append(*log, entry), entry.Receipt()
	for effect := range entry.Effects() {
		switch effect.Kind {
		case shard.Put:
			f.rows[string(effect.Key)] = command.RowAfter(effect, entry.Position)
		case shard.Delete:
			delete(f.rows, string(effect.Key))
		case shard.PutElement, shard.DeleteElement, shard.ClearElements:
			f.elements.Apply(effect)
		case shard.DeleteTag:
			maps.DeleteFunc(f.rows, func(key string, _ shard.Row) bool { return bytes.Equal(shard.Tag([]byte(key)), effect.Key) })
		}
	}
	return wire.Response{Position: entry.Position, Outcome: outcome.Pack()}
}

func (f *fakeCluster) read(req *wire.Request, out *wire.Response) {
	f.lastRead = wire.Request{After: req.After, MaxAge: req.MaxAge}
	log := f.logs[req.Shard]
	*out = wire.Response{Position: shard.Position(len(log)), Rows: out.Rows[:0]}
	switch {
	case req.After > out.Position:
		out.Refusal = *wire.Refuse(wire.Behind, "everywhere")
	case req.Verb == wire.Follow || req.Verb == wire.Trace:
		out.Entries = log[req.After:]
	case req.Verb == wire.Scan:
		out.Rows = f.scan(req.Range)
	default:
		size := 0
		for _, key := range req.Keys {
			out.Rows, size = append(out.Rows, f.rows[string(key)]), size+len(f.rows[string(key)].Value)
		}
		if size > shard.MaxBatchBytes {
			out.Refusal = *wire.Refuse(wire.TooLarge, "too many bytes")
		}
		for i, query := range req.Queries {
			if len(query) > 0 {
				runner := command.Runner{Scripting: fakeScripting}
				runner.Begin(command.ReadBudget())
				out.Rows[i].Value, _ = runner.Query(fakeLog{&f.elements, f.rows}, req.Keys[i], query)
			}
		}
	}
}

func (f *fakeCluster) scan(page shard.Range) (rows []shard.Row) {
	keys, onward, prefix := slices.Sorted(maps.Keys(f.rows)), 1, string(page.Prefix)
	if page.Reverse {
		slices.Reverse(keys)
		onward = -1
	}
	for _, key := range keys {
		if strings.HasPrefix(key, prefix) && len(rows) < page.Limit &&
			(len(page.From) == 0 || strings.Compare(key, string(page.From)) == onward) {
			rows = append(rows, shard.Row{Key: []byte(key), Value: f.rows[key].Value, Version: f.rows[key].Version})
		}
	}
	return rows
}

func put(key, value []byte) []shard.Op {
	return []shard.Op{{Kind: shard.OpPut, Key: key, Value: value}}
}
