package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// roll lists the nodes that a shard's questions go to. A cohort's shards nearly always have the same
// witnesses, so it keeps the last roll that one of them has worked out. None is changed in place.
type roll struct {
	layout     *placement.Layout
	witnesses  []shard.NodeID
	informants []shard.NodeID
	checkers   checkers
	// withExcused is the witnesses, and the holders that were left out of them.
	withExcused []shard.NodeID
	// earlier is the witnesses, and the nodes that are still excused. It outlasts a change of the holders.
	earlier []shard.NodeID
	next    shard.NodesDigest // Of the layout's witnesses.
}

func (s *Set) roll() *roll {
	r := &s.cohort.roll
	witnesses, _ := s.witnessList()
	if r.layout == s.host.Layout && slices.Equal(r.witnesses, witnesses) {
		return r
	}
	*r = roll{layout: s.host.Layout, witnesses: witnesses, informants: s.host.Layout.Keepers(s.copy.ID), checkers: s.listCheckers(witnesses)}
	r.next, r.withExcused = shard.DigestOf(s.host.Layout.Witnesses(s.copy.ID)), witnesses
	holders := s.host.Layout.Holders(s.copy.ID)
	if containsAll(holders, witnesses) {
		r.withExcused = holders
	}
	r.earlier = union(witnesses, slices.DeleteFunc(slices.Clone(holders), func(node shard.NodeID) bool { return !s.host.Layout.Excused[node] }))
	for _, node := range slices.Concat(shard.Nodes(s.copy.Config().Members), witnesses) {
		if !slices.Contains(r.informants, node) {
			r.informants = append(r.informants, node)
		}
	}
	return r
}

func containsAll(all, some []shard.NodeID) bool {
	return !slices.ContainsFunc(some, func(node shard.NodeID) bool { return !slices.Contains(all, node) })
}

// informants returns the shard's keepers, and any member or witness that is not among them.
func (s *Set) informants() []shard.NodeID { return s.roll().informants }
