package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/storage/transfer"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAMovedCopyTakesOnlyARecentPastAndReportsIt(t *testing.T) {
	n, now := &node{Options: Options{EraseWithin: 3 * time.Hour}}, time.Now().Truncate(time.Second)
	aged := func(age time.Duration) shard.Entry {
		return shard.Draft{Date: shard.WallTime(now.Add(-age).UnixMilli())}.After(shard.Point{})
	}
	record := n.purges.publish(folder.Purge{ErasedUntil: now})
	if n.admitPast(aged(61*time.Minute)) || !n.purges.erasedUntil().Equal(now) {
		t.Error("it took an entry that is older than a third of the setting")
	}
	if !n.admitPast(aged(40*time.Minute)) || !n.admitPast(aged(time.Minute)) {
		t.Error("it refused an entry that feeds may ask for")
	}
	for range 2 {
		if got, want := n.purges.erasedUntil(), now.Add(-40*time.Minute); !got.Equal(want) {
			t.Errorf("it claims to have erased until %v, and has an entry of %v", got, want)
		}
		record = n.purges.publish(record)
	}
}

// nodeWithAnEntry has storage, in which one entry is logged and applied.
func nodeWithAnEntry(t *testing.T) *node {
	n := &node{Options: Options{ID: "n", Dir: t.TempDir(), EraseWithin: 3 * time.Hour, Logger: slog.New(slog.DiscardHandler)}}
	n.openVolume(t.Context())
	t.Cleanup(func() { n.close() })
	succeed(t, n.openFolder())
	_, err := n.openStorage("cluster")
	succeed(t, err)
	n.diskStatus.Store(&wire.DiskStatus{})
	entries := []shard.Entry{shard.Draft{Epoch: 1, Effects: []shard.Effect{{Kind: shard.Put, Key: []byte("k")}}}.After(shard.Point{})}
	n.log.Append(0, entries)
	n.log.Commit(0, 1)
	succeed(t, n.state.Apply(0, entries))
	return n
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// purgeUntil runs the purges until the folder's record is as wanted.
func purgeUntil(t *testing.T, n *node, wanted func(folder.Purge) bool) folder.Purge {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { n.purgeInTurn(ctx) })
	for ; ; time.Sleep(10 * time.Millisecond) {
		record, err := n.folder.LoadPurge()
		if succeed(t, err); wanted(record) {
			return record
		}
		succeed(t, ctx.Err())
	}
}

func TestTheLogIsAlsoDroppedHalfwayBetweenPurges(t *testing.T) {
	n, now := nodeWithAnEntry(t), time.Now()
	sealed, err := n.log.Seal(t.Context())
	succeed(t, err)
	before := folder.Purge{Began: now.Add(-31 * time.Minute), HalfwayAt: now.Add(-61 * time.Minute), HalfwaySealed: sealed}
	before.Pasts = [...]time.Time{now.Add(-time.Hour), {}, now.Add(-2 * time.Hour)}
	succeed(t, n.folder.SavePurge(before))
	after := purgeUntil(t, n, func(p folder.Purge) bool { return p.HalfwaySealed > sealed })
	if base := n.log.Extent(0).Base.Position; base != 1 || !after.Began.Equal(before.Began) || !earliest(after.Pasts[:]...).Equal(before.Pasts[0]) {
		t.Errorf("the log starts after %d, and the record is %+v", base, after)
	}
}

func TestTheLogOfAnUncomparedCopyIsErasedInTime(t *testing.T) {
	n := nodeWithAnEntry(t)
	n.EraseWithin = time.Second
	if succeed(t, n.keep(0, replica.Uncompared)); n.folder.Overwritten("uncompared-") != 1 {
		t.Fatal("no file was kept")
	}
	due := time.Now().Add(n.EraseWithin)
	if purgeUntil(t, n, func(p folder.Purge) bool { return p.ErasedUntil.After(due) }); n.folder.Overwritten("uncompared-") > 0 {
		t.Error("the file outlasts --erase-within")
	}
}

func TestWritesThatNoCopyHasAreErasedInTime(t *testing.T) {
	bug, n := knownbug.Limit(t, "replaced-writes-outlast-erasure", "outlasts"), nodeWithOldReplacedWrites(t)
	if n.folder.Overwritten("") > 0 {
		bug.Error("a file outlasts --erase-within")
	}
}

func TestWritesThatNoCopyHasAreKeptAndReported(t *testing.T) {
	if n := nodeWithOldReplacedWrites(t); n.folder.Overwritten("") != 2 {
		t.Error("a file was removed")
	}
}

