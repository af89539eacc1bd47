package node

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/storage/state"
)

func TestReadsThatWaitForAProofKeepNoMissInLine(t *testing.T) {
	const whileCold = math.MinInt64
	store, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state"})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	r := &reads{node: &node{storage: storage{state: store}}}
	if r.places.reads.Store(maxWaitingReads / 2); !r.fetchesAside(whileCold) {
		t.Error("misses stay in line, though none waits for the device")
	}
	if r.fetching.Store(maxFetchQueue); r.fetchesAside(whileCold) {
		t.Error("misses leave the line, though the queue for the device is full")
	}
}
