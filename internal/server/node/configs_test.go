package node

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestASwapWaitsOnlyForAnOpenCallOfItsOwn(t *testing.T) {
	open, now := openSwaps{}, shard.Instant(time.Hour)
	admits := func(epochs map[shard.ID]shard.Epoch, want ...shard.ID) *swapCall {
		t.Helper()
		batch := map[shard.ID]shard.Config{}
		for id, epoch := range epochs {
			batch[id] = shard.Config{Shard: id, Epoch: epoch}
		}
		call := open.admit(batch, now)
		if got := slices.Sorted(maps.Keys(batch)); !slices.Equal(got, want) {
			t.Fatalf("of %v it sent %v, want %v", epochs, got, want)
		}
		return call
	}
	admits(map[shard.ID]shard.Epoch{0: 2, 1: 2}, 0, 1)
	second := admits(map[shard.ID]shard.Epoch{0: 2, 1: 3, 2: 2}, 1, 2)
	second.ended.Store(true)
	admits(map[shard.ID]shard.Epoch{0: 2, 2: 2}, 2)
	now = now.Add(control.SwapRepeat)
	admits(map[shard.ID]shard.Epoch{0: 2}, 0)
}
