package shard

import "math/big"

// IDSet is a set of shards, as a bitmap in hexadecimal. Unlike a slice, it can be compared.
type IDSet string

func (s IDSet) bits() *big.Int {
	if bits, ok := new(big.Int).SetString(string(s), 16); ok {
		return bits
	}
	return new(big.Int)
}

// With returns a set that has these too.
func (s IDSet) With(ids ...ID) IDSet {
	bits := s.bits()
	for _, id := range ids {
		bits.SetBit(bits, int(id), 1)
	}
	return IDSet(bits.Text(16))
}

// HasOnlyOthers reports that the set has some shards, and not this one.
func (s IDSet) HasOnlyOthers(id ID) bool {
	bits := s.bits()
	return bits.Sign() > 0 && bits.Bit(int(id)) == 0
}
