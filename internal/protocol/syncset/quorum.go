package syncset

import "github.com/cascade-kv/cascade/internal/shard"

// CouldWitness reports that some of a shard's holders, none of them members, are enough to let a swap go ahead (S10).
func CouldWitness(some, holders []shard.NodeID) bool { return len(some) >= witnessQuorum(holders) }

// CanSpare reports that a shard's other followers include a witness of any later config, if so many are unheard and its members may have gone back (S10).
func CanSpare(unheard int, holders, members []shard.NodeID) bool {
	return unheard < witnessQuorum(holders)-len(members)
}
