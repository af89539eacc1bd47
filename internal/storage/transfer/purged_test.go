package transfer

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/shard"
)

// smallDisk makes a store keep its files small.
type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 64 << 20}, nil
}

func TestDeletedRowsTravelOnlyWithTheirAgeAndUntilTheyAreOverdue(t *testing.T) {
	from := fill(t, open(t, smallDisk{vfs.NewMem()}, "state"), 2*testRows, testValue)
	row, err := from.Lookup(testShard, key(0))
	check(t, err)
	deleted := bytes.Clone(row.Value[:32])
	check(t, from.Expunge(t.Context()))
	point, now := from.Applied(testShard)
	check(t, from.Apply(testShard, []shard.Entry{shard.Draft{Epoch: 2, Time: now, Effects: []shard.Effect{{Kind: shard.Delete, Key: key(0)}}}.After(point)}))
	until := time.Now().Add(-time.Hour)
	for _, overdue := range []bool{false, true} {
		dir := t.TempDir()
		donor, to := NewDonor(Options{Store: from, Purged: func() (time.Time, bool) { return until, overdue }}), open(t, vfs.Default, dir)
		_, purged, err := FetchFiles(t.Context(), serve(t, donor), to.BeginShipment, testShard, 0, nil, nil)
		if check(t, err); contents(t, to) != contents(t, from) {
			t.Fatal("the copy differs")
		}
		came := filesHold(dir, deleted)
		if dated := purged.Sub(until).Abs() < time.Minute; came == overdue || dated == overdue {
			t.Errorf("overdue: %t; the deleted value came: %t, with the time %v", overdue, came, purged)
		}
	}
}

func TestASlowReaderDoesNotKeepOldFiles(t *testing.T) {
	donor := NewDonor(Options{Store: storeWith(t, testRows), Budget: rate.NewLimiter(testRows*testValue, chunkBytes), MaxAge: 100 * time.Millisecond})
	_, err := Read(t.Context(), serve(t, donor), testShard, 0, func(shard.Row) error { return nil }, nil)
	if !errors.Is(err, ErrRefused) {
		t.Errorf("a read of about a second gave %v", err)
	}
}
