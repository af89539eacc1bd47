package state

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

// version is a shard of the model at one applied point.
type version struct {
	progress
	rows     map[string]shard.Row
	receipts []shard.Receipt
	elements map[string]shard.Row // By shard.ElementKey. None outlasts its large collection.
}

func (v version) after(e shard.Entry) version { return v.afterAs(e, e.Position) }

// afterAs gives the entry's rows the version at.
func (v version) afterAs(e shard.Entry, at shard.Position) version {
	rows := map[string]shard.Row{}
	maps.Copy(rows, v.rows)
	elements := map[string]shard.Row{}
	maps.Copy(elements, v.elements)
	for effect := range e.Effects() {
		switch effect.Kind {
		case shard.Put:
			rows[string(effect.Key)] = shard.Row{Key: effect.Key, Value: effect.Value, Version: at, ExpiresAt: effect.ExpiresAt, Type: effect.Type}
		case shard.SetExpiry:
			rows[string(effect.Key)] = shard.Row{Key: effect.Key, Value: rows[string(effect.Key)].Value, Version: at, ExpiresAt: effect.ExpiresAt}
		case shard.Delete:
			delete(rows, string(effect.Key))
		case shard.DeleteTag:
			maps.DeleteFunc(rows, func(key string, _ shard.Row) bool { return bytes.Equal(shard.Tag([]byte(key)), effect.Key) })
		}
		applyToModelElements(elements, rows, effect, at)
	}
	return version{progress{e.Point, e.Receipt().Time}, rows, append(slices.Clip(v.receipts), e.Receipt()), elements}
}

func (v version) scan(r shard.Range) []shard.Row {
	keys := slices.Sorted(maps.Keys(v.rows))
	if r.Reverse {
		slices.Reverse(keys)
	}
	var rows []shard.Row
	for _, key := range keys {
		past := len(r.From) == 0 || (r.Reverse && key < string(r.From)) || (!r.Reverse && key > string(r.From))
		if past && strings.HasPrefix(key, string(r.Prefix)) && len(rows) < r.Limit {
			rows = append(rows, v.rows[key])
		}
	}
	return rows
}

type takenSnapshot struct {
	id   shard.ID
	snap *Snapshot
	was  version
}

// machine runs a store beside a plain map of each version that a crash may leave.
type machine struct {
	fs       *vfs.MemFS
	store    *Store
	history  map[shard.ID][]version
	taken    []takenSnapshot
	finisher func() // Ends a flush that is held halfway.
}

var (
	modelShards   = []shard.ID{0, 255, shard.MaxShards - 1}
	modelPrefixes = []string{"{a}", "{a}\xff", "x{a}", "{ab}", "{b}"}
	modelKeys     = func() (keys [][]byte) {
		for _, prefix := range append([]string{"", "{}"}, modelPrefixes...) {
			for _, suffix := range []string{"", "\x00", "1", "2", "3", "4", "5", "\xff"} {
				keys = append(keys, []byte(prefix+suffix))
			}
		}
		return keys
	}()
	anyShard  = rapid.SampledFrom(modelShards)
	anyKey    = rapid.SampledFrom(modelKeys)
	anyEffect = rapid.Custom(func(t *rapid.T) shard.Effect {
		switch kind := rapid.IntRange(0, 19).Draw(t, "kind"); {
		case kind == 10:
			return shard.Effect{Kind: shard.DeleteTag, Key: []byte(rapid.SampledFrom([]string{"a", "ab", "b"}).Draw(t, "tag"))}
		case kind > 15:
			return shard.Effect{Kind: shard.Delete, Key: anyKey.Draw(t, "key")}
		}
		return shard.Effect{
			Kind: shard.Put, Key: anyKey.Draw(t, "key"),
			Value:     bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, rapid.SampledFrom([]int{0, 1, 9, 40, 20000}).Draw(t, "size")),
			ExpiresAt: shard.WallTime(rapid.IntRange(0, 5).Draw(t, "expires")),
		}
	})
)

func (m *machine) now(id shard.ID) version { return m.history[id][len(m.history[id])-1] }

