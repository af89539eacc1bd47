package drill

import (
	"math/rand/v2"
	"slices"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// interiorSize is how many followers a stalled interior node should have beneath it.
const interiorSize = 40

// scene is a healthy cluster, with one shard drawn to choose victims by. A choice
// is empty if the cluster has no such node.
type scene struct {
	*survey.Survey
	shard shard.ID
	rng   *rand.Rand
}

func (s *scene) one(nodes []shard.NodeID) []shard.NodeID {
	if len(nodes) == 0 {
		return nil
	}
	return []shard.NodeID{nodes[s.rng.IntN(len(nodes))]}
}

func (s *scene) members() []shard.NodeID   { return shard.Nodes(s.Config(s.shard).Members) }
func (s *scene) primary() []shard.NodeID   { return s.members()[:1] }
func (s *scene) secondary() []shard.NodeID { return s.one(s.members()[1:]) }
func (s *scene) follower() []shard.NodeID  { return s.one(s.followers()) }

func (s *scene) followers() []shard.NodeID {
	return filter(s.Layout.Holders(s.shard), func(node shard.NodeID) bool {
		c := s.Copy(node, s.shard)
		return c != nil && c.Role == wire.Follower
	})
}

func (s *scene) parent(node shard.NodeID) shard.NodeID {
	if c := s.Copy(node, s.shard); c != nil && c.Role == wire.Follower {
		return c.Parent
	}
	return ""
}

// children returns the followers that these nodes feed directly.
func (s *scene) children(nodes []shard.NodeID) []shard.NodeID {
	return filter(s.followers(), func(f shard.NodeID) bool { return slices.Contains(nodes, s.parent(f)) })
}

// fedBy reports that one of these nodes is the parent of any of a node's copies.
func (s *scene) fedBy(node shard.NodeID, feeders []shard.NodeID) bool {
	status := s.Status[node]
	return status != nil && slices.ContainsFunc(status.Copies, func(c wire.CopyStatus) bool { return slices.Contains(feeders, c.Parent) })
}

// beneath returns the other followers whose stream passes through these nodes.
func (s *scene) beneath(nodes []shard.NodeID) []shard.NodeID {
	followers := s.followers()
	return filter(followers, func(node shard.NodeID) bool {
		if slices.Contains(nodes, node) {
			return false
		}
		for range followers { // A survey is not one moment, so it may show a cycle.
			if node = s.parent(node); slices.Contains(nodes, node) {
				return true
			}
		}
		return false
	})
}

// interior chooses the follower whose subtree is nearest to interiorSize.
func (s *scene) interior() (best []shard.NodeID) {
	var bestOff int
	for _, node := range s.followers() {
		size := len(s.beneath([]shard.NodeID{node}))
		if off := max(size-interiorSize, interiorSize-size); size > 0 && (best == nil || off < bestOff) {
			best, bestOff = []shard.NodeID{node}, off
		}
	}
	return best
}

// head chooses a follower that brings the stream into its region, and passes it on.
func (s *scene) head() []shard.NodeID {
	return s.one(filter(s.followers(), func(node shard.NodeID) bool {
		parent := s.parent(node)
		first := slices.Contains(s.members(), parent) || s.Layout.RegionOf(parent) != s.Layout.RegionOf(node)
		return first && len(s.children([]shard.NodeID{node})) > 0
	}))
}

func (s *scene) primaryRegion() []shard.NodeID { return s.regionOf(s.primary()) }

// memberZone chooses a member, and every node in its zone.
func (s *scene) memberZone() (all []shard.NodeID) {
	member := s.one(s.members())[0]
	for _, n := range s.Layout.Nodes {
		if s.Layout.SameZone(n.ID, member) {
			all = append(all, n.ID)
		}
	}
	return all
}

// outlyingRegion chooses a region with no member, or else one without the primary.
func (s *scene) outlyingRegion() []shard.NodeID {
	for _, avoid := range [][]shard.NodeID{s.members(), s.primary()} {
		near := s.regionOf(avoid)
		if far := filter(s.followers(), func(n shard.NodeID) bool { return !slices.Contains(near, n) }); len(far) > 0 {
			return s.regionOf(s.one(far))
		}
	}
	return nil
}

// regionOf returns every node that shares a region with one of these.
func (s *scene) regionOf(nodes []shard.NodeID) (all []shard.NodeID) {
	for _, n := range s.Layout.Nodes {
		if slices.ContainsFunc(nodes, func(id shard.NodeID) bool { return s.Layout.RegionOf(id) == n.Region }) {
			all = append(all, n.ID)
		}
	}
	return all
}

// syncSetsWith returns the configs that list any of these nodes.
func (s *scene) syncSetsWith(nodes []shard.NodeID) (configs []shard.Config) {
	for id := range shard.ID(s.Layout.Shards()) {
		if config := s.Config(id); listsAny(config.Members, nodes) {
			configs = append(configs, config)
		}
	}
	return configs
}

func listsAny(members []shard.Member, nodes []shard.NodeID) bool {
	return slices.ContainsFunc(members, func(m shard.Member) bool { return slices.Contains(nodes, m.Node) })
}

func filter(nodes []shard.NodeID, keep func(shard.NodeID) bool) []shard.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(n shard.NodeID) bool { return !keep(n) })
}

func without(nodes, others []shard.NodeID) []shard.NodeID {
	return filter(nodes, func(n shard.NodeID) bool { return !slices.Contains(others, n) })
}
