package backup

import (
	"maps"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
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
