package writes

import (
	"reflect"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// InMemory has nothing.
func (*bench) InMemory() replica.Rows { return rowsInUse{} }

func TestColdMembersAreReadSideBySide(t *testing.T) {
	const members, mostInTurn = 1500, 10
	b := newBench(t)
	for _, line := range []string{"hset h [ # 2 ]", "zadd z [ 7 # ]", "srem s [ # ]", "xack x g [ #-0 ]"} {
		ops := opsOf(t, hugeSize-members/2, members, line) // Half of them exist.
		want := b.prepare(shard.MaxWriteVisits)
		want.run(ops)
		got := b.prepare(shard.MaxWriteVisits)
		got.runFetching(ops, b.shard.FetchElements)
		if got.obstacle != none || !reflect.DeepEqual(got.effects, want.effects) || !reflect.DeepEqual(got.outcome, want.outcome) {
			t.Errorf("%s met the obstacle %d, and has %d effects for %d", line, got.obstacle, len(got.effects), len(want.effects))
		}
		if b.rows > mostInTurn {
			t.Errorf("%s read %d rows one by one", line, b.rows)
		}
	}
}
