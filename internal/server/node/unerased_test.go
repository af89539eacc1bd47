package node

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/storage/transfer"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// claimAfterAPurge returns how far a node with one copy says that it has erased, once a purge has followed the given one.
func claimAfterAPurge(t *testing.T, n *node, proven shard.Instant, last folder.Purge) time.Time {
	n.EraseWithin, n.reads.copyViews = time.Second, make([]copyView, 1)
	n.reads.copyViews[0].own.store(freshness.Date{At: proven})
	var err error
	last.Sealed, err = n.log.Seal(t.Context())
	succeed(t, err)
	succeed(t, n.folder.SavePurge(last))
	purgeUntil(t, n, func(p folder.Purge) bool { return p.Began.After(last.Began) })
	return n.purges.erasedUntil()
}

func TestANodeClaimsNoErasurePastItsLastProof(t *testing.T) {
	n, proven := nodeWithAnEntry(t), clock.Now().Add(-10*time.Second)
	last := folder.Purge{Began: time.Now(), ErasedUntil: time.Now().Add(-time.Hour)}
	if got := claimAfterAPurge(t, n, proven, last); got.After(last.Began.Add(-9*time.Second)) || !got.After(last.ErasedUntil) {
		t.Errorf("with a proof from 10 s before the purge %+v, it claims %v", last, got)
	}
	if got := claimAfterAPurge(t, nodeWithAnEntry(t), 0, last); !got.Equal(last.ErasedUntil) {
		t.Errorf("with no proof, its claim went from %v to %v", last.ErasedUntil, got)
	}
}

func TestANodeClaimsNoErasureOfAHeldEntry(t *testing.T) {
	n, written := nodeWithAnEntry(t), time.Now().Add(-time.Hour)
	n.log.Append(0, []shard.Entry{shard.Draft{Epoch: 1, Date: shard.WallTime(written.UnixMilli())}.After(n.log.Extent(0).Last)})
	n.log.Hold(0, 1, time.Hour)
	if got := claimAfterAPurge(t, n, clock.Now(), folder.Purge{Began: time.Now()}); got.UnixMilli() != written.UnixMilli() {
		t.Errorf("it claims %v, and has an entry of %v", got, written)
	}
}

func TestANodeClaimsNoErasureOfTheFilesThatASnapshotKeeps(t *testing.T) {
	n, now := nodeWithAnEntry(t), time.Now()
	earlier := n.purges.publish(folder.Purge{Began: now.Add(-time.Hour)}).Began
	donor := transfer.NewDonor(transfer.Options{Store: n.state, Keeps: n.keepsFiles})
	near, far := net.Pipe()
	var serving sync.WaitGroup
	serving.Go(func() { _ = donor.Serve(t.Context(), far, nil) })
	var meanwhile time.Time
	_, err := transfer.Read(t.Context(), func(context.Context) (net.Conn, error) { return near, nil }, 0, 0, func(shard.Row) error {
		n.purges.publish(folder.Purge{Began: now, ErasedUntil: now})
		meanwhile = n.purges.erasedUntil()
		return nil
	}, nil)
	if serving.Wait(); err != nil || !meanwhile.Equal(earlier) {
		t.Fatalf("it claims %v, and keeps the files of %v: %v", meanwhile, earlier, err)
	}
	for ; !n.purges.erasedUntil().Equal(now); time.Sleep(10 * time.Millisecond) {
		if time.Since(now) > 2*time.Minute {
			t.Fatal("the claim stays back after the snapshot's end")
		}
	}
}

// An entry leaves the disk with the stretch that it is in, whatever later stretches it has lived through.
func TestAnOldEntryCountsOnlyAgainstItsOwnStretchOfTheLog(t *testing.T) {
	n, now := nodeWithAnEntry(t), time.Now()
	first, err := n.log.Seal(t.Context())
	succeed(t, err)
	n.log.Append(0, []shard.Entry{shard.Draft{Epoch: 1, Date: shard.WallTime(now.Add(-2 * time.Hour).UnixMilli())}.After(n.log.Extent(0).Last)})
	second, err := n.log.Seal(t.Context())
	succeed(t, err)
	succeed(t, n.folder.SavePurge(folder.Purge{Began: now.Add(-31 * time.Minute), HalfwayAt: now.Add(-61 * time.Minute), HalfwaySealed: first, Sealed: second}))
	if after := purgeUntil(t, n, func(p folder.Purge) bool { return p.HalfwaySealed > first }); !earliest(after.Pasts[:]...).IsZero() {
		t.Errorf("the newest stretch has no entry, and the record is %+v", after)
	}
}

// Each new copy holds its donor's whole log for a moment, and a turn of the log copies the held entries forward.
func TestNewCopiesInARowKeepNoEntryPastItsTime(t *testing.T) {
	n, now := nodeWithAnEntry(t), time.Now()
	for _, age := range []time.Duration{150 * time.Minute, 100 * time.Minute, 80 * time.Minute, time.Minute} {
		entries := []shard.Entry{shard.Draft{Epoch: 1, Date: shard.WallTime(now.Add(-age).UnixMilli())}.After(n.log.Extent(0).Last)}
		n.log.Append(0, entries)
		n.log.Commit(0, entries[0].Position)
		succeed(t, n.state.Apply(0, entries))
	}
	succeed(t, n.state.Flush())
	n.holdRecent(0, 0, time.Hour)
	sealed, err := n.log.Seal(t.Context())
	succeed(t, err)
	if succeed(t, n.log.Forget(t.Context(), sealed)); n.log.Extent(0).Base.Position != 3 {
		t.Errorf("the log starts after %d; the entries up to 3 are past half of the setting, and the others are held", n.log.Extent(0).Base.Position)
	}
}
