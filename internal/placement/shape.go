package placement

import "slices"

// treeShape is the tree of a group's nodes in one region, which it knows by their ranks there (T1).
// The first node of each zone joins a heap under the region's head, and the other nodes of that zone form a heap
// under it. So the stream enters each zone once. Nodes without a zone count as one, which makes a plain heap.
type treeShape struct {
	near   []Node
	fanout int
}

func (l *Layout) shapeOf(near []Node) treeShape { return treeShape{near, max(l.Fanout, 1)} }

// heapOf returns the ranks in the heap in which a rank has its parent, in order.
func (t treeShape) heapOf(rank int) []int {
	var mates, firsts []int
	for i, n := range t.near {
		if n.Zone == t.near[rank].Zone {
			mates = append(mates, i)
		}
		if !slices.ContainsFunc(firsts, func(first int) bool { return t.near[first].Zone == n.Zone }) {
			firsts = append(firsts, i)
		}
	}
	if mates[0] == rank {
		return firsts
	}
	return mates
}

// parents returns the ranks that a rank tries, best first. All are above it, so the head has none.
func (t treeShape) parents(rank int) (ranks []int) {
	add := func(r int) {
		if r < rank && !slices.Contains(ranks, r) {
			ranks = append(ranks, r)
		}
	}
	heap := t.heapOf(rank)
	at := slices.Index(heap, rank)
	parent := (at - 1) / t.fanout
	add(heap[max(parent, 0)])
	if parent > 0 {
		// Siblings get different uncles, so that no one node takes all the orphans.
		grandparent := (parent - 1) / t.fanout
		uncle := grandparent*t.fanout + 1 + (at-1)%t.fanout
		add(heap[uncle])
		add(heap[grandparent])
	}
	for deputy := range Deputies {
		add(deputy)
	}
	return ranks
}

// feeds reports that a rank is a head, or the first parent of another.
func (t treeShape) feeds(rank int) bool {
	at, mates := 0, 0
	for i, n := range t.near {
		if n.Zone == t.near[rank].Zone {
			mates++
			if i < rank {
				at++
			}
		}
	}
	return rank < heads || at*t.fanout+1 < mates
}
