package transfer

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/wal"
)

func logWith(t *testing.T, base shard.Point, entries []shard.Entry) *wal.Log {
	log, err := wal.Open(wal.Options{FS: vfs.NewMem(), Dir: "log", Cluster: "test"})
	check(t, err)
	t.Cleanup(func() { check(t, log.Close()) })
	log.Reset(testShard, base)
	log.Append(testShard, entries)
	return log
}

func keepAll(shard.Entry) bool { return true }

func TestFetchPast(t *testing.T) {
	var entries []shard.Entry
	for last := (shard.Point{}); len(entries) < 100; last = entries[len(entries)-1].Point {
		entries = append(entries, shard.Draft{Epoch: 1, Effects: []shard.Effect{{Kind: shard.Put, Key: key(0), Value: make([]byte, 10_000)}}}.After(last))
	}
	store := open(t, vfs.NewMem(), "state")
	check(t, store.Apply(testShard, entries))
	dial := serve(t, NewDonor(Options{Store: store, Log: logWith(t, entries[19].Point, entries[20:])}))
	snapshot := entries[89].Point
	for own, base := range map[int]shard.Position{0: 20, 30: 30, 90: 0} {
		log := logWith(t, shard.Point{}, entries[:own])
		check(t, FetchPast(t.Context(), []Dial{dial}, log, testShard, snapshot, keepAll, func(int) {}))
		if got := log.Extent(testShard); got.Base.Position != base || got.Last != snapshot {
			t.Errorf("a log of %d entries became %+v", own, got)
		}
	}
	for _, tooOld := range []shard.Position{21, 60, 90} {
		log, keep := logWith(t, shard.Point{}, nil), func(e shard.Entry) bool { return e.Position > tooOld }
		check(t, FetchPast(t.Context(), []Dial{dial}, log, testShard, snapshot, keep, func(int) {}))
		if got := log.Extent(testShard); got.Base != entries[tooOld-1].Point || got.Last != snapshot {
			t.Errorf("without the entries up to %d, the log became %+v", tooOld, got)
		}
	}

	snapshot.Hash++
	log := logWith(t, shard.Point{}, nil)
	if err := FetchPast(t.Context(), []Dial{dial}, log, testShard, snapshot, keepAll, func(int) {}); !errors.Is(err, ErrBadFrame) || log.Extent(testShard).Last.Position >= snapshot.Position {
		t.Errorf("the past of another snapshot gave %v, and the log %+v", err, log.Extent(testShard))
	}
	if err := FetchPast(t.Context(), []Dial{serve(t, NewDonor(Options{Store: store}))}, log, testShard, snapshot, keepAll, func(int) {}); !errors.Is(err, ErrRefused) {
		t.Errorf("a donor without a log gave %v", err)
	}
}

// Sending the past can outlast the snapshot's own hold.
func TestTheLogAfterASnapshotIsHeldAgainOnceItsPastIsSent(t *testing.T) {
	first := shard.Draft{Epoch: 1}.After(shard.Point{})
	entries := []shard.Entry{first, shard.Draft{Epoch: 1}.After(first.Point)}
	store, snapshot := open(t, vfs.NewMem(), "state"), entries[1].Point
	check(t, store.Apply(testShard, entries))
	var held atomic.Uint64
	dial := serve(t, NewDonor(Options{Store: store, Log: logWith(t, shard.Point{}, entries), Hold: func(_ shard.ID, after shard.Position, ttl time.Duration) {
		if ttl >= holdTime {
			held.Store(uint64(after))
		}
	}}))
	check(t, FetchPast(t.Context(), []Dial{dial}, logWith(t, shard.Point{}, nil), testShard, snapshot, keepAll, func(int) {}))
	if held.Load() != uint64(snapshot.Position) {
		t.Errorf("the log is held after %d, and the snapshot is at %d", held.Load(), snapshot.Position)
	}
}

func TestTheLongestPastIsChosen(t *testing.T) {
	var entries []shard.Entry
	for last := (shard.Point{}); len(entries) < 100; last = entries[len(entries)-1].Point {
		entries = append(entries, shard.Draft{Epoch: 1}.After(last))
	}
	store := open(t, vfs.NewMem(), "state")
	check(t, store.Apply(testShard, entries))
	from := func(base int) Dial {
		return serve(t, NewDonor(Options{Store: store, Log: logWith(t, entries[base-1].Point, entries[base:])}))
	}
	gone := func(context.Context) (net.Conn, error) { return nil, net.ErrClosed }
	for want, sources := range [][]Dial{{from(20), from(20), gone}, {from(80), from(20), from(30)}, {gone, from(95), from(80)}} {
		if got := longestPast(t.Context(), sources, logWith(t, shard.Point{}, nil), testShard, entries[89].Point); got != want {
			t.Errorf("source %d was chosen, want %d", got, want)
		}
	}
}

func TestThePastGoesOnFromAnotherSource(t *testing.T) {
	var entries []shard.Entry
	for last := (shard.Point{}); len(entries) < 40; last = entries[len(entries)-1].Point {
		entries = append(entries, shard.Draft{Epoch: 1, Effects: []shard.Effect{{Kind: shard.Put, Key: key(0), Value: make([]byte, chunkBytes/4)}}}.After(last))
	}
	store, snapshot := open(t, vfs.NewMem(), "state"), entries[39].Point
	check(t, store.Apply(testShard, entries))
	first := serve(t, NewDonor(Options{Store: store, Log: logWith(t, shard.Point{}, entries)}))
	second := serve(t, NewDonor(Options{Store: store, Log: logWith(t, entries[0].Point, entries[1:])}))
	var failing net.Conn
	dial := func(ctx context.Context) (_ net.Conn, err error) {
		failing, err = first(ctx)
		return failing, err
	}
	log := logWith(t, shard.Point{}, nil)
	check(t, FetchPast(t.Context(), []Dial{dial, second}, log, testShard, snapshot, keepAll, func(int) { failing.Close() }))
	if got := log.Extent(testShard); got.Base.Position != 0 || got.Last != snapshot {
		t.Errorf("the log became %+v", got)
	}
}