func (m *machine) apply(t *rapid.T) {
	id := anyShard.Draw(t, "shard")
	var entries []shard.Entry
	for range rapid.IntRange(1, 3).Draw(t, "entries") {
		v := m.now(id)
		wait := rapid.SampledFrom([]shard.LogTime{0, 1, shard.RequestMemory / 2}).Draw(t, "wait")
		e := nextEntry(v.point, v.time+wait, rapid.SliceOfN(anyEffect, 0, 12).Draw(t, "effects")...)
		m.history[id] = append(m.history[id], v.after(e))
		own, err := shard.ParseEntry(bytes.Clone(e.Bytes()))
		check(t, err)
		entries = append(entries, own)
	}
	check(t, m.store.Apply(id, entries))
	for _, e := range entries {
		clear(e.Bytes()) // The store must keep no reference.
	}
}

// setExpiries gives some of a shard's strings new lifetimes, and may first drop them from the cache.
func (m *machine) setExpiries(t *rapid.T) {
	id, cold := anyShard.Draw(t, "shard"), rapid.Bool().Draw(t, "cold")
	v := m.now(id)
	var effects []shard.Effect
	for _, key := range modelKeys {
		if row := v.rows[string(key)]; row.Exists() && row.Type == shard.TypeString && rapid.Bool().Draw(t, "chosen") {
			effects = append(effects, newExpiry(string(key), string(row.Value), shard.WallTime(rapid.IntRange(0, 5).Draw(t, "expires"))))
		}
		if cold {
			m.store.cache.remove(m.store.cacheKey(m.store.shard(id).rows, key))
		}
	}
	e := nextEntry(v.point, v.time, append(effects, rapid.SliceOfN(anyEffect, 0, 2).Draw(t, "effects")...)...)
	m.history[id] = append(m.history[id], v.after(e))
	check(t, m.store.Apply(id, []shard.Entry{e}))
}

func sameRows(a, b shard.Row) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Version == b.Version && a.ExpiresAt == b.ExpiresAt && a.Type == b.Type
}

func (m *machine) checkScan(t *rapid.T, id shard.ID, r shard.Range) {
	got, position, err := m.store.Scan(id, r, nil, &Arena{})
	check(t, err)
	if want := m.now(id).scan(r); position != m.now(id).point.Position || !slices.EqualFunc(got, want, sameRows) {
		t.Fatalf("scan %+v at %d:\n got %.600s\nwant %.600s", r, position, describe(got...), describe(want...))
	}
	if sc := newScanner(id, rowSection, r, nil, &Arena{}); bytes.Compare(sc.low, sc.high) < 0 {
		_, err := m.store.scanPastDeletes(m.store.shard(id), &sc)
		check(t, err)
		if sc.finish(); !slices.EqualFunc(sc.rows, got, sameRows) {
			t.Fatalf("scan %+v past deletes:\n got %.600s\nwant %.600s", r, describe(sc.rows...), describe(got...))
		}
	}
}

func (m *machine) scan(t *rapid.T) {
	m.checkScan(t, anyShard.Draw(t, "shard"), shard.Range{
		Prefix: []byte(rapid.SampledFrom(modelPrefixes).Draw(t, "prefix")), From: anyKey.Draw(t, "from"),
		Limit: rapid.IntRange(1, 200).Draw(t, "limit"), Reverse: rapid.Bool().Draw(t, "reverse"),
	})
}

func (m *machine) expired(t *rapid.T) {
	id, now, limit := anyShard.Draw(t, "shard"), shard.WallTime(rapid.IntRange(0, 5).Draw(t, "now")), rapid.IntRange(1, 60).Draw(t, "limit")
	due := maps.Clone(m.now(id).rows)
	maps.DeleteFunc(due, func(_ string, r shard.Row) bool { return r.ExpiresAt == 0 || r.ExpiresAt > now })
	if next := m.store.NextExpiry(id); len(due) > 0 && (next == 0 || next > now) {
		t.Fatalf("the next expiry is at %d, and %d keys are due at %d", next, len(due), now)
	}
	got := settledExpired(t, m.store, id, now, limit)
	if len(got) != min(limit, len(due)) {
		t.Fatalf("expired %q, want %d of %d", got, limit, len(due))
	}
	for _, key := range got {
		if _, ok := due[string(key)]; !ok {
			t.Fatalf("%q is not due at %d, or came twice", key, now)
		}
		delete(due, string(key))
	}
}

