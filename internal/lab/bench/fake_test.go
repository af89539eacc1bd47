package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const fakeNodes = 5

// lie alters an honest answer. It runs under its shard's lock.
type lie func(s *fakeShard, req *wire.Request, answer *wire.Response)

type fakeShard struct {
	mu       sync.Mutex
	at       shard.Position
	tags     map[string]map[string]shard.Row
	replaced map[string]shard.Row // Each key's previous row.
}

// fakeCluster is one store behind several listeners. Nodes n00 to n02 are the
// sync set of every shard.
type fakeCluster struct {
	layout  placement.Layout
	shards  []fakeShard
	far     bool          // The last node is in a region of its own.
	zones   int           // That the nodes take in turn.
	joining shard.NodeID  // A newcomer, which refuses every read. May be empty.
	lie     lie           // May be nil.
	delay   time.Duration // Of every read that names a least position.
	writers atomic.Int64  // The connections that have carried a write.
}

func (f *fakeCluster) start(t testing.TB, shards int) (addr string) {
	f.layout = placement.Layout{Cluster: "fake", Version: 1, Groups: make([]placement.Group, 1)}
	f.shards = make([]fakeShard, shards)
	for i := range f.shards {
		f.shards[i].tags, f.shards[i].replaced = map[string]map[string]shard.Row{}, map[string]shard.Row{}
		f.layout.Homes = append(f.layout.Homes, placement.Home{Members: []shard.NodeID{"n00", "n01", "n02"}})
	}
	listeners := make([]net.Listener, fakeNodes)
	for i := range listeners {
		var err error
		if listeners[i], err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
		id := shard.NodeID(fmt.Sprintf("n%02d", i))
		f.layout.Nodes = append(f.layout.Nodes, placement.Node{ID: id, Region: "here", Addr: listeners[i].Addr().String()})
		if f.zones > 0 {
			f.layout.Nodes[i].Zone = shard.Zone(fmt.Sprint("z", i%f.zones))
		}
		f.layout.Groups[0].Nodes = append(f.layout.Groups[0].Nodes, id)
	}
	if f.joining != "" {
		f.layout.Newcomers = map[shard.NodeID]bool{f.joining: true}
	}
	if f.far {
		f.layout.Nodes[fakeNodes-1].Region = "there"
	}
	for i, node := range f.layout.Nodes {
		mesh := link.NewMesh(link.Options{
			Cluster: f.layout.Cluster, Self: node.ID, Region: node.Region, Listener: listeners[i],
			Client: func(conn *link.Conn, _ link.Hello) { f.serve(node.ID, conn) },
		})
		t.Cleanup(func() { mesh.Close() })
	}
	return f.layout.Nodes[0].Addr
}

func (f *fakeCluster) serve(node shard.NodeID, conn *link.Conn) {
	var req wire.Request
	var out []byte
	var wrote bool
	for {
		frame, err := conn.ReadFrame()
		for out = out[:0]; err == nil && len(frame) > 0; {
			frame, err = req.Decode(frame)
			if req.Verb == wire.Change && !wrote {
				wrote = true
				f.writers.Add(1)
			}
			answer := f.answer(node, &req)
			if node == f.joining && req.Verb == wire.Get {
				answer.Refusal = *wire.Refuse(wire.Stale, "it is new")
			}
			if f.delay > 0 && req.Verb == wire.Get && req.After > 0 {
				late := answer.Append(nil)
				time.AfterFunc(f.delay, func() { _ = conn.Send(late) })
			} else {
				out = answer.Append(out)
			}
		}
		if err != nil || len(out) > 0 && conn.Send(out) != nil {
			return
		}
	}
}

func (f *fakeCluster) config(id shard.ID) shard.Config {
	return shard.Config{Shard: id, Epoch: 1, Members: []shard.Member{{Node: "n00", Boot: 1}, {Node: "n01", Boot: 1}, {Node: "n02", Boot: 1}}}
}

func (f *fakeCluster) answer(node shard.NodeID, req *wire.Request) wire.Response {
	s := &f.shards[req.Shard]
	s.mu.Lock()
	defer s.mu.Unlock()
	answer := wire.Response{Call: req.Call, Verb: req.Verb}
	switch req.Verb {
	case wire.Get:
		for _, key := range req.Keys {
			answer.Rows = append(answer.Rows, s.rows(key)[string(key)])
		}
	case wire.Scan:
		rows := s.rows(req.Range.Prefix)
		for _, key := range slices.Backward(slices.Sorted(maps.Keys(rows))) {
			if bytes.HasPrefix(rows[key].Key, req.Range.Prefix) && len(answer.Rows) < req.Range.Limit {
				answer.Rows = append(answer.Rows, rows[key])
			}
		}
	case wire.Change:
		answer.Outcome = s.apply(req.Write.Ops).Pack()
	case wire.Locate:
		answer.Config = f.config(req.Shard)
	case wire.Describe:
		answer.Document, _ = json.Marshal(&f.layout)
	case wire.Inspect:
		status := wire.NodeStatus{Node: node, Boot: 1}
		for id := range shard.ID(len(f.shards)) {
			status.Copies = append(status.Copies, wire.CopyStatus{Config: f.config(id), Serving: true})
		}
		answer.Document, _ = json.Marshal(status)
	}
	if answer.Position = s.at; f.lie != nil {
		f.lie(s, req, &answer)
	}
	return answer
}

// rows returns the rows that share key's tag.
func (s *fakeShard) rows(key []byte) map[string]shard.Row {
	tag := shard.Tag(key)
	if s.tags[string(tag)] == nil {
		s.tags[string(tag)] = map[string]shard.Row{}
	}
	return s.tags[string(tag)]
}

func (s *fakeShard) apply(ops []shard.Op) (outcome shard.Outcome) {
	if op := ops[0]; op.If == shard.IfVersion && s.rows(op.Key)[string(op.Key)].Version != op.Version {
		return shard.Outcome{Failure: shard.ConditionFailed, Results: []int64{0}}
	}
	s.at++
	for _, op := range ops {
		rows, key, result := s.rows(op.Key), string(op.Key), int64(1)
		if old := rows[key]; old.Exists() {
			s.replaced[key] = old
		}
		if op.Kind == shard.OpIncrement {
			result, _ = strconv.ParseInt(string(rows[key].Value), 10, 64)
			result += op.Number
			op.Value = strconv.AppendInt(nil, result, 10)
		}
		if rows[key] = (shard.Row{Key: []byte(key), Value: bytes.Clone(op.Value), Version: s.at}); op.Kind == shard.OpDelete {
			delete(rows, key)
		}
		outcome.Results = append(outcome.Results, result)
	}
	return outcome
}
