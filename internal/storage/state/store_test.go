package state

import (
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

func openForTest(t *testing.T) *Store {
	s := openSound(t, vfs.NewMem())
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

// rotating is a history in which position p writes key p%rotatingKeys, so that
// a position alone says what every key must hold.
const rotatingKeys = 50

func rotatingKey(i int) string { return fmt.Sprintf("{t}%02d", i) }

func checkRotating(rows []shard.Row, position shard.Position) error {
	if len(rows) != rotatingKeys {
		return fmt.Errorf("%d rows at %d", len(rows), position)
	}
	for i, row := range rows {
		want := position - (position-shard.Position(i))%rotatingKeys
		if row.Version != want || string(row.Value) != strconv.Itoa(int(want)) {
			return fmt.Errorf("at %d got %s, want version %d", position, describe(row), want)
		}
	}
	return nil
}

func TestReadersSeeExactlyTheirPosition(t *testing.T) {
	t.Parallel()
	s := openForTest(t)
	step := func() {
		next := int(s.Position(0)) + 1
		write(t, s, 0, put(rotatingKey(next%rotatingKeys), strconv.Itoa(next)))
	}
	var keys [][]byte
	for i := range rotatingKeys {
		keys = append(keys, []byte(rotatingKey(i)))
		step()
	}
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	for reader := range 4 {
		readers.Go(func() {
			var arena Arena
			for !done.Load() {
				arena.Reset()
				rows, position, err := s.Get(0, keys, nil, &arena)
				if reader%2 == 0 {
					rows, position, err = s.Scan(0, shard.Range{Prefix: []byte("{t}"), Limit: 60}, nil, &arena)
				}
				if err = errors.Join(err, checkRotating(rows, position)); err != nil {
					t.Error(err)
					return
				}
				runtime.Gosched()
			}
		})
	}
	for range 60 {
		snap, err := s.Snapshot(0)
		check(t, err)
		for i := range 70 {
			if step(); i%7 == 0 {
				s.FlushSoon()
			}
			runtime.Gosched()
		}
		install(t, snap, s, 0)
		check(t, snap.Close())
		step()
	}
}

func TestCachedReadsDoNotAllocate(t *testing.T) {
	s := openForTest(t)
	write(t, s, 0, put("flushed", "1"))
	check(t, s.Flush())
	write(t, s, 0, put("fresh", "2"))
	keys := [][]byte{[]byte("flushed"), []byte("fresh"), []byte("absent")}
	var arena Arena
	rows := make([]shard.Row, 0, len(keys))
	allocations := testing.AllocsPerRun(100, func() {
		arena.Reset()
		rows, _, _ = s.Get(0, keys, rows[:0], &arena)
	})
	if got, want := describe(rows...), `"flushed"="1"@1/0 "fresh"="2"@2/0 "absent"=""@0/0 `; allocations != 0 || got != want {
		t.Fatalf("%v allocations for %s", allocations, got)
	}
}

func TestAnswersAreBoundedInBytes(t *testing.T) {
	s, err := Open(Options{FS: vfs.NewMem(), Dir: testDir})
	check(t, err)
	defer s.Close()
	var keys [][]byte
	for i := range 5 {
		keys = append(keys, fmt.Appendf(nil, "{t}%d", i))
		write(t, s, 0, put(string(keys[i]), strings.Repeat("v", shard.MaxValueBytes)))
	}
	for _, where := range []string{"memory", "disk"} {
		_, _, err := s.Get(0, keys[:4], nil, &Arena{})
		check(t, err)
		if _, _, err := s.Get(0, keys, nil, &Arena{}); !errors.Is(err, ErrTooLarge) {
			t.Errorf("5 MiB from %s: %v", where, err)
		}
		if rows, _, err := s.Scan(0, shard.Range{Prefix: []byte("{t}"), Limit: 5}, nil, &Arena{}); err != nil || len(rows) != 1 {
			t.Errorf("a page from %s has %d rows: %v", where, len(rows), err)
		}
		check(t, s.Flush())
	}
}

func TestDataLargerThanMemory(t *testing.T) {
	t.Parallel()
	s := openForTest(t)
	const rows = 6000
	value := func(i, round int) string { return strings.Repeat(fmt.Sprint(i, round), 50+round) }
	for round := range 2 {
		for i := range rows {
			write(t, s, 0, put(fmt.Sprint("key", i), value(i, round)))
		}
		for s.Backlogged() { // Nobody asks for a flush: size alone must start it.
			runtime.Gosched()
		}
		for i := range rows {
			row, err := s.Lookup(0, fmt.Append(nil, "key", i))
			if err != nil || string(row.Value) != value(i, round) {
				t.Fatalf("round %d: %s, %v", round, describe(row), err)
			}
		}
	}
	if s.Durable(0) == 0 {
		t.Fatal("nothing was flushed")
	}
}

func TestOldIndexRowsAndReceiptsAreDropped(t *testing.T) {
	s := openForTest(t)
	const keys = 40
	for round := range 30 {
		var effects []shard.Effect
		for i := range keys {
			effects = append(effects, shard.Effect{Kind: shard.Put, Key: []byte{byte(i)}, ExpiresAt: shard.WallTime(1e12 + round)})
		}
		point, time := s.Applied(0)
		check(t, s.Apply(0, []shard.Entry{nextEntry(point, time+shard.RequestMemory/2, effects...)}))
		check(t, s.Flush())
	}
	if n := countStored(t, s, 0, expirySection); n < keys || n > 2*keys {
		t.Errorf("%d index rows for %d keys", n, keys)
	}
	if n := countStored(t, s, 0, receiptSection); n != 3 {
		t.Errorf("%d chunks of receipts, want 3", n)
	}
}

func TestExpiredGetsPastManyStaleRows(t *testing.T) {
	s := openForTest(t)
	var puts []shard.Effect
	for i := range 2 * maxStalePerCall {
		puts = append(puts, shard.Effect{Kind: shard.Put, Key: fmt.Append(nil, "{t}", i), ExpiresAt: 1})
	}
	write(t, s, 0, append(puts, shard.Effect{Kind: shard.Put, Key: []byte("due"), ExpiresAt: 2})...)
	check(t, s.Flush())
	write(t, s, 0, shard.Effect{Kind: shard.DeleteTag, Key: []byte("t")})
	if keys := settledExpired(t, s, 0, 2, 10); fmt.Sprintf("%s", keys) != "[due]" {
		t.Fatalf("expired %q", keys)
	}
}

func TestBadCallsAreRefused(t *testing.T) {
	fs := vfs.NewMem()
	s := openSound(t, fs)
	if s.Apply(0, []shard.Entry{nextEntry(shard.Point{Position: 1}, 0, put("k", "v"))}) == nil || s.Position(0) != 0 {
		t.Error("applied across a gap")
	}
	if _, _, err := s.Scan(0, shard.Range{Prefix: []byte("{t"), Limit: 1}, nil, &Arena{}); err == nil {
		t.Error("scanned without a tag")
	}
	if _, err := Open(Options{FS: fs, Dir: testDir}); err == nil {
		t.Error("opened a folder twice")
	}
	row := appendRow(nil, shard.Row{Version: 1})
	for name, chunk := range map[string][]byte{
		"cut short":        {9, 1},
		"another shard":    appendPair(nil, appendRowKey(nil, 1, []byte("k")), row),
		"wrong tag":        appendPair(nil, append(appendTagKey(nil, 0, rowSection, []byte("a")), "{b}"...), row),
		"future row":       appendPair(nil, appendRowKey(nil, 0, []byte("k")), appendRow(nil, shard.Row{Version: 2})),
		"an applied point": appendPair(nil, appendSection(nil, 0, progressSection), storedProgress{}.encode()),
		"out of order":     appendPair(appendPair(nil, appendRowKey(nil, 0, []byte("b")), row), appendRowKey(nil, 0, []byte("a")), row),
	} {
		in := s.BeginInstall(0, shard.Point{Position: 1}, 0)
		if err := in.Add(chunk); !errors.Is(err, ErrBadSnapshot) || in.Commit() == nil {
			t.Errorf("%s: %v", name, err)
		}
		in.Close()
	}
	check(t, s.Close())
	_, lookupErr := s.Lookup(0, []byte("k"))
	_, snapshotErr := s.Snapshot(0)
	for _, err := range []error{lookupErr, snapshotErr, tryWrite(s, 0), s.Flush(), s.Close()} {
		if !errors.Is(err, ErrClosed) {
			t.Errorf("after Close: %v", err)
		}
	}
}

// A reader that went to the disk may come back after a write, and must not put the
// old row over the new one.
func TestASlowReaderDoesNotCacheAnOldRow(t *testing.T) {
	s, key := openForTest(t), []byte("k")
	write(t, s, 0, put("k", "old"))
	check(t, s.Flush())
	sh := s.shard(0)
	it, err := s.disk.read(nil, search{mayWait: true})
	check(t, err)
	write(t, s, 0, put("k", "new"))
	_, err = s.fromDisk(sh, sh.view, it, shard.Row{Key: key}, &Arena{})
	check(t, it.finish(err))
	row, err := s.Lookup(0, key)
	if check(t, err); string(row.Value) != "new" {
		t.Fatalf("got %q, want the new value", row.Value)
	}
}

func TestAFlushKeepsAPageCached(t *testing.T) {
	s, newest := openForTest(t), shard.Range{Prefix: []byte("{t}"), Reverse: true, Limit: 2}
	for i := range 20 {
		write(t, s, 0, put(rotatingKey(i), "v"))
	}
	check(t, s.Flush())
	_, _, err := s.Scan(0, newest, nil, &Arena{})
	check(t, err)
	write(t, s, 0, put(rotatingKey(20), "v"), shard.Effect{Kind: shard.Delete, Key: []byte(rotatingKey(19))})
	check(t, s.Flush())

	s.disk.closed = true // Any read of the disk now fails.
	rows, _, err := s.Scan(0, newest, nil, &Arena{})
	check(t, err)
	if len(rows) != 2 || string(rows[0].Key) != rotatingKey(20) || string(rows[1].Key) != rotatingKey(18) {
		t.Fatalf("got %s, want rows 20 and 18", describe(rows...))
	}
}

func TestListsDoNotPushRowsOutOfTheCache(t *testing.T) {
	s, inMemory := openForTest(t), &Arena{MemoryOnly: true}
	write(t, s, 0, put("{u}:profile", "p"))
	value := strings.Repeat("v", 1000)
	for list := range 4 * MinMemory / len(value) / 100 {
		var rows []shard.Effect
		for i := range 100 {
			rows = append(rows, put(fmt.Sprintf("{%d}:%d", list, i), value))
		}
		write(t, s, 0, rows...)
	}
	check(t, s.Flush())
	_, _, err := s.Get(0, [][]byte{[]byte("{u}:profile")}, nil, inMemory)
	check(t, err)
}

func TestACachedRowOfAListStaysCurrent(t *testing.T) {
	s := openForTest(t)
	for _, value := range []string{"old", "new"} {
		for i := range 2 * listRows {
			write(t, s, 0, put(fmt.Sprint("{u}:", i), value))
		}
		check(t, s.Flush())
		row, err := s.Lookup(0, fmt.Append(nil, "{u}:", 2*listRows-1))
		if check(t, err); string(row.Value) != value {
			t.Fatalf("got %q, want %q", row.Value, value)
		}
	}
}
