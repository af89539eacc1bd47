package writes

import (
	"encoding/binary"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// sieve is a set of request ids that may also claim some which it lacks. It is a list of Bloom filters, each
// twice as large as the last, up to a bound. An id takes four bytes, and a full filter claims about one other in 10,000.
type sieve struct {
	filters [][]sieveBlock
	room    int // For ids, in the last.
}

type sieveBlock struct{ low, high uint64 }

const (
	sieveBlockBytes    = 16
	idsPerBlock        = 4
	fewestSieveBlocks  = 64
	mostSieveDoublings = 12
)

func (s *sieve) add(id shard.RequestID) {
	if s.room == 0 {
		blocks := fewestSieveBlocks << min(len(s.filters), mostSieveDoublings)
		s.filters, s.room = append(s.filters, make([]sieveBlock, blocks)), blocks*idsPerBlock
	}
	s.room--
	place, marks := marksOf(id)
	filter := s.filters[len(s.filters)-1]
	block := &filter[place&(len(filter)-1)]
	block.low, block.high = block.low|marks.low, block.high|marks.high
}

func (s *sieve) mayHave(id shard.RequestID) bool {
	place, marks := marksOf(id)
	return slices.ContainsFunc(s.filters, func(filter []sieveBlock) bool {
		block := filter[place&(len(filter)-1)]
		return marks.low&^block.low|marks.high&^block.high == 0
	})
}

func (s *sieve) empty() bool { return len(s.filters) == 0 }

func (s *sieve) bytes() (bytes int) {
	for _, filter := range s.filters {
		bytes += len(filter) * sieveBlockBytes
	}
	return bytes
}

// marksOf has no seed, so that a simulated run repeats. Ids that were chosen to collide only wait for the index.
func marksOf(id shard.RequestID) (place int, marks sieveBlock) {
	a := scramble(binary.LittleEndian.Uint64(id[:]) ^ scramble(binary.LittleEndian.Uint64(id[8:])))
	b := scramble(a)
	return int(a >> 40), sieveBlock{sixBits(a), sixBits(b)}
}

func scramble(x uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	x = (x ^ x>>32 + 1) * odd
	x = (x ^ x>>29) * odd
	return x ^ x>>32
}

func sixBits(h uint64) uint64 {
	return 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63) | 1<<(h>>24&63) | 1<<(h>>30&63)
}
