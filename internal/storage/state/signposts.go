package state

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

// signposts narrow a search among sorted keys. Each key lies elsewhere in memory, and costs a miss
// of the processor's caches. These lie side by side: eight bytes of each, after what all of them share.
type signposts struct {
	shared []byte
	words  []uint64
}

func newSignposts(count int, key func(i int) []byte) (s signposts) {
	if count == 0 {
		return s
	}
	first, last, n := key(0), key(count-1), 0
	for n < min(len(first), len(last)) && first[n] == last[n] {
		n++
	}
	s.shared, s.words = bytes.Clone(first[:n]), make([]uint64, count)
	for i := range s.words {
		s.words[i] = firstWord(key(i)[n:])
	}
	return s
}

func firstWord(b []byte) uint64 {
	var word [8]byte
	copy(word[:], b)
	return binary.BigEndian.Uint64(word[:])
}

// around returns the keys that must be compared with this one. Those before from are lower, and those from to on are higher.
func (s *signposts) around(key []byte) (from, to int) {
	rest, within := bytes.CutPrefix(key, s.shared)
	if !within && bytes.Compare(key, s.shared) < 0 {
		return 0, 0
	} else if !within {
		return len(s.words), len(s.words)
	}
	word := firstWord(rest)
	from, tied := slices.BinarySearch(s.words, word)
	if !tied {
		return from, from
	}
	return from, from + sort.Search(len(s.words)-from, func(i int) bool { return s.words[from+i] > word })
}
