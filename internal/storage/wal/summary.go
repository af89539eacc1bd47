package wal

import (
	"fmt"
	"hash/crc32"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A summary is the index as it was at one address of the stream. It lists only the entries
// that came after the summary before it, so each entry is written once, in about five bytes:
//
//	checksum:4 format salt from to anchor {shard base:3 last committed lastMoved count {position start size}}
//
// All but the checksum are varints, and an entry's position and start are differences from the one
// before. The stream alone is the truth, so a summary that is lost or unreadable only costs time.
type summary struct {
	salt     salt
	from, to address
	anchor   uint32 // The checksum of the last sector that it covers.
	shards   []shardSummary
}

type shardSummary struct {
	id                         shard.ID
	base                       shard.Point
	last, committed, lastMoved shard.Position
	slots                      []slot
}

const (
	summarySuffix = ".summary"
	summaryFormat = 1
)

func summaryName(to address) string { return fmt.Sprintf("%016x%s", to, summarySuffix) }

func (s *summary) lastSector() sectorNumber { return (s.to - 1).sector() }

func (s *summary) encode() []byte {
	b := make([]byte, crc32.Size)
	put := func(numbers ...int64) { b = appendVarints(b, numbers...) }
	put(summaryFormat, int64(s.salt), int64(s.from), int64(s.to), int64(s.anchor))
	for _, x := range s.shards {
		put(int64(x.id), int64(x.base.Position), int64(x.base.Epoch), int64(x.base.Hash))
		put(int64(x.last), int64(x.committed), int64(x.lastMoved), int64(len(x.slots)))
		var prev slot
		for _, at := range x.slots {
			put(int64(at.position-prev.position), int64(at.place.start()-prev.place.end()), int64(at.place.size))
			prev = at
		}
	}
	return seal(b)
}

// decodeSummary returns nil for anything but a whole summary of this format.
func decodeSummary(b []byte) *summary {
	in := unseal(b)
	next := in.next
	if next() != summaryFormat {
		return nil
	}
	s := &summary{salt: salt(next()), from: address(next()), to: address(next()), anchor: uint32(next())}
	for in.more() {
		x := shardSummary{
			id: shard.ID(next()), base: in.point(),
			last: shard.Position(next()), committed: shard.Position(next()), lastMoved: shard.Position(next()),
		}
		x.slots = make([]slot, min(uint64(next()), uint64(len(in.rest))))
		var prev slot
		for i := range x.slots {
			prev = slot{prev.position + shard.Position(next()), placeAt(prev.place.end()+address(next()), int(next()))}
			x.slots[i] = prev
			in.whole = in.whole && prev.place.start() < s.to && prev.place.end() <= s.to
		}
		s.shards = append(s.shards, x)
	}
	if !in.whole || s.from >= s.to {
		return nil
	}
	return s
}
