package shard

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// Plan bounds every config that one node has proposed under an Intent (S10).
type Plan struct {
	By    NodeID   `json:"by"`
	Drops []NodeID `json:"drops,omitempty"` // The members that some of them may leave out.
	// Witnesses are those of them all. It is zero if they differ.
	Witnesses NodesDigest `json:"witnesses,string,omitempty"`
}

// NodesDigest stands for a set of nodes.
type NodesDigest uint64

// DigestOf returns the same for any order.
func DigestOf(nodes []NodeID) (sum NodesDigest) {
	for _, node := range nodes {
		sum += NodesDigest(xxh3.HashString(string(node)))
	}
	return sum
}

// Plans has one for each proposer, in the order of their names. It is never changed in place.
type Plans []Plan

// Of returns a node's, if it has one.
func (all Plans) Of(node NodeID) (Plan, bool) {
	for _, p := range all {
		if p.By == node {
			return p, true
		}
	}
	return Plan{}, false
}

func (all Plans) covers(others Plans) bool {
	return !slices.ContainsFunc(others, func(other Plan) bool {
		p, found := all.Of(other.By)
		return !found || !hasAll(p.Drops, other.Drops) || p.Witnesses != 0 && p.Witnesses != other.Witnesses
	})
}

func (all Plans) with(others Plans) Plans {
	both := slices.Clone(all)
	for _, other := range others {
		i, found := slices.BinarySearchFunc(both, other.By, func(p Plan, by NodeID) int { return cmp.Compare(p.By, by) })
		if !found {
			both = slices.Insert(both, i, other)
			continue
		}
		p := &both[i]
		p.Drops = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.Drops, other.Drops))))
		if p.Witnesses != other.Witnesses {
			p.Witnesses = 0
		}
	}
	return both
}

func hasAll(nodes, some []NodeID) bool {
	return !slices.ContainsFunc(some, func(node NodeID) bool { return !slices.Contains(nodes, node) })
}
