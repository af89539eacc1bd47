package placement

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// MaxRegionFollowers is far above what one tree has been tried with.
const MaxRegionFollowers = 1000

// RegionFollowers is how many followers each group should have in each region, beside its planned members.
// Policy.Followers is then their sum or more, and the rest may be anywhere. See journal/followers-by-region.md.
type RegionFollowers map[shard.Region]int

// SetRegionFollowers changes the numbers of some regions, within Edit. The others keep what they have.
// A region may lack the nodes, since nodes that came before the order would form new groups.
func (l *Layout) SetRegionFollowers(given RegionFollowers) error {
	if l.Level < shard.Level5 {
		return errors.New(`followers by region need feature level 5; see "cascade level"`)
	}
	r, table, total := newRoster(l, nil), RegionFollowers{}, l.Policy.Followers
	open := max(len(r.open()), 1)
	has := r.followersByRegion()
	for _, region := range l.Regions() {
		table[region] = has[region] / open
	}
	maps.Copy(table, l.RegionFollowers)
	for _, region := range slices.Sorted(maps.Keys(given)) {
		n := given[region]
		if _, known := table[region]; !known {
			return fmt.Errorf("there is no region %q; the cluster has %s", region, listRegions(l.Regions()))
		}
		if n < 0 || n > MaxRegionFollowers {
			return fmt.Errorf("a shard can have 0 to %d followers in a region, not %d", MaxRegionFollowers, n)
		}
		was, ordered := l.RegionFollowers[region]
		if !ordered {
			was = ceilDiv(has[region], open)
		}
		table[region], total = n, total+n-was
	}
	l.RegionFollowers, l.Policy.Followers, l.Splitting = table, max(total, table.sum()), false
	return nil
}

func (f RegionFollowers) sum() (total int) {
	for _, n := range f {
		total += n
	}
	return total
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// LackingFollowers returns how many more nodes each region needs, if every open group is to have its followers there.
func (l *Layout) LackingFollowers() map[shard.Region]int {
	if len(l.RegionFollowers) == 0 {
		return nil
	}
	r, lacking := newRoster(l, nil), map[shard.Region]int{}
	has := r.followersByRegion()
	for region, n := range l.RegionFollowers {
		if short := n*len(r.open()) - has[region]; short > 0 {
			lacking[region] = short
		}
	}
	return lacking
}

// countSeats tells each open team where its planned members are.
func (r *roster) countSeats() {
	seated := map[shard.NodeID]bool{}
	for _, home := range r.Homes {
		for _, member := range home.Members {
			if !seated[member] && !r.Groups[home.Group].Closing {
				seated[member] = true
				r.teams[home.Group].seats[r.RegionOf(member)]++
			}
		}
	}
}

// followers returns how many of a team's nodes in a region have no planned seat.
func (t *team) followers(region shard.Region) int { return t.regions[region] - t.seats[region] }

// share is what a team counts as having of a region, when that region's nodes are dealt out.
func (r *roster) share(t *team, region shard.Region) int {
	if len(r.RegionFollowers) == 0 {
		return t.regions[region]
	}
	return t.followers(region)
}

// lacks reports that a team has fewer followers in a region than were ordered.
func (r *roster) lacks(t *team, region shard.Region) bool {
	return r.RegionFollowers[region] > max(0, t.followers(region))
}

// lacksAny reports that a team lacks followers in some region.
func (r *roster) lacksAny(t *team) bool {
	for region := range r.RegionFollowers {
		if r.lacks(t, region) {
			return true
		}
	}
	return false
}

// exceeds reports that a team would have the ordered followers in a region with one fewer, counting only those that answer.
func (r *roster) exceeds(t *team, region shard.Region) bool {
	return len(r.RegionFollowers) == 0 || t.live.regions[region]-t.seats[region] > r.RegionFollowers[region]
}

// followersByRegion counts the nodes in service, but for the open groups' planned members.
func (r *roster) followersByRegion() map[shard.Region]int {
	has := map[shard.Region]int{}
	for _, n := range r.idle {
		has[n.Region]++
	}
	for _, t := range r.teams {
		for region := range t.regions {
			has[region] += max(0, t.followers(region))
		}
	}
	return has
}

// groupsToForm returns how many groups the nodes in service fill, in every region.
func (r *roster) groupsToForm() int {
	nodes := len(r.idle)
	for _, t := range r.teams {
		nodes += len(t.nodes)
	}
	groups, has := min(nodes/r.Policy.groupSize(), r.Shards()), r.followersByRegion()
	for region, n := range r.RegionFollowers {
		if n > 0 {
			groups = min(groups, has[region]/n)
		}
	}
	return groups
}

// groupsToKeep returns how many groups may stay open. Drained and dead nodes may come back, so they count.
// One region that has the followers is enough, since the others may be waiting for new nodes.
func (r *roster) groupsToKeep() int {
	present, has := 0, r.followersByRegion()
	for _, n := range r.Nodes {
		switch r.States[n.ID] {
		case Removing:
			continue
		case Drained, Dead:
			has[n.Region]++
		}
		present++
	}
	groups := ceilDiv(present, r.Policy.groupSize())
	for region, n := range r.RegionFollowers {
		if n > 0 {
			groups = max(groups, ceilDiv(has[region], n))
		}
	}
	return groups
}
