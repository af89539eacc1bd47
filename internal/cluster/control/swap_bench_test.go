package control

import (
	"fmt"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// BenchmarkSwapOfACohort is the store's part in the failover of a group of 63 nodes.
func BenchmarkSwapOfACohort(b *testing.B) {
	const shards = 1024
	_, c, _ := placed(b, shards)
	configs := readAll(b, c, shards)
	var witnesses []shard.NodeID
	for i := range 63 {
		witnesses = append(witnesses, shard.NodeID(fmt.Sprint("node-", i)))
	}
	for b.Loop() {
		swaps := successors(configs, configs[0].Members...)
		for i, swap := range swaps {
			swaps[i].Witnesses, swaps[i].FromWitnesses = witnesses, &shard.Witnesses{Epoch: swap.From.Epoch, Nodes: witnesses}
		}
		var err error
		configs, err = c.SwapConfigs(b.Context(), NoRestart, swaps)
		must(b, err)
	}
}
