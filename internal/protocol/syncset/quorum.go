package syncset

import "github.com/cascade-kv/cascade/internal/shard"

// hasQuorum reports that enough nodes for a swap have done something (S10). atLeast tells whether so many of some nodes have.
func (s *Set) hasQuorum(atLeast func(wanted int, of []shard.NodeID) bool) bool {
	members := shard.Nodes(s.copy.Config().Members)
	if atLeast(len(members)/2+1, members) {
		return true
	}
	list, known := s.witnessList()
	if !known {
		return false
	}
	// A recovery hears no excused node, so those do not count toward the first half. A rebuild of the
	// control store does not know who was excused, so it needs the others. Its layout may be an earlier one.
	half := func(nodes []shard.NodeID) bool { return atLeast(witnessQuorum(nodes), nodes) }
	r := s.roll()
	if half(list) && half(r.withExcused) && half(r.earlier) {
		return true
	}
	if !s.host.TrustsDisks {
		return false
	}
	// Only a rebuild needs the intent then. It hears every member, or else all nodes but one.
	self := []shard.NodeID{s.host.Self.Node}
	return atLeast(1, self) && atLeast(shard.MinSet, union(r.earlier, self))
}

// CouldWitness reports that some of a shard's holders, none of them members, are enough to let a swap go ahead (S10).
func CouldWitness(some, holders []shard.NodeID) bool { return len(some) >= witnessQuorum(holders) }

// Blind counts the nodes of a shard that may have saved an intent which nobody reports (S10).
type Blind struct {
	Members, Followers int // They are silent, or their disks may have gone back.
	Unheard            int // Those of both that are silent, or have lost their disks.
}

// MayHideASwap reports that they could have witnessed one, and that the others need show no trace of it.
// Half of a large group soon holds each commit (S13), so there only the unheard ones and the members count.
func (b Blind) MayHideASwap(members int, holders []shard.NodeID) bool {
	quorum := witnessQuorum(holders)
	return (2*b.Members > members || b.Members > 0 && b.Members+b.Followers >= quorum) && b.Unheard > dispensable(holders)
}

// seated returns the count for a config that has only so many seats for them. The other members are its followers.
func (b Blind) seated(seats int) Blind {
	members := min(b.Members, seats)
	return Blind{Members: members, Followers: b.Followers + b.Members - members, Unheard: b.Unheard}
}

// dispensable returns how many unheard nodes a group is always excused. That is none or fewer in a small one.
func dispensable(holders []shard.NodeID) int { return witnessQuorum(holders) - shard.FullSet - 1 }
