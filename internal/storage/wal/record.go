package wal

import (
	"encoding/binary"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A record may span sectors and segments:
//
//	kind:1 shard:2 length:4 body
const recordHeaderBytes = 7

type recordKind uint8

const (
	padding      recordKind = iota // Not a record: the rest of the sector is unused.
	entryRecord                    // An entry, which cuts everything from its position on.
	movedRecord                    // An entry copied forward. It cuts nothing.
	commitRecord                   // A commit position.
	resetRecord                    // A base and a commit position. Drops every entry.
	baseRecord                     // The same, but drops only the entries up to the base.
)

const (
	commitBytes = 8
	baseBytes   = 32
)

type record []byte

func (r record) kind() recordKind { return recordKind(r[0]) }
func (r record) shard() shard.ID  { return shard.ID(binary.LittleEndian.Uint16(r[1:])) }
func (r record) body() []byte     { return r[recordHeaderBytes:] }

// firstRecord returns the record at the start of b, or nil if b ends before it.
func firstRecord(b []byte) record {
	if len(b) < recordHeaderBytes {
		return nil
	}
	length := recordHeaderBytes + uint64(binary.LittleEndian.Uint32(b[3:]))
	if length > uint64(len(b)) {
		return nil
	}
	return b[:length]
}

func encodeCommit(position shard.Position) (body [commitBytes]byte) {
	binary.LittleEndian.PutUint64(body[:], uint64(position))
	return body
}

func decodeCommit(body []byte) shard.Position {
	return shard.Position(binary.LittleEndian.Uint64(body))
}

func encodeBase(base shard.Point, committed shard.Position) []byte {
	body := make([]byte, 0, baseBytes)
	for _, n := range [...]uint64{uint64(committed), uint64(base.Position), uint64(base.Epoch), uint64(base.Hash)} {
		body = binary.LittleEndian.AppendUint64(body, n)
	}
	return body
}

func decodeBase(body []byte) (base shard.Point, committed shard.Position) {
	return shard.Point{
		Position: shard.Position(binary.LittleEndian.Uint64(body[8:])),
		Epoch:    shard.Epoch(binary.LittleEndian.Uint64(body[16:])),
		Hash:     shard.Hash(binary.LittleEndian.Uint64(body[24:])),
	}, decodeCommit(body)
}

// buffer is a stretch of the stream, in memory. It begins with a record.
type buffer struct {
	start address
	bytes []byte
}

func (b *buffer) end() address { return b.start + address(len(b.bytes)) }

// add appends a record and returns the place of its body.
func (b *buffer) add(kind recordKind, id shard.ID, body []byte) place {
	b.bytes = binary.LittleEndian.AppendUint16(append(b.bytes, byte(kind)), uint16(id))
	b.bytes = binary.LittleEndian.AppendUint32(b.bytes, uint32(len(body)))
	at := b.end()
	b.bytes = append(b.bytes, body...)
	return placeAt(at, len(body))
}

// pad fills the last sector, which is then never written again.
func (b *buffer) pad() {
	b.bytes = append(b.bytes, blankSector[:b.end().roundUp().address()-b.end()]...)
}

// slice returns the bytes at p, or nil if the buffer does not hold them.
func (b *buffer) slice(p place) []byte {
	if p.start() < b.start || p.end() > b.end() {
		return nil
	}
	return b.bytes[p.start()-b.start:][:p.size]
}

// assembler joins sectors back into records.
type assembler struct {
	emit    func(address, record)
	partial buffer // The record that the last sector left unfinished.
}

// interrupt says that the next sector does not follow the last.
func (a *assembler) interrupt() { a.partial.bytes = a.partial.bytes[:0] }

// feed takes an intact sector. A record still unfinished where the next one
// begins was torn by an earlier crash, and is dropped.
func (a *assembler) feed(n sectorNumber, s sector) {
	payload := s.payload()
	offset := min(s.firstRecord(), payloadBytes)
	if len(a.partial.bytes) > 0 {
		a.partial.bytes = append(a.partial.bytes, payload[:offset]...)
		if r := firstRecord(a.partial.bytes); r != nil {
			a.emit(a.partial.start, r)
		} else if offset == payloadBytes {
			return
		}
		a.interrupt()
	}
	for offset < payloadBytes && recordKind(payload[offset]) != padding {
		at := n.address() + address(offset)
		r := firstRecord(payload[offset:])
		if r == nil {
			a.partial = buffer{start: at, bytes: append(a.partial.bytes, payload[offset:]...)}
			return
		}
		a.emit(at, r)
		offset += len(r)
	}
}
