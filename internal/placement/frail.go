package placement

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A group is frail if its second region is a single machine, whose death would stop all of the
// group's writes (S12). The planner rather has fewer, larger groups than a frail one.

// frail reports that these nodes are in two regions, and in one of them on a single host.
func frail(nodes []Node) bool {
	first, several := map[shard.Region]string{}, map[shard.Region]bool{}
	for _, n := range nodes {
		if host, seen := first[n.Region]; !seen {
			first[n.Region] = n.Host
		} else if host != n.Host {
			several[n.Region] = true
		}
		if len(first) > 2 {
			return false
		}
	}
	return len(first) == 2 && len(several) < 2
}

// Frail reports that a shard needs two regions, and would have one without a single host.
func (l *Layout) Frail(id shard.ID) bool {
	if !l.NeedsTwoRegions(id) {
		return false
	}
	var nodes []Node
	for _, holder := range l.Holders(id) {
		if n, _ := l.Node(holder); l.HasCopy(id, holder) {
			n.Host = cmp.Or(n.Host, string(n.ID)) // As in SameHost.
			nodes = append(nodes, n)
		}
	}
	return frail(nodes)
}

// sturdy reports that these nodes are in two regions after the loss of any one machine.
func sturdy(nodes []Node) bool { return !sameRegion(nodes) && !frail(nodes) }

// steadiedBy reports that the crew is frail, and would not be with n.
func (c *crew) steadiedBy(n Node) bool {
	return frail(c.nodes) && !frail(append(slices.Clip(c.nodes), n))
}

// sturdyWithout reports that the crew would be sturdy if n left.
func (c *crew) sturdyWithout(n Node) bool {
	return sturdy(slices.DeleteFunc(slices.Clone(c.nodes), func(other Node) bool { return other.ID == n.ID }))
}

// needlesslyFrail reports that a team is frail, and that the cluster has the machines for one that is not.
// Drained and dead nodes may come back, so they count for the team.
func (r *roster) needlesslyFrail(t *team) bool {
	return !r.LocalSync && frail(r.withResting(t)) && sturdy(r.inService())
}

// frailTeams returns the open teams that are needlessly frail.
func (r *roster) frailTeams() []*team {
	return slices.DeleteFunc(r.open(), func(t *team) bool { return !r.needlesslyFrail(t) })
}

// withResting returns a team's nodes, and those of its group that are drained or dead.
func (r *roster) withResting(t *team) []Node {
	nodes := slices.Clip(t.nodes)
	for _, id := range r.Groups[t.group].Nodes {
		if n, _ := r.Node(id); r.States[id] == Drained || r.States[id] == Dead {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// closeFrail closes a frail group that no transfer has steadied. Its shards and then its nodes go
// to the others. That copies much, so it waits until the groups are otherwise at rest.
func (r *roster) closeFrail() {
	teams := r.frailTeams()
	unsettled := func(t *team) bool {
		return r.Groups[t.group].Closing && len(r.Groups[t.group].Nodes) > 0 || len(t.live.nodes) < len(t.nodes)
	}
	if len(teams) == 0 || len(r.Transfers) > 0 || slices.ContainsFunc(r.teams, unsettled) {
		return
	}
	smallest := slices.MinFunc(teams, func(a, b *team) int { return cmp.Compare(len(a.nodes), len(b.nodes)) })
	if slices.ContainsFunc(r.open(), func(t *team) bool { return t != smallest && t.afar && !t.lame() }) {
		r.close(smallest)
	}
}
