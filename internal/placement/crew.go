package placement

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// enoughRegions is how many a group needs to outlast the loss of one with no operator.
const enoughRegions = 3

// crew is some nodes, counted by region, zone and host.
type crew struct {
	nodes   []Node
	regions map[shard.Region]int
	zones   map[place]int
	hosts   map[string]int
	spread  bool // Its shards commit only in two regions (S12).
	wide    bool // They need three disks, and so should have four hosts.
}

func newCrew(spread bool) crew {
	return crew{regions: map[shard.Region]int{}, zones: map[place]int{}, hosts: map[string]int{}, spread: spread}
}

// crewOf returns those of a group's nodes that count.
func (l *Layout) crewOf(group GroupID, counts func(shard.NodeID) bool) *crew {
	c := newCrew(l.spread(group))
	for _, id := range l.Groups[group].Nodes {
		if n, _ := l.Node(id); counts(id) {
			c.add(n)
		}
	}
	return &c
}

// spread reports that a group's shards commit only in two regions.
func (l *Layout) spread(group GroupID) bool { return !l.Policy.OneRegion && l.reachesAfar(group) }

// reachesAfar reports that a group has copies in two regions, and that no operator has given one up.
func (l *Layout) reachesAfar(group GroupID) bool {
	kept := slices.DeleteFunc(slices.Clone(l.Groups[group].Nodes), func(n shard.NodeID) bool {
		return l.Newcomers[n] || l.outgoing(n) && l.States[n] != Dead && !l.hasSecondRegion()
	})
	return !l.LocalSync && !l.InOneRegion(kept)
}

func (c *crew) add(n Node) {
	c.nodes = append(c.nodes, n)
	c.regions[n.Region]++
	c.zones[placeOf(n)]++
	c.hosts[n.Host]++
}

func (c *crew) drop(n Node) {
	c.nodes = slices.DeleteFunc(c.nodes, func(other Node) bool { return other.ID == n.ID })
	c.zones[placeOf(n)]--
	if c.regions[n.Region]--; c.regions[n.Region] == 0 {
		delete(c.regions, n.Region)
	}
	if c.hosts[n.Host]--; c.hosts[n.Host] == 0 {
		delete(c.hosts, n.Host)
	}
}

// cramped reports that the crew has too few hosts for a sync set.
func (c *crew) cramped() bool { return len(c.hosts) < shard.FullSet }

// stranded reports that the crew lacks the second region that its shards need.
func (c *crew) stranded() bool { return c.spread && len(c.regions) < 2 }

// lame reports that the crew cannot make a full sync set that commits.
func (c *crew) lame() bool { return c.cramped() || c.stranded() }

// craves reports that the crew is lame, and that n has a host or a region that it needs.
func (c *crew) craves(n Node) bool {
	return c.cramped() && c.hosts[n.Host] == 0 || c.stranded() && c.regions[n.Region] == 0
}

// widenedBy reports that the crew is in too few regions, and that n is in another.
func (c *crew) widenedBy(n Node) bool {
	return len(c.regions) < enoughRegions && c.regions[n.Region] == 0
}

// spares reports that the crew has enough hosts without n.
func (c *crew) spares(n Node) bool {
	enough := shard.FullSet
	if c.wide {
		enough++
	}
	return len(c.hosts) > enough || !c.cramped() && c.hosts[n.Host] > 1
}

// canRepay reports that the crew has more nodes than another in some region, and can give one without leaving it.
func (c *crew) canRepay(other *crew) bool {
	return slices.ContainsFunc(c.nodes, func(n Node) bool { return c.regions[n.Region] > max(1, other.regions[n.Region]) })
}

// spansBy reports that the crew would be within one region without n, and is not with it.
func (c *crew) spansBy(n Node) bool { return c.regions[n.Region] == 1 && len(c.regions) <= 2 }

// running reports that the nodes of a group that answer can make a full sync set that commits.
func (l *Layout) running(facts Facts, group GroupID) bool {
	return !l.crewOf(group, facts.Answered).lame()
}

// stopped reports that a group cannot, and that this is no short silence.
func (l *Layout) stopped(facts Facts, group GroupID) bool {
	return l.crewOf(group, func(n shard.NodeID) bool { return !absent(facts, n) }).lame()
}
