package migrate

import (
	"cmp"
	"hash/maphash"
	"math"

	"github.com/cascade-kv/cascade/internal/shard"
)

// keySet holds keys by their hashes, with their deadlines. A nil one stays empty.
type keySet map[uint64]shard.WallTime

// never is the deadline of a key that does not expire.
const never shard.WallTime = math.MaxInt64

var keySeed = maphash.MakeSeed()

func (s keySet) add(key []byte, expiresAt shard.WallTime) {
	if s != nil {
		s[maphash.Bytes(keySeed, key)] = cmp.Or(expiresAt, never)
	}
}

func (s keySet) remove(key []byte) { delete(s, maphash.Bytes(keySeed, key)) }

// deadline is zero for a key that is not held.
func (s keySet) deadline(key []byte) shard.WallTime { return s[maphash.Bytes(keySeed, key)] }

func (s keySet) has(key []byte) bool {
	_, found := s[maphash.Bytes(keySeed, key)]
	return found
}
