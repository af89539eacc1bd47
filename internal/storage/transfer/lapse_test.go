package transfer

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/lab/wait"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
)

// fetchPastMaxAge stands still after its first chunk, calls meanwhile, and lets the donor's snapshot reach its greatest age.
func fetchPastMaxAge(t *testing.T, from, to *state.Store, meanwhile, afterwards func()) error {
	donor := NewDonor(Options{Store: from, MaxAge: time.Hour, Renews: true})
	donor.silence = time.Hour
	var serving sync.WaitGroup
	defer serving.Wait()
	dial := func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		serving.Go(func() { _ = donor.Serve(t.Context(), far, nil) })
		return near, nil
	}
	stall := sync.OnceFunc(func() {
		meanwhile()
		var snap *state.Snapshot
		donor.mu.Lock()
		for _, ses := range donor.sessions {
			snap = ses.snapshot
			ses.lapse.Reset(0)
		}
		donor.mu.Unlock()
		awaitThat(t, "the snapshot is closed", func() bool {
			_, _, err := snap.Read(nil, nil, 1)
			return errors.Is(err, state.ErrClosed)
		})
		afterwards()
	})
	_, err := Fetch(t.Context(), dial, to.BeginInstall, testShard, 0, func(int) { stall() }, nil)
	return err
}

var awaitThat = wait.Poll{Every: time.Millisecond, For: time.Minute}.Until

func filesHold(dir string, value []byte) bool {
	files, _ := filepath.Glob(filepath.Join(dir, "*"))
	return slices.ContainsFunc(files, func(path string) bool {
		data, _ := os.ReadFile(path)
		return bytes.Contains(data, value)
	})
}

func deleteFirstKey(t *testing.T, store *state.Store) {
	point, now := store.Applied(testShard)
	check(t, store.Apply(testShard, []shard.Entry{shard.Draft{Epoch: 2, Time: now, Effects: []shard.Effect{{Kind: shard.Delete, Key: key(0)}}}.After(point)}))
}

func TestASlowCopyKeepsNoDeletedRowAtEitherEnd(t *testing.T) {
	fromDir, toDir := t.TempDir(), t.TempDir()
	from := fill(t, open(t, vfs.Default, fromDir), testRows, testValue)
	row, err := from.Lookup(testShard, key(0))
	check(t, err)
	deleted := bytes.Clone(row.Value[:32])
	err = fetchPastMaxAge(t, from, open(t, vfs.Default, toDir), func() {
		deleteFirstKey(t, from)
		if check(t, from.Expunge(t.Context())); !filesHold(fromDir, deleted) {
			t.Error("the search does not find what the snapshot keeps")
		}
	}, func() {
		awaitThat(t, "the donor drops the row", func() bool { return !filesHold(fromDir, deleted) })
	})
	if kept := filesHold(toDir, deleted); kept || !errors.Is(err, ErrTooSlow) {
		t.Errorf("the fetch gave %v, and the receiver has the row: %t", err, kept)
	}
}

func TestAQuietShardIsCopiedHoweverLongThatTakes(t *testing.T) {
	from, to := storeWith(t, testRows), storeWith(t, 0)
	if check(t, fetchPastMaxAge(t, from, to, func() {}, func() {})); contents(t, to) != contents(t, from) {
		t.Error("the copy differs")
	}
}

func TestAWrittenShardIsCopiedHoweverLongThatTakes(t *testing.T) {
	bug := knownbug.Always(t, "written-shard-too-slow-to-copy", "--erase-within allows no more")
	from, to := storeWith(t, testRows), storeWith(t, 0)
	if err := fetchPastMaxAge(t, from, to, func() { deleteFirstKey(t, from) }, func() {}); err != nil {
		bug.Error(err)
	}
	_, err := Fetch(t.Context(), serve(t, NewDonor(Options{Store: from, MaxAge: time.Hour})), to.BeginInstall, testShard, 0, nil, nil)
	if check(t, err); contents(t, to) != contents(t, from) {
		t.Error("with time enough, the copy differs")
	}
}

func TestNoHoldOfTheLogOutlastsTheTimeForErasure(t *testing.T) {
	const maxAge = 16 * time.Second
	entries, store := []shard.Entry{shard.Draft{Epoch: 1}.After(shard.Point{})}, storeWith(t, 0)
	check(t, store.Apply(testShard, entries))
	hold := func(_ shard.ID, _ shard.Position, ttl time.Duration) {
		if ttl > maxAge/8 {
			t.Errorf("the log is held for %v", ttl)
		}
	}
	dial := serve(t, NewDonor(Options{Store: store, Log: logWith(t, shard.Point{}, entries), MaxAge: maxAge, Renews: true, Hold: hold}))
	at, err := Fetch(t.Context(), dial, storeWith(t, 0).BeginInstall, testShard, 0, nil, nil)
	check(t, err)
	check(t, FetchPast(t.Context(), []Dial{dial}, logWith(t, shard.Point{}, nil), testShard, at, keepAll, func(int) {}))
}
