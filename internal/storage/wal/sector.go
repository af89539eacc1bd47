package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"sync"
)

// A sector is the unit that a disk writes wholly or not at all:
//
//	checksum:4 firstRecord:2 flags:2 payload:504
//
// Each is written once, over zeros. So after a crash every sector is either
// intact or blank, and one that is neither proves damage, even at the log's end.
const (
	sectorBytes       = 512
	sectorHeaderBytes = 8
	payloadBytes      = sectorBytes - sectorHeaderBytes

	noRecord = 0xffff // As firstRecord: none begins in this sector.
)

type sectorFlags uint16

// afterSync flags a sector that was written only after all before it were
// durable. A blank sector before it cannot be a torn write.
const afterSync sectorFlags = 1

// sectorNumber counts sectors from the start of the stream.
type sectorNumber uint64

// address counts payload bytes from the start of the stream.
type address uint64

func (n sectorNumber) address() address { return address(n) * payloadBytes }

func (a address) sector() sectorNumber { return sectorNumber(a / payloadBytes) }

// roundUp returns the first sector that begins at or after a.
func (a address) roundUp() sectorNumber { return (a + payloadBytes - 1).sector() }

// salt is drawn once for a log. With the sector's number it seeds the checksum,
// so a sector from another log or another place does not pass.
type salt uint32

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	blankSector = make([]byte, sectorBytes)
)

// chunkSectors is the most that one call reads or writes.
const chunkSectors = 512

// chunk is the buffer for such a call.
type chunk [chunkSectors * sectorBytes]byte

var chunks = sync.Pool{New: func() any { return new(chunk) }}

func borrowChunk() *chunk  { return chunks.Get().(*chunk) }
func (c *chunk) giveBack() { chunks.Put(c) }

type sector []byte

func (s sector) checksum(salt salt, n sectorNumber) uint32 {
	return crc32.Update(uint32(salt)^uint32(n), castagnoli, s[4:sectorBytes])
}

func (s sector) seal(salt salt, n sectorNumber, firstRecord int, flags sectorFlags) {
	binary.LittleEndian.PutUint16(s[4:], uint16(firstRecord))
	binary.LittleEndian.PutUint16(s[6:], uint16(flags))
	binary.LittleEndian.PutUint32(s, s.checksum(salt, n))
}

func (s sector) intact(salt salt, n sectorNumber) bool {
	return binary.LittleEndian.Uint32(s) == s.checksum(salt, n)
}

func (s sector) blank() bool      { return bytes.Equal(s, blankSector) }
func (s sector) firstRecord() int { return int(binary.LittleEndian.Uint16(s[4:])) }
func (s sector) afterSync() bool {
	return sectorFlags(binary.LittleEndian.Uint16(s[6:]))&afterSync != 0
}
func (s sector) payload() []byte { return s[sectorHeaderBytes:sectorBytes] }
