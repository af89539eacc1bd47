package placement

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file says how many disks and regions a shard's writes need (S12). That follows from the
// keepers which have had a copy. Where a step of the planner would make that count stop the writes,
// or weaken them, the layout holds the need where it was. See journal/hosts-that-count.md.

// Held overrides what a shard's copies would make its writes need. Zero overrides nothing.
type Held struct {
	Disks   Need `json:"third_disk,omitempty"`
	Regions Need `json:"second_region,omitempty"`
}

// Need says whether a write needs a third disk, or a second region.
type Need string

// The overrides.
const (
	Still  Need = "still"   // It did, and no operator has ended that.
	NotYet Need = "not_yet" // The copies that would meet it have yet to serve together.
)

func (n Need) or(counted func() bool) bool { return n == Still || n == "" && counted() }

// Plain reports that the shard needs just what others with its group, move and members do.
func (h Home) Plain() bool { return h.Held == Held{} && len(h.Unfilled) == 0 }

// HasCopy reports that one of a shard's keepers counts as having a copy. One that is down or has lost its disk still does.
func (l *Layout) HasCopy(id shard.ID, node shard.NodeID) bool {
	return !slices.Contains(l.Homes[id].Unfilled, node) && l.shouldHaveCopy(id, node)
}

func (l *Layout) shouldHaveCopy(id shard.ID, node shard.NodeID) bool {
	return !l.Arriving(id, node) || slices.Contains(l.Homes[id].Members, node)
}

// onFourHosts reports that those of the nodes which count are on more hosts than a sync set has.
func (l *Layout) onFourHosts(nodes []shard.NodeID, counts func(shard.NodeID) bool) bool {
	apart := make([]shard.NodeID, 0, shard.FullSet)
	for _, node := range nodes {
		if !counts(node) || slices.ContainsFunc(apart, func(n shard.NodeID) bool { return l.SameHost(n, node) }) {
			continue
		}
		if len(apart) == shard.FullSet {
			return true
		}
		apart = append(apart, node)
	}
	return false
}

// inTwoRegions reports that those of the nodes which count are in several regions.
func (l *Layout) inTwoRegions(nodes []shard.NodeID, counts func(shard.NodeID) bool) bool {
	first := slices.IndexFunc(nodes, counts)
	if first < 0 {
		return false
	}
	home := l.RegionOf(nodes[first])
	return slices.ContainsFunc(nodes[first:], func(n shard.NodeID) bool { return l.RegionOf(n) != home && counts(n) })
}

// NeedsThreeDisks reports that a shard confirms no write on two disks (S12), since it has had copies on four hosts or more.
// A dead node counts until an operator removes it.
func (l *Layout) NeedsThreeDisks(id shard.ID) bool {
	return l.Homes[id].Held.Disks.or(func() bool {
		return l.onFourHosts(l.Keepers(id), func(n shard.NodeID) bool { return l.States[n] != Removing && l.HasCopy(id, n) })
	})
}

// keepsThreeDisks reports that a shard needs three disks, and not only for the time of a move or of a node's departure.
func (l *Layout) keepsThreeDisks(id shard.ID) bool {
	return l.Homes[id].Held.Disks.or(func() bool { return l.staysOnFourHosts(id) })
}

func (l *Layout) staysOnFourHosts(id shard.ID) bool {
	return l.onFourHosts(l.Holders(id), func(n shard.NodeID) bool { return l.remains(n) && l.HasCopy(id, n) })
}

// remains reports that no order takes a node out of its group. The dead may come back.
func (l *Layout) remains(node shard.NodeID) bool { return !l.outgoing(node) || l.States[node] == Dead }

// unretired reports that a node is neither drained nor being removed.
func (l *Layout) unretired(node shard.NodeID) bool { return cmp.Or(l.States[node], Dead) == Dead }

// NeedsTwoRegions reports that a shard may commit only with members in two regions (S12).
func (l *Layout) NeedsTwoRegions(id shard.ID) bool { return !l.Policy.OneRegion && l.spansRegions(id) }

