package placement

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// chooser gives out the heavy roles, one group after another. It remembers what
// it gave, so that they spread over regions, hosts and nodes.
type chooser struct {
	spec    Spec
	regions []shard.Region // In the order that primaries rotate through them.
	turn    int            // Sync sets chosen so far.

	seats     map[shard.NodeID]int // Sync sets that a node is in.
	primaries map[shard.NodeID]int
	hostLoad  map[string]int        // Seats and region heads on a host.
	nearHead  map[shard.NodeID]bool // The nodes on the hosts of their own group's heads.

	contended  map[string]bool // Hosts.
	contention func(host string) Contention
}

func newChooser(spec Spec, nodes []Node) *chooser {
	c := &chooser{spec: spec, seats: map[shard.NodeID]int{}, primaries: map[shard.NodeID]int{}, hostLoad: map[string]int{}}
	c.contention = func(string) Contention { return 0 }
	for _, n := range nodes {
		if !slices.Contains(c.regions, n.Region) {
			c.regions = append(c.regions, n.Region)
		}
	}
	slices.SortFunc(c.regions, func(a, b shard.Region) int { return cmp.Or(AsListed(spec.Distances.Regions, a, b), byNumber(a, b)) })
	return c
}

// cost says how ill a host suits one more role. Each role that it gets raises that, so groups do not all flee to the emptiest.
func (c *chooser) cost(host string) float64 {
	return float64(leastUsual+c.contention(host)) * float64(2+c.hostLoad[host])
}

// syncSet chooses members on different hosts, primary first.
func (c *chooser) syncSet(group []Node) []shard.NodeID {
	members := c.seat(group, c.homeRegion(group), nil)
	c.count(group, members)
	return members
}

// localSeats is how many members belong in the primary's region.
func (c *chooser) localSeats() int {
	if c.spec.LocalSync {
		return shard.FullSet
	}
	return shard.FullSet - 1
}

// count notes a sync set that is drawn from these nodes.
func (c *chooser) count(group []Node, members []shard.NodeID) {
	for _, n := range group {
		if slices.Contains(members, n.ID) {
			c.seats[n.ID]++
			c.hostLoad[n.Host]++
		}
	}
	c.primaries[members[0]]++
	c.turn++
}

// seat chooses a sync set around a region. Those in keep stay, in their order,
// wherever no other node is better placed.
func (c *chooser) seat(group []Node, home shard.Region, keep []shard.NodeID) []shard.NodeID {
	local, free := c.localSeats(), slices.Clone(group)
	var members []shard.NodeID
	var chosen []Node
	for seat := range shard.FullSet {
		// Regions at equal distances are taken in turn after the home region.
		steps := func(r shard.Region) int {
			return (slices.Index(c.regions, r) - slices.Index(c.regions, home) + len(c.regions)) % len(c.regions)
		}
		belongs := func(n Node) bool { return (n.Region == home) == (seat < local) }
		n := slices.MinFunc(free, func(a, b Node) int {
			return cmp.Or(
				First(belongs(a), belongs(b)),
				cmp.Compare(c.spec.Distances.Between(home, a.Region), c.spec.Distances.Between(home, b.Region)),
				First(!c.contended[a.Host], !c.contended[b.Host]),
				First(!sharesZone(a, chosen), !sharesZone(b, chosen)),
				AsListed(keep, a.ID, b.ID),
				First(!c.nearHead[a.ID], !c.nearHead[b.ID]),
				cmp.Compare(steps(a.Region), steps(b.Region)),
				cmp.Compare(c.seats[a.ID], c.seats[b.ID]),
				cmp.Compare(c.primaries[a.ID], c.primaries[b.ID]),
				cmp.Compare(c.cost(a.Host), c.cost(b.Host)),
			)
		})
		members, chosen = append(members, n.ID), append(chosen, n)
		free = slices.DeleteFunc(free, func(other Node) bool { return other.Host == n.Host })
	}
	return members
}

// homeRegion returns the next region in turn where the group has enough hosts,
// or else the next where it has the most.
func (c *chooser) homeRegion(group []Node) shard.Region {
	var best shard.Region
	most := 0
	for i := range c.regions {
		region := c.regions[(c.turn+i)%len(c.regions)]
		if hosts := c.hostsIn(group, region); hosts > most {
			best, most = region, hosts
		}
	}
	return best
}

// hostsIn counts a group's hosts in a region, up to as many as a primary needs there.
func (c *chooser) hostsIn(group []Node, region shard.Region) int {
	there := slices.DeleteFunc(slices.Clone(group), func(n Node) bool { return n.Region != region })
	return min(countHosts(there), c.localSeats())
}

// rank orders a group whose sync sets are chosen. Every zone and host gets one rank before
// any gets a second, and hosts without a member go first. So a host's loss takes
// as little as possible of the top of a tree.
func (c *chooser) rank(group []Node) []shard.NodeID {
	var followers []Node
	var members []shard.NodeID
	round := map[shard.NodeID]int{}
	hostFollowers, hostMembers := map[string]int{}, map[string]int{}
	for _, n := range group {
		if c.seats[n.ID] > 0 {
			members = append(members, n.ID)
			hostMembers[n.Host]++
			continue
		}
		followers = append(followers, n)
		round[n.ID] = hostFollowers[n.Host]
		hostFollowers[n.Host]++
	}
	slices.SortStableFunc(followers, func(a, b Node) int {
		return cmp.Or(
			cmp.Compare(round[a.ID], round[b.ID]),
			cmp.Compare(hostMembers[a.Host], hostMembers[b.Host]),
			cmp.Compare(c.hostLoad[a.Host], c.hostLoad[b.Host]),
		)
	})
	zonesInTurn(followers)
	ranks, headed := make([]shard.NodeID, 0, len(group)), map[shard.Region]int{}
	for _, n := range followers {
		if ranks = append(ranks, n.ID); headed[n.Region] < heads {
			headed[n.Region]++
			c.hostLoad[n.Host]++
		}
	}
	return append(ranks, members...)
}
