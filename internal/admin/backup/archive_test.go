package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// follow runs an archiver until stop, and returns once it is ready.
func follow(t *testing.T, c *Cluster, store depot.Store, o FollowOptions) (_ *Archiver, stop func() error) {
	t.Helper()
	o.Ready = func() {}
	a, err := c.Follow(t.Context(), store, o)
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- a.Run(ctx) }()
	stop = sync.OnceValue(func() error { cancel(); return <-ended })
	t.Cleanup(func() { _ = stop() })
	awaitThat(t, "the archiver is ready", func() bool { return a.Unready() == "" })
	return a, stop
}

func awaitThat(t *testing.T, claim string, holds func() bool) {
	t.Helper()
	await(t, func() error {
		if holds() {
			return nil
		}
		return errors.New("it never held that " + claim)
	})
}

// archived returns what a restore would store.
func archived(ctx context.Context, from Origin) (table, error) {
	_, tab, err := replayed(ctx, from)
	return tab, err
}

func replayed(ctx context.Context, from Origin) (*source, table, error) {
	s, err := from.open(ctx, noCut)
	if err != nil {
		return nil, nil, err
	}
	defer s.close()
	tab, parts := table{}, firstShards(len(s.manifest.Shards))
	err = s.check(ctx, parts, io.Discard)
	for _, part := range parts {
		if err == nil {
			err = s.read(ctx, part, 1, tab.add)
		}
	}
	return s, tab, err
}

// awaitArchived waits until the archive covers the moment.
func awaitArchived(t *testing.T, store depot.Store, at time.Time) (tab table) {
	t.Helper()
	await(t, func() (err error) {
		tab, err = archived(t.Context(), Origin{store, at})
		return err
	})
	return tab
}

// unreliable is a store that can be down, or store a file and then report a failure.
type unreliable struct {
	depot.Store
	down, mute atomic.Bool
}

func (u *unreliable) Create(ctx context.Context, name string, data []byte) error {
	if u.down.Load() {
		return errors.New("the store is down")
	}
	if err := u.Store.Create(ctx, name, data); err != nil || !u.mute.Load() {
		return err
	}
	return errors.New("the answer was lost")
}

func (*unreliable) Lock(depot.Sharing) (func(), error) { return func() {}, nil }

func TestAnArchiveOutlastsItsStoreAndItsWriter(t *testing.T) {
	t.Parallel()
	c, dir := connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2}), ""), t.TempDir()
	store, rows := &unreliable{Store: depot.Folder(dir)}, table{}
	writeRound(t, c, rows, -1)
	a, stopFirst := follow(t, c, store, FollowOptions{})
	store.down.Store(true)
	writeRound(t, c, rows, 0)
	during, wanted := quietMoment(), maps.Clone(rows)
	writeRound(t, c, rows, 1)
	awaitThat(t, "the archiver tells of its lag", func() bool { return strings.Contains(a.Unready(), "behind") })
	store.mute.Store(true)
	store.down.Store(false)
	awaitArchived(t, store, during).mustEqual(t, wanted)
	awaitArchived(t, store, quietMoment()).mustEqual(t, rows)
	store.mute.Store(false)

	_, stopSecond := follow(t, c, store, FollowOptions{})
	if err := stopFirst(); !errors.Is(err, errTakenOver) {
		t.Errorf("the first archiver ended with %v", err)
	}

	// A restore keeps to what the archive held when it began.
	target := connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 3}), "")
	must(t, target.BeginRestore(t.Context(), folder(dir), false))
	wanted = maps.Clone(rows)
	writeRound(t, c, rows, 2)
	must(t, stopSecond())
	_, err := target.Restore(t.Context(), Origin{store, during}, true)
	wantError(t, err, "unfinished restore of this archive up to its end")
	_, err = target.Restore(t.Context(), folder(dir), true)
	must(t, err)
	exported(t, target).mustEqual(t, wanted)
	awaitArchived(t, store, time.Time{}).mustEqual(t, rows)
	_, err = target.Follow(t.Context(), store, FollowOptions{})
	wantError(t, err, "is of cluster")
	testArchiveDamageIsRefused(t, dir)
}