func (m *machine) checkCached(t *rapid.T, id shard.ID) {
	v := m.now(id)
	probes := make([]Probe, len(modelKeys))
	for i, key := range modelKeys {
		probes[i].Shard, probes[i].Key = id, key
	}
	m.store.Warm(probes)
	for i := range probes {
		p, want := &probes[i], v.rows[string(modelKeys[i])]
		if !p.Peek() {
			continue
		}
		p.Value, want.Key = bytes.Clone(p.Value), p.Key
		if p.Still() && (!sameRows(p.Row, want) || p.Position != v.point.Position) {
			t.Fatalf("the cache gave %.200s at %d, want %.200s", describe(p.Row), p.Position, describe(want))
		}
	}
}

// checkAll compares all that can be read with the model.
// checkInMemory reads as the evaluation of a write does.
func (m *machine) checkInMemory(t *rapid.T, id shard.ID) {
	for _, key := range modelKeys {
		got, err := m.store.InMemory().Lookup(id, key)
		if errors.Is(err, ErrOnDisk) {
			continue
		}
		check(t, err)
		want := m.now(id).rows[string(key)]
		if want.Key = key; !sameRows(got, want) {
			t.Fatalf("memory has %.200s, want %.200s", describe(got), describe(want))
		}
	}
}

func (m *machine) checkAll(t *rapid.T) {
	for _, id := range modelShards {
		v := m.now(id)
		if point, time := m.store.Applied(id); (progress{point, time}) != v.progress {
			t.Fatalf("applied %v at %d, want %v", point, time, v.progress)
		}
		m.checkCached(t, id)
		m.checkInMemory(t, id)
		rows, position, err := m.store.Get(id, modelKeys, nil, &Arena{})
		check(t, err)
		for i, key := range modelKeys {
			want := v.rows[string(key)]
			if want.Key = key; !sameRows(rows[i], want) || position != v.point.Position {
				t.Fatalf("got %.200s at %d, want %.200s", describe(rows[i]), position, describe(want))
			}
		}
		for _, prefix := range modelPrefixes {
			m.checkScan(t, id, shard.Range{Prefix: []byte(prefix), Limit: 3})
			m.checkScan(t, id, shard.Range{Prefix: []byte(prefix), Limit: 2, Reverse: true})
		}
		for _, key := range modelCollections {
			m.checkElements(t, id, key, shard.Walk{Expect: 3}, 3, 0)
			m.checkElements(t, id, key, shard.Walk{Prefix: []byte("s"), Expect: 2, Reverse: true}, 2, 0)
		}
		got, err := m.store.Receipts(id)
		check(t, err)
		want := slices.DeleteFunc(slices.Clone(v.receipts), func(r shard.Receipt) bool { return r.Time+shard.RequestMemory < v.time })
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("receipts:\n got %v\nwant %v", got, want)
		}
		if len(want) > 0 {
			checkRequestsBefore(t, m.store, id, want[len(want)/2].Time, want)
		}
	}
}

func (m *machine) finishFlush() {
	if m.finisher != nil {
		m.finisher()
		m.finisher = nil
	}
}

func (m *machine) flush(t *rapid.T) {
	m.finishFlush()
	check(t, m.store.Flush())
	for _, id := range modelShards {
		if got, want := m.store.Durable(id), m.now(id).point.Position; got != want {
			t.Fatalf("durable at %d after a flush, want %d", got, want)
		}
	}
}

func (m *machine) expunge(t *rapid.T) {
	m.flush(t)
	check(t, m.store.Expunge(t.Context()))
}

// startFlush leaves a shard's table frozen, before or after its ingest.
func (m *machine) startFlush(t *rapid.T) {
	m.finishFlush()
	s, id, ingestNow := m.store, anyShard.Draw(t, "shard"), rapid.Bool().Draw(t, "ingested")
	s.flusher.mu.Lock()
	f, file := s.freeze(s.shard(id)), s.disk.stage()
	if f == nil {
		s.flusher.mu.Unlock()
		return
	}
	m.finisher = func() {
		defer s.flusher.mu.Unlock()
		if !ingestNow {
			check(t, s.disk.ingest(nil, file))
		}
		s.retire(f)
	}
	purge := purger{store: s, file: file}
	check(t, purge.finish(s.writeShard(file, &purge, f)))
	if ingestNow {
		check(t, s.disk.ingest(nil, file))
	}
}

