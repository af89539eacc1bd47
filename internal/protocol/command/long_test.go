package command

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestLongBatchSeesItsOwnEffects(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(1, 1)), map[string]int64{}
	ops, want := make([]shard.Op, shard.MaxBatchKeys), map[int]int64{}
	for i := range ops {
		tag := fmt.Sprint(random.IntN(3))
		key := fmt.Sprintf("{%s}%d", tag, random.IntN(10))
		switch ops[i].Key = []byte(key); random.IntN(50) {
		case 0:
			ops[i] = shard.Op{Kind: shard.OpDeleteTag, Key: []byte(tag)}
			for key := range counts {
				if strings.HasPrefix(key, "{"+tag) {
					counts[key] = 0
				}
			}
		case 1, 2, 3:
			ops[i].Kind, counts[key] = shard.OpDelete, 0
		default:
			counts[key]++
			ops[i].Kind, ops[i].Number, want[i] = shard.OpIncrement, 1, counts[key]
		}
	}
	_, outcome := Evaluate(ops, func([]byte) shard.Row { return shard.Row{} }, 1, 0)
	for i, sum := range want {
		if outcome.Results[i] != sum {
			t.Fatalf("increment %d gave %d, want %d", i, outcome.Results[i], sum)
		}
	}
}
