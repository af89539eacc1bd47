package syncset

import "github.com/cascade-kv/cascade/internal/shard"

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