func testArchiveDamageIsRefused(t *testing.T, dir string) {
	bases, err := fs.Glob(os.DirFS(dir), baseFolder(0)+"/*")
	must(t, err)
	segments, err := fs.Glob(os.DirFS(dir), logFolder(0)+"/*")
	must(t, err)
	another, err := os.ReadFile(filepath.Join(dir, segments[0]))
	must(t, err)
	for _, name := range []string{segments[len(segments)-2], bases[0], archiveName} {
		for _, damage := range []func([]byte) []byte{
			func(b []byte) []byte { b[len(b)-1] ^= 0xff; return b },
			func(b []byte) []byte { copy(b[24:], "overwritten"); return b },
			func(b []byte) []byte { return b[:len(b)-2] },
			func([]byte) []byte { return another },
			nil,
		} {
			copied := t.TempDir()
			must(t, os.CopyFS(copied, os.DirFS(dir)))
			path := filepath.Join(copied, name)
			b, err := os.ReadFile(path)
			if must(t, errors.Join(err, os.Remove(path))); damage != nil {
				must(t, os.WriteFile(path, damage(b), 0o600))
			}
			if verdict, err := Check(t.Context(), folder(copied), io.Discard); err == nil {
				t.Errorf("%s is damaged, and %s", name, verdict)
			}
		}
	}
}

func TestAGapStartsANewBaseAndRaisesAnAlert(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, KeepLog: time.Second})
	c, o, rows := connect(t, cluster, ""), operator{t: t, dest: t.TempDir()}, table{}
	archiver := o.follow(cluster)
	writeRound(t, c, rows, 0)
	before, wanted := quietMoment(), maps.Clone(rows)
	interrupt(t, archiver)
	last := put(t, c, "filler")
	within := quietMoment()

	// No node keeps its log for the archiver.
	awaitThat(t, "the logs are trimmed", func() bool {
		for range 16 {
			must(t, c.write(t.Context(), shard.Op{Kind: shard.OpPut, Key: []byte("filler"), Value: make([]byte, shard.MaxValueBytes)}))
		}
		result := c.router.Do(t.Context(), &wire.Request{Verb: wire.Follow, After: last - 1, MaxAge: shard.MaxAge}, route.Plan{})
		return result.Err != nil && result.Err.Code == wire.Trimmed
	})
	must(t, c.write(t.Context(), shard.Op{Kind: shard.OpDelete, Key: []byte("filler")}))
	writeRound(t, c, rows, 1)
	addr := devclustertest.FreeAddr(t)
	archiver = o.follow(cluster, "--http", addr)
	writeRound(t, c, rows, 2)
	response, err := http.Get("http://" + addr + "/metrics")
	must(t, err)
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body)
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	must(t, err)
	for _, name := range regexp.MustCompile(`cascade_archive_\w+`).FindAll(rules, -1) {
		if !bytes.Contains(metrics, name) {
			t.Errorf("an alert names %s, which the archiver does not export", name)
		}
	}
	if !regexp.MustCompile(`\ncascade_archive_last_gap_timestamp_seconds [1-9]`).Match(metrics) {
		t.Errorf("no metric tells of the gap:\n%.1000s", metrics)
	}
	interrupt(t, archiver)
	o.refuses("but for a gap between", "restore", nil, "--check", "--at", within.Format(time.RFC3339Nano))
	awaitArchived(t, depot.Folder(o.dest), before).mustEqual(t, wanted)
	awaitArchived(t, depot.Folder(o.dest), time.Time{}).mustEqual(t, rows)
}

