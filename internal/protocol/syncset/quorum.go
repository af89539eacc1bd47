package syncset

import "github.com/cascade-kv/cascade/internal/shard"

// CouldWitness reports that some of a shard's holders, none of them members, are enough to let a swap go ahead (S10).
func CouldWitness(some, holders []shard.NodeID) bool { return len(some) >= witnessQuorum(holders) }
