package migrate

import "hash/maphash"

// keySet holds keys by their hashes. A nil one stays empty.
type keySet map[uint64]struct{}

var keySeed = maphash.MakeSeed()

func (s keySet) add(key []byte) {
	if s != nil {
		s[maphash.Bytes(keySeed, key)] = struct{}{}
	}
}

func (s keySet) remove(key []byte) { delete(s, maphash.Bytes(keySeed, key)) }

func (s keySet) has(key []byte) bool {
	_, found := s[maphash.Bytes(keySeed, key)]
	return found
}