// crash checks that each shard reopens as it once was, and no earlier than it
// claimed.
func (m *machine) crash(t *rapid.T) {
	durable := map[shard.ID]shard.Position{}
	for _, id := range modelShards {
		durable[id] = m.store.Durable(id)
	}
	fs := m.fs.CrashClone(vfs.CrashCloneCfg{
		UnsyncedDataPercent: rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "unsynced"),
		RNG:                 rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
	})
	m.close(t)
	m.fs, m.store = fs, openSound(t, fs)
	for _, id := range modelShards {
		point, _ := m.store.Applied(id)
		i := slices.IndexFunc(m.history[id], func(v version) bool { return v.point == point })
		if i < 0 || point.Position < durable[id] {
			t.Fatalf("reopened at %v, but was durable at %d", point, durable[id])
		}
		m.history[id] = m.history[id][i : i+1]
	}
}

func (m *machine) close(t *rapid.T) {
	m.finishFlush()
	m.taken = nil
	check(t, m.store.Close())
}

func (m *machine) reopen(t *rapid.T) {
	m.close(t)
	m.store = openSound(t, m.fs)
}

func (m *machine) snapshot(t *rapid.T) {
	m.finishFlush()
	id := anyShard.Draw(t, "shard")
	snap, err := m.store.Snapshot(id)
	check(t, err)
	m.taken = append(m.taken, takenSnapshot{id, snap, m.now(id)})
}

// install puts back an earlier snapshot, which must have outlived all since.
func (m *machine) install(t *rapid.T) {
	if len(m.taken) == 0 {
		t.Skip("no snapshot")
	}
	m.finishFlush()
	old := m.taken[rapid.IntRange(0, len(m.taken)-1).Draw(t, "which")]
	begin := m.store.BeginInstall
	if rapid.Bool().Draw(t, "patch") {
		begin = m.store.BeginPatch
	}
	// A sweep in the background may delete leftovers under a patch, which is then refused. A node asks again.
	const mostSweeps = 3
	err := errBaseChanged
	for try := 0; try <= mostSweeps && errors.Is(err, errBaseChanged); try++ {
		m.checkAll(t)
		in := addSnapshot(t, old.snap, begin(old.id, old.snap.Point, old.snap.Time))
		err = in.Commit()
		in.Close()
	}
	check(t, err)
	m.history[old.id] = []version{old.was}
}

func (m *machine) rebase(t *rapid.T) {
	m.finishFlush()
	id := anyShard.Draw(t, "shard")
	v := m.now(id)
	origin := (v.point.Position.Generation() + 1).Origin()
	var tail []shard.Entry
	for range rapid.IntRange(0, 2).Draw(t, "tail") {
		e := nextEntry(v.point, v.time+1, rapid.SliceOfN(anyEffect, 0, 12).Draw(t, "effects")...)
		tail, v = append(tail, e), v.afterAs(e, origin)
	}
	v.point = shard.Point{Position: origin, Epoch: 1, Hash: v.point.Hash}
	check(t, m.store.Rebase(id, tail, v.point))
	m.history[id] = []version{v}
}

// TestMain lowers rapid's default, since each case opens many stores. Pass
// -rapid.checks for a longer search.
func TestMain(m *testing.M) {
	_ = flag.Set("rapid.checks", "25")
	m.Run()
}

func TestMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := &machine{fs: vfs.NewCrashableMem(), history: map[shard.ID][]version{}}
		for _, id := range modelShards {
			m.history[id] = []version{{}}
		}
		m.store = openSound(t, m.fs)
		defer func() { m.finishFlush(); _ = m.store.Close() }()
		t.Repeat(map[string]func(*rapid.T){
			"": m.checkAll, "apply": m.apply, "apply2": m.apply, "apply3": m.apply, "scan": m.scan, "expired": m.expired,
			"flush": m.flush, "begin flush": m.startFlush, "crash": m.crash, "reopen": m.reopen,
			"snapshot": m.snapshot, "install": m.install, "rebase": m.rebase, "expunge": m.expunge,
			"collect": m.collect, "collect2": m.collect, "collect3": m.collect, "elements": m.elements,
			"set expiries": m.setExpiries, "set expiries2": m.setExpiries,
		})
	})
}
