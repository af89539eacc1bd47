package command

import "github.com/cascade-kv/cascade/internal/shard"

// removers has the command that removes members, for each type whose members are told apart by their names alone.
var removers = map[shard.Type]string{shard.TypeHash: "hdel", shard.TypeSet: "srem", shard.TypeSortedSet: "zrem", shard.TypeList: "cs.ldel", shard.TypeStream: "cs.xdel"}

// GoesByName reports that RemoveOp and AddOp can repeat a Change of a part of such a collection.
func GoesByName(t shard.Type) bool { return removers[t] != "" }

// RemoveOp returns an op that removes at least one member from a collection that GoesByName.
func RemoveOp(key []byte, t shard.Type, names [][]byte) shard.Op {
	return Call{Command: byName[removers[t]], Keys: [][]byte{key}, Arguments: names}.Op(shard.RESP2)
}
