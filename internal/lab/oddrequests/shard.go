package oddrequests

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/server/script"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
)

// Shard is shard 0 of a real state, to which writes are applied at once. A panic in one is not recovered.
type Shard struct {
	*state.Store
	t       testing.TB
	last    shard.Point
	now     shard.WallTime
	scratch command.Scratch
}

// NewShard returns one that has been Reset.
func NewShard(t testing.TB) *Shard {
	store, err := state.Open(state.Options{Dir: t.TempDir(), Memory: state.MinMemory})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	interpreter := script.New(shard.MaxBatchBytes, shard.MaxBatchBytes)
	s := &Shard{Store: store, t: t, now: 1 << 41}
	s.scratch.Scripting = command.Scripting{Interpreter: interpreter, Guard: log{s}, Shards: 1}
	s.Reset()
	return s
}

// Reset gives each key that a Source names a small or a large collection again.
func (s *Shard) Reset() {
	lines := []string{"del k h H s S z Z l L x X absent", "set k 12", "hset h a 1 b 2", "sadd s a b", "zadd z 1 a 2 b", "rpush l a b a", "xadd X 1-1 a b",
		"xadd x 1-1 a b", "xadd x 2-0 a b", "xgroup create x g 0", "xreadgroup group g c streams x >"}
	for i := range 4 {
		lines = append(lines, fmt.Sprint("hset H ", i, long, " 1"), fmt.Sprint("sadd S ", i, long), fmt.Sprint("zadd Z ", i, " ", i, long), fmt.Sprint("rpush L ", i, long))
	}
	for _, line := range append(lines, "hsetex H px 20 fields 1 a 1", "hsetex H px 99999 fields 1 b 2", "pexpire s 30") {
		call, _ := command.Parse(bytes.Fields([]byte(line)))
		if outcome := s.Write([]shard.Op{call.Op(shard.RESP2)}); outcome.Failure != shard.NoFailure {
			s.t.Fatalf("%.40s: %q", line, outcome.Replies)
		}
	}
}

// Now returns the time of the last write.
func (s *Shard) Now() shard.WallTime { return s.now }

// Write evaluates and applies a write. A millisecond passes.
func (s *Shard) Write(ops []shard.Op) shard.Outcome {
	for s.now++; ; {
		effects, outcome := s.scratch.Evaluate(ops, log{s}, s.last.Position+1, walltime.Exactly(s.now))
		for _, row := range s.scratch.Due {
			command.Delete(row.Key, row.Type.IsLarge(), func(e shard.Effect) { s.apply(e) })
		}
		s.apply(s.scratch.Lapsed...)
		if !s.scratch.Unfinished {
			s.apply(effects...)
			return outcome
		}
	}
}

func (s *Shard) apply(effects ...shard.Effect) {
	if len(effects) > 0 {
		entry := shard.Draft{Effects: effects, Level: shard.NewestLevel}.After(s.last)
		s.last = entry.Point
		s.must(s.Apply(0, []shard.Entry{entry}))
	}
}

func (s *Shard) must(err error) {
	if err != nil {
		s.t.Fatal(err)
	}
}

// log implements command.Log and command.Guard.
type log struct{ *Shard }

func (l log) Row(key []byte) shard.Row {
	row, err := l.Lookup(0, key)
	l.must(err)
	return row
}

func (l log) Element(key, name []byte) ([]byte, bool) {
	value, found, err := l.Store.Element(0, key, name)
	l.must(err)
	return value, found
}

func (l log) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	l.must(l.WalkElements(0, key, w, visit))
}

func (l log) ListKeys(database shard.Database, visit func(name []byte, certain bool) bool) {
	l.must(l.EachKey(0, database.Prefix(), func(int) bool { return true }, func(row shard.Row) bool { return visit(shard.NameOf(row.Key), false) }))
}

func (log) DeletedFrom([]byte, shard.Position) bool { return false }
func (log) Reach([]byte)                            {}
func (log) ReachAll(shard.Database)                 {}
func (log) UseTime(bool)                            {}
