package backup

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAnImportReplacesMoreThanOneWriteCanLookUp(t *testing.T) {
	c := oneShard(t)
	var sets []item
	for i := range shard.MaxLookupBytes/shard.MaxValueBytes + 1 {
		key := fmt.Append(nil, "large", i)
		must(t, c.write(t.Context(), shard.Op{Kind: shard.OpPut, Key: key, Value: make([]byte, shard.MaxValueBytes)}))
		sets = append(sets, item{Row: shard.Row{Key: key, Type: shard.TypeSet}, members: []command.Member{{Name: key}}})
	}
	must(t, c.writeItems(t.Context(), sets, nil))
	var lines strings.Builder
	if _, err := c.Export(t.Context(), &lines); err != nil || strings.Count(lines.String(), `"type":"set"`) != len(sets) {
		t.Errorf("not every key is a set: %v", err)
	}
}

func TestNoDonorWaitsWhileALargeCollectionIsWrittenOut(t *testing.T) {
	c, large := oneShard(t), item{Row: shard.Row{Key: []byte("large"), Type: shard.TypeSet}}
	for i := range 3 * maxPieceMembers {
		large.members = append(large.members, command.Member{Name: fmt.Append(nil, i)})
	}
	must(t, c.writeItems(t.Context(), []item{large}, nil))
	version := put(t, c, "later")
	var streaming atomic.Bool
	c.dial = func(ctx context.Context, donor shard.NodeID) (net.Conn, error) {
		conn, err := c.dialDonor(ctx, donor)
		streaming.Store(true)
		return closingConn{conn, func() { streaming.Store(false) }}, err
	}
	var items []item
	_, err := c.readShard(t.Context(), 0, visitor(func(it item) error {
		if items = append(items, it); streaming.Load() {
			t.Errorf("the donor waits while %s is written", it.Key)
		}
		return nil
	}))
	if must(t, err); len(items) != 4 || items[3].Version != version {
		t.Errorf("got %d items, want three pieces and a string with its version", len(items))
	}
}

func TestADonorThatFailedOnceIsTrustedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{progress: io.Discard, failed: map[shard.NodeID]time.Time{}}
		c.noteFailure("n0", io.EOF)
		atFirst := c.hasFailed("n0")
		if time.Sleep(time.Hour); !atFirst || c.hasFailed("n0") {
			t.Errorf("it is asked last at first: %v, and an hour later: %v", atFirst, c.hasFailed("n0"))
		}
	})
}
