package sim

import (
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// holdings is the simulator's own record of where a shard has had copies.
type holdings struct {
	founders []shard.NodeID        // Those that have held it in every layout that a node has taken.
	served   map[shard.NodeID]bool // Those that began with it, or have ever offered it to readers.
}

func newHoldings(founders []shard.NodeID) holdings {
	h := holdings{founders: slices.Clone(founders), served: make(map[shard.NodeID]bool)}
	for _, n := range founders {
		h.served[n] = true
	}
	return h
}

func (t *truth) noteLayout(l *placement.Layout) {
	holders := l.Holders(t.id)
	t.founders = slices.DeleteFunc(t.founders, func(n shard.NodeID) bool { return !slices.Contains(holders, n) || !stays(l, n) })
}

func stays(l *placement.Layout, n shard.NodeID) bool {
	_, moves := l.Transfers[n]
	return !moves && (l.States[n] == "" || l.States[n] == placement.Dead)
}

// spansRegions reports that a shard has copies in two regions, and that no operator has given one up.
func (t *truth) spansRegions(l *placement.Layout) bool {
	counted := slices.DeleteFunc(slices.Clone(l.Holders(t.id)), func(n shard.NodeID) bool { return !stays(l, n) || l.Filling(t.id, n) })
	return !l.LocalSync && !l.Policy.OneRegion &&
		t.needed(l.Homes[t.id].Held.Regions, counted, func(nodes []shard.NodeID) bool { return distinct(nodes, l.RegionOf) > 1 })
}

// hasFourHosts leaves out the nodes whose copies are being built, and those that an operator has given up.
func (t *truth) hasFourHosts(l *placement.Layout) bool {
	counted := slices.DeleteFunc(slices.Clone(l.Keepers(t.id)), func(n shard.NodeID) bool {
		return l.Arriving(t.id, n) || l.Filling(t.id, n) || l.States[n] == placement.Removing
	})
	return t.needed(l.Homes[t.id].Held.Disks, counted, func(nodes []shard.NodeID) bool { return distinct(nodes, l.HostOf) > shard.FullSet })
}

// needed holds while the founders alone are wide enough, whatever the layout says. The layout can keep up a need only if
// the copies that have ever served are. In between it is the planner's word, which package placement checks against its own model.
func (h holdings) needed(held placement.Need, counted []shard.NodeID, wide func([]shard.NodeID) bool) bool {
	return wide(h.founders) || held != placement.NotYet && wide(counted) || held == placement.Still && wide(slices.Collect(maps.Keys(h.served)))
}

func distinct[Place comparable](nodes []shard.NodeID, placeOf func(shard.NodeID) Place) int {
	places := make(map[Place]bool)
	for _, n := range nodes {
		places[placeOf(n)] = true
	}
	return len(places)
}
