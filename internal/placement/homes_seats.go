package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file gives each home's shards a sync set in its region, within whichever group holds them. That copies nothing.

// byHomeRegion sorts shards by where their homes point. It also returns those regions in order, and the free shards.
func byHomeRegion(ids []shard.ID, homes []shard.Home) (homed map[shard.Region][]shard.ID, regions []shard.Region, free []shard.ID) {
	homed = map[shard.Region][]shard.ID{}
	for _, id := range ids {
		if region := homes[id].Region; region != "" {
			homed[region] = append(homed[region], id)
		} else {
			free = append(free, id)
		}
	}
	return homed, slices.Sorted(maps.Keys(homed)), free
}

// setsEach is how many sync sets a group has in each of the regions that its homes point at.
func (p Policy) setsEach(regions int) int { return max(1, p.SyncSets/regions) }

// wantedRegion returns where a sync set's primary belongs.
func (l *Layout) wantedRegion(set Home) shard.Region {
	return cmp.Or(set.Region, l.RegionOf(set.Members[0]))
}

func (l *Layout) join(id shard.ID, set Home) {
	l.Homes[id].Members, l.Homes[id].Region = set.Members, set.Region
}

// send is join for a shard that should go at once.
func (l *Layout) send(id shard.ID, set Home) {
	l.join(id, set)
	l.Homes[id].Ordered = true
}

// noteArrivals ends the hurry of the shards that have their planned members, and of those that a fault has hit on their way.
func (l *Layout) noteArrivals(facts Facts) {
	for i, home := range l.Homes {
		if id := shard.ID(i); home.Ordered {
			members := facts.SyncSet(id)
			arrived := len(members) == shard.FullSet && len(l.StepsToward(id, members, home.Members)) == 0
			l.Homes[id].Ordered = !arrived && !slices.ContainsFunc(home.Members, func(n shard.NodeID) bool { return absent(facts, n) })
		}
	}
}

func (h Home) sameSet(other Home) bool {
	return h.Region == other.Region && slices.Equal(h.Members, other.Members)
}

// seatHomes puts each home's shards into a sync set in its region. All other shards of their
// group join those sets, also if their own region has no node, since every further set costs frames and fsyncs.
func (l *Layout) seatHomes(facts Facts) {
	if len(l.RegionHomes) == 0 {
		return
	}
	l.noteArrivals(facts)
	groups, homes := l.plannedSets(), l.homeOfEach()
	c := l.chooser(groups, facts)
	for _, sets := range groups {
		slices.SortStableFunc(sets, func(a, b plannedSet) int { return cmp.Compare(len(b.shards), len(a.shards)) })
		var ids []shard.ID
		for _, set := range sets {
			ids = append(ids, set.shards...)
		}
		var kept []Home
		homed, regions, free := byHomeRegion(ids, homes)
		for _, region := range regions {
			there := l.setsIn(facts, c, sets, region, homed[region], l.Policy.setsEach(len(regions)))
			l.confine(homed[region], there)
			if kept = append(kept, there...); there == nil {
				free = append(free, homed[region]...)
			}
		}
		l.confine(free, kept)
	}
}

// setsIn returns up to so many of a group's sync sets that belong in a region. It makes those
// that are missing, if it can, and gives each its share of these shards.
func (l *Layout) setsIn(facts Facts, c *chooser, sets []plannedSet, region shard.Region, ids []shard.ID, most int) (there []Home) {
	for _, set := range sets {
		if l.wantedRegion(set.Home) == region && len(there) < most {
			there = append(there, set.Home)
		}
	}
	had, group := len(there), sets[0].Group
	for len(there) < min(most, len(ids)) && c.hostsIn(l.staying(group), region) > 0 {
		nodes := l.eligible(facts, group, ids, nil)
		if countHosts(nodes) < shard.FullSet || c.hostsIn(nodes, region) == 0 {
			break
		}
		set := Home{Members: c.seat(nodes, region, nil)}
		if slices.ContainsFunc(there, set.sameSet) {
			break
		}
		c.count(nodes, set.Members)
		there = append(there, set)
	}
	if len(there) > had {
		for i, id := range ids {
			l.send(id, there[i%len(there)])
		}
	}
	return there
}

// confine deals out to some sync sets, if there are any, the shards that are in none of them.
func (l *Layout) confine(ids []shard.ID, sets []Home) {
	for i, id := range ids {
		if len(sets) > 0 && !slices.ContainsFunc(sets, l.Homes[id].sameSet) {
			l.send(id, sets[i%len(sets)])
		}
	}
}
