package backup

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

func TestDatesNeverGoBackOrLieAhead(t *testing.T) {
	const latest = 5000
	for stated, want := range map[shard.WallTime]shard.WallTime{1010: 1010, 900: 1001, 9000: latest, 0: latest} {
		end := tail{Through: 1000}
		e := shard.Draft{Epoch: 1, Date: stated}.After(end.Last)
		if got := end.take(e, latest); got != want || end.Through != want-1 || end.Last != e.Point {
			t.Errorf("an entry of %d got the date %d, and left %+v", stated, got, end)
		}
	}
}

// A shard's log time loses a pause, and the quiet time before a takeover.
func TestWritesKeepTheirDatesWhileTheArchiverIsAway(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 1})
	c, rows := connect(t, cluster, ""), table{}
	pause := func() {
		devcluster.PauseTogether(cluster.Processes()...)
		time.Sleep(3 * dateError)
		for _, p := range cluster.Processes() {
			p.Resume()
		}
	}
	failOver := func() {
		time.Sleep(2 * dateError)
		primaryOf(t, cluster, c, 0).Kill()
	}
	for _, fault := range []struct {
		name          string
		before, after func()
	}{{"a pause", pause, func() {}}, {"two failovers", failOver, failOver}} {
		t.Run(fault.name, func(t *testing.T) {
			store := depot.Folder(t.TempDir())
			_, stop := follow(t, c, store, FollowOptions{})
			writeRound(t, c, rows, 0)
			must(t, stop())
			fault.before()
			writeRound(t, c, rows, 1)
			beforeMistake, wanted := quietMoment(), maps.Clone(rows)
			deleteTag(t, c, rows, "u7")
			fault.after()
			writeRound(t, c, rows, 2)
			follow(t, c, store, FollowOptions{})
			awaitArchived(t, store, beforeMistake).mustEqual(t, wanted)
		})
	}
}

func TestTheArchiversOwnClockDatesNothing(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-850 * time.Millisecond, 850 * time.Millisecond} {
		cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Faults: true})
		c, store := connect(t, cluster, ""), depot.Folder(t.TempDir())
		for _, node := range cluster.Nodes {
			must(t, node.SetFaults(fault.Rules{WallOffset: offset}))
			node.Kill()
		}
		for _, node := range cluster.Nodes {
			must(t, node.Restart())
		}
		await(t, func() error { return c.write(t.Context(), shard.Op{Kind: shard.OpPut, Key: []byte("first")}) })
		a, err := c.Follow(t.Context(), store, FollowOptions{})
		must(t, err)
		// Each is a quarter of a second from a write, by the cluster's clocks.
		const margin = 250 * time.Millisecond
		w, beforeBase := &tracker{groupWriter: a.groups[0]}, time.Now().Add(offset-margin)
		put(t, c, "in the base")
		must(t, w.takeBase(t.Context(), 1))
		catchUp := func() {
			end, _ := w.tailOf(0)
			must(t, errors.Join(w.catchUp(t.Context(), end, 0), w.upload(t.Context(), w.seal(t.Context()))))
		}
		catchUp()
		put(t, c, "in the log")
		afterWrite := time.Now().Add(offset + margin)
		awaitThat(t, "the archive reaches the moment", func() bool {
			catchUp()
			return int64(w.stored.Load().through) >= afterWrite.UnixMilli()
		})
		_, err = archived(t.Context(), Origin{store, beforeBase})
		wantError(t, err, "does not hold")
		if rows, err := archived(t.Context(), Origin{store, afterWrite}); err != nil || len(rows) != 3 {
			t.Errorf("with the cluster's clocks at %v, a moment after three writes has %v: %v", offset, rows, err)
		}
		a.unlock()
		cluster.Stop()
	}
}

func TestOneNodesWrongClockDatesNothing(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Faults: true})
	c, store, rows := connect(t, cluster, ""), depot.Folder(t.TempDir()), table{}
	_, stop := follow(t, c, store, FollowOptions{})
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	wrong := cluster.Nodes[0]
	must(t, errors.Join(wrong.SetFaults(fault.Rules{WallOffset: time.Hour}), wrong.Restart()))
	awaitThat(t, "the lone node has told its time", func() bool { return c.router.TimeOfDay(0) > clock.Wall()+millis(time.Hour/2) })
	time.Sleep(attemptLife + 2*pollEvery)
	if ahead := c.now() - clock.Wall(); ahead > millis(time.Minute) {
		t.Errorf("the archiver's time is %d ms ahead", ahead)
	}
	must(t, errors.Join(cluster.Nodes[1].Restart(), cluster.Nodes[2].Restart()))
	await(t, func() error { return c.write(t.Context(), shard.Op{Kind: shard.OpPut, Key: []byte("k")}) })
	rows["k"] = cell{}
	must(t, stop())
	s, got, err := replayed(t.Context(), Origin{Store: store})
	must(t, err)
	if got.mustEqual(t, rows); s.covers.until > clock.Wall()+millis(time.Minute) {
		t.Errorf("at %s, %s", timeText(clock.Wall()), s.covers)
	}
}

func TestAPauseOfTheArchiversMachineLowersNoDate(t *testing.T) {
	const minute = 60_000
	c := oneShard(t)
	now := timeOf(t, c)
	c.time.set(now - minute) // Its clock has stood still for so long.
	c.time.set(now - minute)
	entries := []shard.Entry{shard.Draft{Date: now}.After(shard.Point{}), shard.Draft{Date: now + 60*minute}.After(shard.Point{})}
	latest, err := c.latestDate(t.Context(), 0, entries)
	if must(t, err); latest < entries[0].Date() || latest >= entries[1].Date() {
		t.Errorf("at %d, it allows dates up to %d", now, latest)
	}
}
