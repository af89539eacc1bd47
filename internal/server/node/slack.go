package node

import (
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/device"
	"github.com/cascade-kv/cascade/internal/storage/transfer"
)

func (n *node) newSlack() *transfer.Slack {
	return transfer.NewSlack(placement.DefaultRate, placement.MostSlackRate, func() { device.Reads(n.volume.FS(), n.folder.LabelPath()) })
}

// plannedPace is the pace of a copy for which no write waits. Unless an operator has set it, it follows
// this node's slack. That says nothing of the links between regions, so a copy across one stays slow.
func (n *node) plannedPace(id shard.ID, taker shard.NodeID) int64 {
	layout := n.layout.Load()
	pace := layout.PaceOf(id, taker)
	if other, _ := layout.Node(taker); pace == 0 || layout.Policy.Rate != 0 || other.Region != n.Region {
		return pace
	}
	return n.slack.Pace()
}

const (
	// A rebuild may go rebuildFactor times as fast as a move, since a copy is missing meanwhile.
	rebuildFactor = 2
	// A shard under largeShardBytes is sent before its readers could notice.
	largeShardBytes = 16 << 20
	// A node that serves fewer reads a second has no readers to spare.
	fewReads = 100
)

// sparingReaders paces one snapshot that would have no pace, such as a wiped node's. While this
// node has readers, all that it gives share its slack.
func (s *snapshots) sparingReaders(pace transfer.Pace) transfer.Pace {
	n := s.node
	began, servedBefore := time.Now(), n.reads.served.Load()
	var sized sync.Once
	var size uint64
	return func(id shard.ID) int64 {
		sized.Do(func() { size, _ = n.state.DiskBytes(id) }) // The snapshot meets any error too.
		hasReaders := float64(n.reads.served.Load()-servedBefore) > fewReads*time.Since(began).Seconds()
		if own := pace(id); own != 0 || size < largeShardBytes || !hasReaders {
			return own
		}
		return rebuildFactor * n.slack.Pace() / s.giving.Load()
	}
}
