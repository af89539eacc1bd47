package waves

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// One in stopShare of a group's nodes may be away, as may one in as many of those that it has in a region.
const stopShare = 4

// quota limits how many of some nodes are away at once. One host may always go if none is, or it never could.
type quota struct {
	limit  int
	absent int // They do not serve as it is.
}

// claim is a host's running nodes in a quota.
type claim struct {
	nodes  int
	absent int // Those of them that the quota has counted already. They may still serve other shards, be members or bear witness.
}

// planner has each host's claim on each quota.
type planner struct {
	*survey.Survey
	absent map[shard.NodeID]bool
	claims map[string]map[*quota]claim
}

func newPlanner(s *survey.Survey) *planner {
	p := &planner{Survey: s, absent: map[shard.NodeID]bool{}, claims: map[string]map[*quota]claim{}}
	for _, n := range s.Layout.Nodes {
		p.absent[n.ID] = !p.runs(n.ID)
	}
	for id := range shard.ID(s.Layout.Shards()) {
		for _, node := range s.Layout.Holders(id) {
			if !p.serves(node, id) {
				p.absent[node] = true
			}
		}
	}
	for _, group := range s.Layout.Groups {
		p.guardGroup(group.Nodes)
	}
	guarded := map[string]bool{}
	for id := range shard.ID(s.Layout.Shards()) {
		members := shard.Nodes(s.Config(id).Members)
		if cohort := fmt.Sprint(members, s.Layout.Homes[id].Members); !guarded[cohort] {
			guarded[cohort] = true
			p.guardSyncSet(id, members)
		}
	}
	return p
}

func (p *planner) runs(node shard.NodeID) bool {
	return p.Status[node] != nil && !p.Status[node].Leaving
}

func (p *planner) serves(node shard.NodeID, id shard.ID) bool {
	c := p.Copy(node, id)
	return p.runs(node) && c != nil && c.Serving
}

// limit adds a quota, toward which the absent count as away.
func (p *planner) limit(limit int, absent map[shard.NodeID]bool, nodes ...shard.NodeID) {
	q := &quota{limit: limit}
	for _, node := range nodes {
		host := p.Layout.HostOf(node)
		if p.claims[host] == nil {
			p.claims[host] = map[*quota]claim{}
		}
		c := p.claims[host][q]
		if c.nodes++; absent[node] {
			q.absent++
			c.absent++
		}
		if p.runs(node) {
			p.claims[host][q] = c
		}
	}
}

// oneOf lets a wave stop only one host of these nodes.
func (p *planner) oneOf(nodes ...shard.NodeID) { p.limit(1, nil, nodes...) }

func (p *planner) present(nodes []shard.NodeID) []shard.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(n shard.NodeID) bool { return p.absent[n] })
}

// guardGroup leaves most witnesses (S10, S13), most of each region's readers, and its head or that one's standby (T8).
func (p *planner) guardGroup(nodes []shard.NodeID) {
	p.limit(len(nodes)/stopShare, p.absent, nodes...)
	regions := map[shard.Region][]shard.NodeID{}
	for _, node := range nodes {
		regions[p.Layout.RegionOf(node)] = append(regions[p.Layout.RegionOf(node)], node)
	}
	for _, near := range regions {
		p.limit(len(near)/stopShare, p.absent, near...)
		if ranks := p.present(near); len(ranks) > 1 {
			p.oneOf(ranks[0], ranks[1])
		}
	}
}

// guardSyncSet stops one member at most, and not the follower that would take its seat.
// A planned member counts too, since it may return at any moment.
func (p *planner) guardSyncSet(id shard.ID, members []shard.NodeID) {
	p.oneOf(slices.Concat(members, p.Layout.Homes[id].Members)...)
	for i, leaver := range members {
		recruits := p.Layout.Recruits(id, slices.Delete(slices.Clone(members), i, i+1))
		if next := slices.IndexFunc(recruits, func(n shard.NodeID) bool { return p.stores(n, id) && !p.Layout.SameHost(n, leaver) }); next >= 0 {
			p.oneOf(leaver, recruits[next])
		}
	}
}

// plan puts hosts into waves, and returns too those that absent nodes leave no room for.
// A wave has one zone of each region, and the zones go in order, so a bad release is found while it is in one.
// Within a zone, the hosts in most quotas go first, so that the members do not make a tail of small waves.
func (p *planner) plan(hosts map[string]bool) (waves [][]string, held []string) {
	places := map[string]placement.Node{} // Any node of each host.
	for _, n := range p.Layout.Nodes {
		places[n.Host] = n
	}
	held = slices.SortedFunc(maps.Keys(hosts), func(a, b string) int {
		return cmp.Or(cmp.Compare(places[a].Zone, places[b].Zone), cmp.Compare(len(p.claims[b]), len(p.claims[a])), cmp.Compare(a, b))
	})
	for {
		var wave []string
		stopping, zones := map[*quota]int{}, map[shard.Region]shard.Zone{}
		held = slices.DeleteFunc(held, func(host string) bool {
			place := places[host]
			if _, chosen := zones[place.Region]; !chosen && p.fits(host, nil) {
				zones[place.Region] = place.Zone
			}
			if zones[place.Region] != place.Zone || !p.fits(host, stopping) {
				return false
			}
			for q, c := range p.claims[host] {
				stopping[q] += c.nodes - c.absent
			}
			wave = append(wave, host)
			return true
		})
		if wave == nil {
			return waves, held
		}
		slices.Sort(wave)
		waves = append(waves, wave)
	}
}

// fits reports that a host can stop, along with so many other nodes of each quota.
func (p *planner) fits(host string, stopping map[*quota]int) bool {
	for q, c := range p.claims[host] {
		if away := q.absent - c.absent + stopping[q]; away > 0 && away+c.nodes > q.limit {
			return false
		}
	}
	return true
}
