package command

import (
	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Scope is something that a write touches. Two whose hashes collide are only kept in order needlessly.
type Scope uint64

// The kinds of Scope, which are added to the hash of a name.
const (
	oneKey   Scope = iota
	someKey        // Of a tag.
	everyKey       // Of a tag.
)

// WholeShard is the scope of every key of a shard, which only a script can come to reserve.
const WholeShard Scope = 0

// ScopesOf returns what an op touches, and what it must not swap places with.
func ScopesOf(op *shard.Op) (touches, follows [2]Scope) {
	name := Scope(xxh3.Hash(op.Key))
	if op.Kind == shard.OpDeleteTag {
		touches = [2]Scope{name + everyKey, name + someKey}
		return touches, touches
	}
	tag := Scope(xxh3.Hash(shard.Tag(op.Key)))
	return [2]Scope{name + oneKey, tag + someKey}, [2]Scope{name + oneKey, tag + everyKey}
}