func TestRetentionDeletesOnlyWhatNoMomentNeeds(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2, Secure: true})
	c, dir, rows := connect(t, cluster, "admin"), t.TempDir(), table{}
	store := depot.Folder(dir)
	_, err := connect(t, cluster, "read-write").Follow(t.Context(), store, FollowOptions{})
	wantError(t, err, "NOPERM")
	writeRound(t, c, rows, 0)
	_, stop := follow(t, c, store, FollowOptions{Retention: MinRetention})
	writeRound(t, c, rows, 1)
	early := time.Now()
	must(t, stop())
	first, err := filepath.Glob(dir + "/group-000/*/*")
	must(t, err)

	_, stop = follow(t, c, store, FollowOptions{}) // The archive remembers its retention.
	awaitThat(t, "the first files are gone", func() bool {
		return !slices.ContainsFunc(first, func(path string) bool { _, err := os.Stat(path); return err == nil })
	})
	writeRound(t, c, rows, 2)
	must(t, stop())
	horizon := shard.WallTime(time.Now().Add(-MinRetention).UnixMilli())
	s, err := folder(dir).open(t.Context(), noCut)
	if must(t, err); s.covers.from > horizon {
		t.Errorf("the archive should reach back to %s, and %s", timeText(horizon), s.covers)
	}
	_, err = archived(t.Context(), Origin{store, time.UnixMilli(int64(s.covers.from))})
	must(t, err)
	_, err = archived(t.Context(), Origin{store, early.Add(-MinRetention)})
	wantError(t, err, "does not hold")
	awaitArchived(t, store, time.Time{}).mustEqual(t, rows)
}

func TestEveryMomentIsAPrefixOfTheHistoryThroughFailovers(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 4})
	c, store := connect(t, cluster, ""), depot.Folder(t.TempDir())
	client, err := cascade.Dial(t.Context(), strings.Join(cluster.Addrs(), ","), cascade.Options{Timeout: time.Minute})
	must(t, err)
	defer client.Close()
	var h history
	running, stopWriting := context.WithCancel(t.Context())
	writers, running := errgroup.WithContext(running)
	defer stopWriting()
	for range 4 {
		writers.Go(func() (err error) {
			for err == nil && clock.Sleep(running, time.Millisecond) == nil {
				if err = h.write(t.Context(), client); errors.Is(err, cascade.ErrOverloaded) {
					err = nil // It wrote nothing.
				}
			}
			return err
		})
	}
	a, stop := follow(t, c, store, FollowOptions{})
	var moments []time.Time
	var lag, missed, extra time.Duration
	for _, harm := range []func(*devcluster.Process){(*devcluster.Process).Kill, (*devcluster.Process).Pause} {
		victim := primaryOf(t, cluster, c, 0)
		harm(victim.Process)
		defer victim.Resume()
		for range 15 {
			time.Sleep(segmentEvery / 10)
			moments, lag = append(moments, time.Now()), max(lag, a.Coverage().Lag)
		}
	}
	stopWriting()
	must(t, writers.Wait())
	awaitArchived(t, store, time.Now())
	_ = stop() // The paused node may hold up its last reads, which this test does not need.

	for _, at := range moments {
		s, rows, err := replayed(t.Context(), Origin{store, at})
		must(t, err)
		for id, r := range s.replays {
			s.manifest.Shards[id].Position = r.last.Position
		}
		rows.mustEqual(t, h.at(s.manifest))
		for _, w := range h.writes {
			switch {
			case w.Position > s.replays[w.Shard].last.Position:
				missed = max(missed, at.Sub(w.ended))
			case !w.mayBeUnlogged():
				extra = max(extra, w.began.Sub(at))
			}
		}
	}
	t.Logf("of %d writes, a moment missed one from %v before it, and had one from %v after it; the lag reached %v", len(h.writes), missed, extra, lag)
	if extra > dateError {
		t.Error("a moment has a later write")
	}
}

func TestANewGenerationIsAGap(t *testing.T) {
	e, store := newEmptied(t), depot.Folder(t.TempDir())
	a, _ := follow(t, e.Cluster, store, FollowOptions{})
	e.resume(t)
	awaitThat(t, "every shard has a new base", func() bool {
		rows, _ := archived(t.Context(), Origin{Store: store})
		return maps.Equal(rows, e.rows) && a.Coverage().LastGap.Unix() > 0
	})
}
