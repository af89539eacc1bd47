package bench

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

// A value describes itself: a checksum over its key and the rest of its bytes,
// then random bytes that make it unique, then text for its second half.
const (
	checksumBytes = 8
	minValueBytes = checksumBytes + 8
	filler        = "the quick brown fox jumps over the lazy dog. "
)

// newValue returns a value of the given size for key. It draws from the
// process's own source and not from the run's seed, so that a rerun with one
// seed does not repeat the values that the cluster already holds.
func newValue(key []byte, size int) ([]byte, digest) {
	value := make([]byte, size)
	i := checksumBytes
	for ; i < max(minValueBytes, size/2); i += 8 {
		binary.LittleEndian.PutUint64(value[i:], rand.Uint64())
	}
	for i < size {
		i += copy(value[i:], filler)
	}
	sum := checksum(key, value)
	binary.LittleEndian.PutUint64(value, uint64(sum))
	return value, sum
}

// openValue returns a value's digest, and whether newValue made it for this key.
func openValue(key, value []byte) (digest, bool) {
	if len(value) < minValueBytes {
		return 0, false
	}
	sum := checksum(key, value)
	return sum, uint64(sum) == binary.LittleEndian.Uint64(value)
}

func checksum(key, value []byte) digest {
	return digest(xxh3.Hash(value[checksumBytes:]) ^ xxh3.Hash(key))
}
