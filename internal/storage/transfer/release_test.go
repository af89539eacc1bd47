package transfer

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/storage/volume"
)

func TestAReceiverWithoutRoomFreesTheDonorsPlace(t *testing.T) {
	dial, to := serve(t, NewDonor(Options{Store: storeWith(t, testRows), MaxConcurrent: 1})), storeWith(t, 0)
	cramped := func(id shard.ID, at shard.Point, time shard.LogTime) *state.Install {
		return to.BeginShrink(id, at, time, 1)
	}
	if _, err := Fetch(t.Context(), dial, cramped, testShard, 0, nil, nil); !volume.NoRoom(err) {
		t.Fatalf("got %v, want no room", err)
	}
	_, err := Fetch(t.Context(), dial, to.BeginInstall, testShard, 0, nil, nil)
	check(t, err)
}
