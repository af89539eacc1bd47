package syncset

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// watermark is a primary's side of rule S13. A member's disk that has gone back looks
// intact, and a recovery (S9) can tell only from most of the followers or from the control
// store. So whatever half of the followers do not show in time goes to the store.
type watermark struct {
	period    shard.Instant  // Of the last poll. All of a node's shards share their frames.
	due, next shard.Position // Committed two polls ago, and one.
	witnessed shard.Position
	followers []shard.NodeID // Nearest first, under this layout and this epoch.
	layout    shard.LayoutVersion
	epoch     shard.Epoch
}

func (s *Set) tickWatermark() {
	w, period := &s.watermark, s.host.Now/shard.Instant(resendEvery)
	if committed := s.copy.Committed(); period != w.period && committed.Position > w.witnessed {
		w.period = period
		s.pollFollowers(committed)
	}
}

func (s *Set) pollFollowers(committed shard.Point) {
	w := &s.watermark
	if layout, epoch := s.host.Layout.Version, s.copy.Config().Epoch; layout != w.layout || epoch != w.epoch {
		w.followers, w.layout, w.epoch = s.nearestFollowers(), layout, epoch
	}
	current, enough := 0, max(1, (len(w.followers)+1)/2)
	for _, node := range w.followers {
		s.canvass(node, shard.Intent{Epoch: w.epoch})
		if s.testimonies.heard[node].Committed >= w.due {
			if current++; current == enough {
				break
			}
		}
	}
	if current == enough {
		w.witnessed = max(w.witnessed, w.due)
	} else if w.due > w.witnessed || len(w.followers) == 0 {
		s.host.Witness.Watermark(s.copy.ID, committed)
	}
	w.due, w.next = w.next, committed.Position
}

func (s *Set) nearestFollowers() []shard.NodeID {
	layout, members := s.host.Layout, shard.Nodes(s.copy.Config().Members)
	nodes := slices.DeleteFunc(slices.Clone(layout.Holders(s.copy.ID)), func(n shard.NodeID) bool { return slices.Contains(members, n) })
	home := layout.RegionOf(s.host.Self.Node)
	slices.SortStableFunc(nodes, func(a, b shard.NodeID) int {
		return cmp.Compare(layout.Distances.Between(home, layout.RegionOf(a)), layout.Distances.Between(home, layout.RegionOf(b)))
	})
	return nodes
}

// WatermarkIs takes the control store's answer to Witness.Watermark.
func (s *Set) WatermarkIs(p shard.Point) {
	s.watermark.witnessed = max(s.watermark.witnessed, p.Position)
	if r := s.recovery; r != nil && (r.watermark == nil || p.Position > r.watermark.Position) {
		r.watermark = &p
		s.Review()
	}
}