// nodeWithOldReplacedWrites returns once the node reports both files as overdue, and has purged since they were.
func nodeWithOldReplacedWrites(t *testing.T) *node {
	n := nodeWithAnEntry(t)
	n.EraseWithin = time.Second
	succeed(t, errors.Join(n.keep(0, replica.Abandoned), n.keep(0, replica.Conflicting)))
	due := time.Now().Add(n.EraseWithin)
	purgeUntil(t, n, func(p folder.Purge) bool { return p.ErasedUntil.After(due) && n.storeStatus().Unerased == 2 })
	return n
}

func TestShippedFilesKeepTheirAgeUntilAPurge(t *testing.T) {
	n, now := nodeWithAnEntry(t), time.Now()
	record := n.purges.publish(folder.Purge{Began: now.Add(-61 * time.Minute), ErasedUntil: now.Add(-80 * time.Minute)})
	if until, overdue := n.purged(); overdue || !until.Equal(record.Began) {
		t.Errorf("its own files are purged until %v, and overdue: %t", until, overdue)
	}
	old := now.Add(-91 * time.Minute)
	n.purges.noteShipment(old)
	for range 2 {
		if until, overdue := n.purged(); !overdue || !until.Equal(old) || !n.purges.erasedUntil().Equal(old) {
			t.Errorf("with the shipment they are purged until %v, and overdue: %t", until, overdue)
		}
		record = n.purges.publish(record)
	}
	succeed(t, n.folder.SavePurge(record))
	purgeUntil(t, n, func(p folder.Purge) bool { return p.Began.After(record.Began) })
	if _, overdue := n.purged(); overdue {
		t.Error("they are overdue after a purge")
	}
}

func TestAClockThatIsSetBackErasesNoFreshSavedLog(t *testing.T) {
	n, ahead := nodeWithAnEntry(t), time.Now().Add(365*24*time.Hour)
	succeed(t, n.folder.SavePurge(folder.Purge{Began: ahead}))
	succeed(t, n.keep(0, replica.Uncompared))
	if purgeUntil(t, n, func(p folder.Purge) bool { return p.Began.Before(ahead.Add(-time.Hour)) }); n.folder.Overwritten("uncompared-") != 1 {
		t.Error("the file was removed")
	}
}

func TestFilesThatWereSlowToComeArePurgedAtOnce(t *testing.T) {
	n, now := nodeWithAnEntry(t), time.Now()
	succeed(t, n.folder.SavePurge(folder.Purge{Began: now, Shipped: now.Add(-121 * time.Minute)}))
	if after := purgeUntil(t, n, func(p folder.Purge) bool { return p.Shipped.IsZero() }); after.Sealed != 0 {
		t.Error("the log was turned early, which shortens the past of feeds")
	}
}

func TestASlowSnapshotDropsItsPaceBeforeItsTimeIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{Options: Options{EraseWithin: 3 * time.Hour}}
		for planned, hurried := range map[int64]int64{1 << 20: 0, transfer.Urgent: transfer.Urgent} {
			pace := n.untilHurried(func(shard.ID) int64 { return planned })
			early := pace(0)
			if time.Sleep(31 * time.Minute); early != planned || pace(0) != hurried {
				t.Errorf("a pace of %d was %d, and then %d", planned, early, pace(0))
			}
		}
	})
}

func TestALongCopyKeepsToItsRate(t *testing.T) {
	bug := knownbug.Always(t, "erasure-overrides-rate-and-pause", "the pace was 0")
	synctest.Test(t, func(*testing.T) {
		const planned = 1 << 20
		n := &node{Options: Options{EraseWithin: 3 * time.Hour}}
		pace := n.untilHurried(func(shard.ID) int64 { return planned })
		pace(0)
		if time.Sleep(29 * time.Minute); pace(0) != planned {
			bug.Error("the rate was dropped before a sixth of the time for erasure")
		}
		if time.Sleep(time.Hour); pace(0) != planned {
			bug.Errorf("the pace was %d", pace(0))
		}
	})
}

func TestTheLogIsDurableBeforeTheState(t *testing.T) { // T6
	n := nodeWithAnEntry(t)
	succeed(t, n.state.Flush())
	if unsynced := n.log.Unsynced(); n.state.Durable(0) != 1 || unsynced != 0 {
		t.Errorf("the state is durable up to %d, and the log has %d bytes that are not", n.state.Durable(0), unsynced)
	}
}
