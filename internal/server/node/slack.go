package node

import (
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
