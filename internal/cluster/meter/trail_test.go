package meter

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestTheShardsWrittenLastStandForTheLag(t *testing.T) {
	var trails Trails
	for i, id := range []shard.ID{0, 1, 2, 0, 3} { // A write a minute.
		at := time.Unix(int64(60*i), 0)
		trails.Applied(id, []shard.Entry{shard.Draft{Epoch: 1, Time: shard.LogTime(at.UnixMilli())}.After(shard.Point{})}, func() time.Time { return at })
	}
	if got := trails.Latest([]shard.ID{0, 1, 2, 9}, 2); !slices.Equal(got, []shard.ID{0, 2}) {
		t.Errorf("got %v", got)
	}
}
