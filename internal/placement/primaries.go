package placement

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// evenPrimaries shares out the work within each group that has several sync sets and
// no move. It copies nothing, and the primaries get there by their usual steps.
func (l *Layout) evenPrimaries(facts Facts) {
	weights, seasoned := facts.Weights()
	homes := l.homeOfEach()
	for i, sets := range l.plannedSets() {
		group := GroupID(i)
		if len(sets) < 2 || weights == nil || !l.calm(facts, group) {
			continue
		}
		members := make([][]shard.NodeID, len(sets))
		for i, set := range sets {
			members[i] = set.Members
		}
		if i, _ := l.spreadSeat(l.staying(group), members); i < 0 {
			l.evenSets(sets, homes, weights, seasoned)
		} else {
			for _, id := range sets[i].shards {
				l.Homes[id].Members = members[i]
			}
		}
	}
}

// calm reports that a group has no move, and that all of its nodes stay and answer.
func (l *Layout) calm(facts Facts, group GroupID) bool {
	return !slices.ContainsFunc(l.Homes, func(h Home) bool { return h.Move.Stage != "" && h.involves(group) }) &&
		!slices.ContainsFunc(l.Groups[group].Nodes, func(n shard.NodeID) bool { return l.outgoing(n) || l.Newcomers[n] || !facts.Answered(n) })
}

// spreadSeat gives one seat to a node of the same region that has two fewer, as new
// nodes do. It returns the index of the set that it replaced, or -1, and that node.
func (l *Layout) spreadSeat(nodes []Node, sets [][]shard.NodeID) (int, shard.NodeID) {
	seats, leads := map[shard.NodeID]int{}, map[shard.NodeID]int{}
	for _, set := range sets {
		leads[set[0]]++
		for _, member := range set {
			seats[member]++
		}
	}
	for i, set := range sets {
		for seat, old := range set {
			for _, n := range slices.Backward(nodes) { // The lowest followers feed the fewest.
				clash := func(m shard.NodeID) bool {
					return m != old && (l.SameHost(m, n.ID) || l.SameZone(m, n.ID) && !l.SameZone(old, n.ID))
				}
				if seats[n.ID]+2 > seats[old] || l.ContendedHosts[n.Host] || n.Region != l.RegionOf(old) || seat == 0 && leads[n.ID] >= leads[old] || slices.ContainsFunc(set, clash) {
					continue
				}
				if next := slices.Replace(slices.Clone(set), seat, seat+1, n.ID); !hasSet(sets, next) {
					sets[i] = next
					return i, n.ID
				}
			}
		}
	}
	return -1, ""
}

func hasSet(sets [][]shard.NodeID, set []shard.NodeID) bool {
	return slices.ContainsFunc(sets, func(other []shard.NodeID) bool { return slices.Equal(set, other) })
}

// evenSets passes shards from heavy sync sets to light ones. A home's shards stay in its region.
func (l *Layout) evenSets(sets []plannedSet, homes []shard.Home, weights []float64, seasoned bool) {
	var ids []shard.ID
	burdens := make([]*burden, len(sets))
	for i, set := range sets {
		burdens[i], ids = &burden{home: set.Home, shards: len(set.shards), movables: set.shards}, append(ids, set.shards...)
		for _, id := range set.shards {
			burdens[i].weight += weights[id]
		}
	}
	_, regions, _ := byHomeRegion(ids, homes)
	offer := offering(burdens)
	for _, region := range append(regions, "") {
		offer(func(_ *burden, id shard.ID) bool { return homes[id].Region == region })
		there := slices.DeleteFunc(slices.Clone(burdens), func(b *burden) bool { return region != "" && l.wantedRegion(b.home) != region })
		if len(there) > 1 {
			l.evenAmong(there, weights, seasoned)
		}
	}
}

// evenAmong passes movables from the heaviest sync set to the lightest, by the rule for groups.
func (l *Layout) evenAmong(burdens []*burden, weights []float64, seasoned bool) {
	mean := meanWeight(burdens, burdens[0])
	for sources := slices.Clone(burdens); len(sources) > 0; {
		from, to := slices.MaxFunc(sources, lighter), slices.MinFunc(burdens, lighter)
		i := from.choose(to, weights, mean, false)
		if i < 0 || !seasoned && from.shards < to.shards+2 {
			sources = slices.DeleteFunc(sources, func(b *burden) bool { return b == from })
			continue
		}
		id := from.movables[i]
		from.movables = slices.Delete(from.movables, i, i+1)
		from.give(to, weights[id])
		l.join(id, to.home)
	}
}
