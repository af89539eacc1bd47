package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

const modelBudget = 48 << 10 // Six segments, so that trimming never rests.

// machine drives a log and its model. A crash is a copy of the disk, taken
// between any two file operations.
type machine struct {
	*owner
	fs     *vfs.MemFS
	epoch  shard.Epoch
	states []model        // The model after each record since the last open.
	marks  []replica.Mark // A mark at or after each of those records.

	crashing sync.Mutex
	fuse     int // File operations left until the crash.
	settings vfs.CrashCloneCfg
	wreck    *vfs.MemFS
	promised replica.Mark // What had been reported synced by then.
}

func (m *machine) now() model { return m.states[len(m.states)-1] }

func (m *machine) record(id shard.ID, s story) {
	next := m.now()
	next[id] = s
	m.states, m.marks = append(m.states, next), append(m.marks, m.End())
}

func (m *machine) start(fs *vfs.MemFS) {
	m.fs, m.wreck = fs, nil
	m.open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error { m.burn(1); return nil })), modelBudget)
}

func (m *machine) burn(operations int) {
	m.crashing.Lock()
	defer m.crashing.Unlock()
	if m.fuse > 0 {
		if m.fuse -= operations; m.fuse <= 0 {
			m.change(func() { m.promised = m.mark })
			m.wreck = m.fs.CrashClone(m.settings)
		}
	}
}

func (m *machine) light(t *rapid.T) {
	m.crashing.Lock()
	defer m.crashing.Unlock()
	m.fuse = rapid.IntRange(1, 40).Draw(t, "fuse")
	m.settings = vfs.CrashCloneCfg{
		UnsyncedDataPercent: rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "surviving"),
		RNG:                 rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
	}
}

func drawShard(t *rapid.T) shard.ID {
	return shard.ID(rapid.IntRange(0, testShards-1).Draw(t, "shard"))
}

func drawPosition(t *rapid.T, from, to shard.Position) shard.Position {
	return to - shard.Position(rapid.Uint64Range(0, uint64(to-from)).Draw(t, "back"))
}

func (m *machine) append(t *rapid.T) {
	id := drawShard(t)
	s := m.now()[id]
	prev := s.at(drawPosition(t, s.committed, s.end()))
	m.epoch++
	for _, size := range rapid.SliceOfN(rapid.SampledFrom([]int{0, 300, 475, 1000, 3000, 9000}), 1, 5).Draw(t, "sizes") {
		e := entryAfter(prev, m.epoch, size)
		m.Append(id, []shard.Entry{e})
		m.record(id, m.now()[id].with(e))
		prev = e.Point
	}
}

func (m *machine) commit(t *rapid.T) {
	id := drawShard(t)
	s := m.now()[id]
	s.committed = drawPosition(t, s.committed, s.end())
	m.Commit(id, s.committed)
	m.record(id, s)
}

func (m *machine) flushState(*rapid.T) {
	m.sync() // So that no crash leaves the state ahead of the log.
	for id, s := range m.now() {
		m.setDurable(shard.ID(id), s.committed)
	}
}

func (m *machine) reset(t *rapid.T) {
	id := drawShard(t)
	m.epoch++
	base := shard.Point{Position: m.now()[id].committed + drawPosition(t, 0, 5), Epoch: m.epoch, Hash: shard.Hash(m.epoch)}
	m.Reset(id, base)
	m.record(id, story{base: base, committed: base.Position})
}

// free empties a shard as a node does that no longer holds it.
func (m *machine) free(t *rapid.T) {
	id := drawShard(t)
	m.Reset(id, shard.Point{})
	m.record(id, story{})
	m.sync() // The state is erased only then.
	m.setDurable(id, 0)
}

func (m *machine) read(t *rapid.T) {
	id := drawShard(t)
	s := m.now()[id]
	from, limit := drawPosition(t, s.base.Position, s.end()), rapid.IntRange(0, 10000).Draw(t, "limit")
	to := drawPosition(t, from, s.end())
	got, err := m.Read(id, from, to, limit)
	if errors.Is(err, replica.ErrTrimmed) && from <= m.Extent(id).Base.Position {
		return
	}
	must(t, err)
	want := 0
	for total := 0; from+shard.Position(want) <= to && (want == 0 || total < limit); want++ {
		total += len(s.entries[int(from-s.base.Position)-1+want].Bytes())
	}
	if len(got) != want || !(story{base: s.at(from - 1), entries: got}).within(s) {
		t.Fatalf("read %d..%d of %v gave %d entries, want %d matching ones", from, to, s, len(got), want)
	}
}

func (m *machine) reopen(t *rapid.T) {
	must(t, m.Close())
	m.start(powerLoss(m.fs))
	m.states, m.marks = []model{m.now()}, []replica.Mark{0}
}

// crash requires that the log comes back as it was after some record, no earlier
// than the last that it reported synced. It may crash again while it recovers.
func (m *machine) crash(t *rapid.T) {
	m.light(t)
	m.append(t)
	m.Sync()
	m.append(t)
	m.sync()
	m.burn(1000)
	must(t, m.Close())
	oldest := max(0, slices.IndexFunc(append(m.marks, m.promised+1), func(k replica.Mark) bool { return k > m.promised })-1)
	if rapid.Bool().Draw(t, "again") {
		m.light(t)
		m.start(m.wreck)
		m.burn(1000)
		must(t, m.Close())
	}
	m.start(m.wreck)
	got := m.snapshot()
	i := slices.IndexFunc(m.states[oldest:], func(want model) bool { return m.matches(got, want) })
	if i < 0 {
		t.Fatalf("recovered %v (repairs: %v), want one of %v", got, m.repairs, m.states[oldest:])
	}
	m.states, m.marks = []model{m.states[oldest+i]}, []replica.Mark{0}
}

func TestAgainstModel(t *testing.T) { checkAgainstModel(t, defaultSummaryBytes, 0) }

func TestSummariesAgainstModel(t *testing.T) { checkAgainstModel(t, minSegmentBytes/2, 0) }

func TestRetiredSegmentsAgainstModel(t *testing.T) {
	checkAgainstModel(t, minSegmentBytes/2, time.Hour)
}

func checkAgainstModel(t *testing.T, summaryBytes int64, keep time.Duration) {
	trimmed, moved := false, false
	rapid.Check(t, func(t *rapid.T) {
		m := &machine{owner: newOwner(t), states: []model{{}}, marks: []replica.Mark{0}}
		m.summaryBytes, m.keep = summaryBytes, keep
		m.start(vfs.NewCrashableMem())
		defer func() { m.Close() }()
		t.Repeat(map[string]func(*rapid.T){
			"append": m.append, "commit": m.commit, "reset": m.reset, "read": m.read, "reopen": m.reopen, "crash": m.crash,
			"flush state": m.flushState, "free": m.free,
			"advance": func(t *rapid.T) { m.append(t); m.commit(t); m.commit(t); m.flushState(t) },
			"":        func(*rapid.T) { m.expect(m.now()) },
		})
		must(t, m.Close())
		for id, x := range m.shards {
			trimmed = trimmed || x.Base != m.now()[id].base
			moved = moved || x.lastMoved > 0
		}
	})
	if !trimmed || !moved {
		t.Errorf("the runs were too gentle: trimmed %v, copied forward %v", trimmed, moved)
	}
}
