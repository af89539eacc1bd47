package wal

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Summaries and catalogs are made of pieces that begin with a checksum, and go on with varints.

func appendVarints(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		b = binary.AppendVarint(b, n)
	}
	return b
}

func appendPoint(b []byte, p shard.Point) []byte {
	return appendVarints(b, int64(p.Position), int64(p.Epoch), int64(p.Hash))
}

// seal fills in the checksum with which b begins.
func seal(b []byte) []byte {
	binary.LittleEndian.PutUint32(b, crc32.Checksum(b[crc32.Size:], castagnoli))
	return b
}

// varints reads the numbers that follow a checksum.
type varints struct {
	rest  []byte
	whole bool // The checksum was right, and no number has been cut short.
}

func unseal(b []byte) *varints {
	if len(b) < crc32.Size || binary.LittleEndian.Uint32(b) != crc32.Checksum(b[crc32.Size:], castagnoli) {
		return new(varints)
	}
	return &varints{b[crc32.Size:], true}
}

func (v *varints) more() bool { return v.whole && len(v.rest) > 0 }

func (v *varints) next() int64 {
	n, length := binary.Varint(v.rest)
	v.rest, v.whole = v.rest[max(length, 0):], v.whole && length > 0
	return n
}

func (v *varints) point() shard.Point {
	return shard.Point{Position: shard.Position(v.next()), Epoch: shard.Epoch(v.next()), Hash: shard.Hash(v.next())}
}