// spansRegions reports that a shard should survive the loss of a region. Only an operator ends that.
// A node still counts after the planner has given it up for dead, and while it waits for a successor.
func (l *Layout) spansRegions(id shard.ID) bool {
	return !l.LocalSync && l.Homes[id].Held.Regions.or(func() bool {
		planned := l.Homes[id].Members
		counts := func(n shard.NodeID) bool {
			return l.HasCopy(id, n) && (!l.outgoing(n) || slices.Contains(planned, n) ||
				!l.Policy.OneRegion && (l.States[n] == Dead || l.hasSecondRegion()))
		}
		return l.inTwoRegions(planned, counts) || l.inTwoRegions(l.Holders(id), counts)
	})
}

// hasSecondRegion reports that the nodes which no operator has retired are in several regions.
func (l *Layout) hasSecondRegion() bool {
	var first shard.Region
	return slices.ContainsFunc(l.Nodes, func(n Node) bool {
		if !l.unretired(n.ID) {
			return false
		}
		first = cmp.Or(first, n.Region)
		return n.Region != first
	})
}

// carryNeeds ends every change that is no operator's order. No need falls by such a
// change, and none rises until enough copies serve at once to meet it. Without facts, none serves.
func (l *Layout) carryNeeds(old *Layout, facts Facts) {
	change := Diff(old, l)
	everyShard := change.Regroups() || change.Orders != nil
	for id := range shard.ID(l.Shards()) {
		if _, changed := change.Homes[id]; !everyShard && !changed && old.Homes[id].Plain() {
			continue
		}
		serving := func(n shard.NodeID) bool { return facts != nil && facts.Serves(n, id) }
		// Writes would wait for a third member that has yet to join.
		proves := func(n shard.NodeID) bool {
			return serving(n) && l.remains(n) && len(facts.SyncSet(id)) == shard.FullSet
		}
		l.Homes[id].Unfilled, l.Homes[id].Held = l.unfilled(old, id, serving), Held{}
		l.Homes[id].Held = Held{Disks: l.heldDisks(old, id, proves), Regions: l.heldRegions(old, id, serving)}
	}
}

func (l *Layout) unfilled(old *Layout, id shard.ID, serving func(shard.NodeID) bool) (nodes []shard.NodeID) {
	kept := old.Keepers(id)
	for i, n := range l.Keepers(id) {
		had := (i < len(kept) && kept[i] == n || slices.Contains(kept, n)) && old.HasCopy(id, n)
		if !had && l.shouldHaveCopy(id, n) && !serving(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (l *Layout) heldDisks(old *Layout, id shard.ID, proves func(shard.NodeID) bool) Need {
	switch {
	case old.keepsThreeDisks(id) && !l.staysOnFourHosts(id) && !l.Splitting:
		return Still
	case !old.NeedsThreeDisks(id) && l.NeedsThreeDisks(id) && !l.onFourHosts(l.Keepers(id), proves):
		return NotYet
	}
	return ""
}

func (l *Layout) heldRegions(old *Layout, id shard.ID, serving func(shard.NodeID) bool) Need {
	switch before, now := old.NeedsTwoRegions(id), l.NeedsTwoRegions(id); {
	case before && !now && l.inTwoRegions(l.Holders(id), l.unretired):
		return Still
	case !before && now && !l.inTwoRegions(l.Holders(id), func(n shard.NodeID) bool { return serving(n) && l.unretired(n) }):
		return NotYet
	}
	return ""
}

// followHosts takes back what carryNeeds has held for no other reason than that nodes have told of
// other hosts. Such a shard has lost no node, and really has three hosts, as when a machine is renamed.
func (l *Layout) followHosts(old *Layout) {
	for id, home := range l.Homes {
		if home.Held.Disks == Still && old.Homes[id].Held.Disks != Still {
			l.Homes[id].Held.Disks = ""
		}
	}
}

// releaseDisks takes an operator's word that the shards can do without some nodes. One that
// is in no group may have been given up for dead, and so have been any shard's fourth host.
func (l *Layout) releaseDisks(retired []shard.NodeID) {
	groups := map[GroupID]bool{}
	for _, node := range retired {
		groups[l.GroupOf(node)] = true
	}
	for i, home := range l.Homes {
		id := shard.ID(i)
		if home.Held.Disks == Still && (groups[NoGroup] || groups[home.Group] || home.Move.Stage == Switching && groups[home.Move.Other]) &&
			!l.onFourHosts(l.Holders(id), func(n shard.NodeID) bool { return l.unretired(n) && l.HasCopy(id, n) }) {
			l.Homes[id].Held.Disks = ""
		}
	}
}
