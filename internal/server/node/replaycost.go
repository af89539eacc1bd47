package node

import (
	"context"
	"maps"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	// A snapshot counts as snapshotOverhead bytes of log, which covers its round trips and the rows that are only in memory,
	// and snapshotFactor times its files, which are compressed.
	snapshotOverhead = 8 << 20
	snapshotFactor   = 2

	// The logs are weighed every weighLogsEvery while they grow, and otherwise every weighIdleLogsEvery, since a state may shrink by itself.
	weighLogsEvery     = time.Second
	weighIdleLogsEvery = 30 * time.Second
)

// weighLogs keeps each copy told how much of its log is cheaper to send than a snapshot. A step could not find that out, since it may take the disk.
func (n *node) weighLogs(ctx context.Context) {
	var (
		told      map[shard.ID]shard.Position
		end       replica.Mark
		weighedAt time.Time
	)
	for clock.Doze(ctx, weighLogsEvery, 2*weighLogsEvery) == nil {
		unchanged := n.log.End() == end && time.Since(weighedAt) < weighIdleLogsEvery
		if unchanged || !n.serving.Load() {
			continue
		}
		end, weighedAt = n.log.End(), time.Now()
		if tails := n.cheapTails(); !maps.Equal(tails, told) {
			n.engine.step(func(c *core.Core) { c.SetCheapTails(tails) })
			told = tails
		}
	}
}

// cheapTails has only the shards whose whole logs cost more than their snapshots.
func (n *node) cheapTails() map[shard.ID]shard.Position {
	tails := map[shard.ID]shard.Position{}
	for _, id := range n.log.Shards() {
		if n.log.TailWithin(id, snapshotOverhead) == 0 {
			continue
		}
		files, _ := n.state.DiskBytes(id) // A failure stops the node.
		if position := n.log.TailWithin(id, snapshotOverhead+snapshotFactor*int64(files)); position != 0 {
			tails[id] = position
		}
	}
	return tails
}
