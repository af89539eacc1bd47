package state

import (
	"encoding/binary"
	"math/bits"

	"github.com/cascade-kv/cascade/internal/sys/prefetch"
)

// Pebble's own test of a filter hashes the key anew for each file, and cannot say beforehand which
// memory it will need. So this file reads the stored format itself:
//
//	filter = line... probes:1 lines:4
//
// All of a key's bits lie in one line.

const (
	filterLineBytes    = 64
	filterTrailerBytes = 5
)

// keyHash is the hash that the format prescribes.
type keyHash uint32

func hashKey(key []byte) keyHash {
	const seed, factor = 0xbc9f1d34, 0xc6a4a793
	sum, whole := seed^uint32(len(key))*factor, len(key)&^3
	for at := 0; at < whole; at += 4 {
		sum = (sum + binary.LittleEndian.Uint32(key[at:])) * factor
		sum ^= sum >> 16
	}
	if whole == len(key) {
		return keyHash(sum)
	}
	for i, b := range key[whole:] {
		sum += uint32(int8(b)) << (8 * i)
	}
	sum *= factor
	return keyHash(sum ^ sum>>24)
}

// residentFilter is a file's filter of whole keys. A nil one may have any key.
type residentFilter struct {
	bits   []byte
	lines  uint32
	probes uint8
}

// newResidentFilter returns nil for a filter of another shape.
func newResidentFilter(stored []byte) *residentFilter {
	end := len(stored) - filterTrailerBytes
	if end <= 0 || int(binary.LittleEndian.Uint32(stored[end+1:]))*filterLineBytes != end {
		return nil
	}
	return &residentFilter{stored[:end], uint32(end / filterLineBytes), stored[end]}
}

func (f *residentFilter) line(h keyHash) *[filterLineBytes]byte {
	return (*[filterLineBytes]byte)(f.bits[uint32(h)%f.lines*filterLineBytes:])
}

func (f *residentFilter) warm(h keyHash) {
	if f != nil {
		prefetch.Object(f.line(h))
	}
}

func (f *residentFilter) mayHave(h keyHash) bool {
	if f == nil {
		return true
	}
	line, bit, stride := f.line(h), uint32(h), bits.RotateLeft32(uint32(h), 15)
	for range f.probes {
		if line[bit/8%filterLineBytes]&(1<<(bit%8)) == 0 {
			return false
		}
		bit += stride
	}
	return true
}
