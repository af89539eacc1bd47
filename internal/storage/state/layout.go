package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/cascade-kv/cascade/internal/shard"
)

// section is the part of a shard that a stored key belongs to. A stored key is
// the shard, the section, and then what the section says. Fixed-size numbers
// are big-endian, so that they sort.
type section byte

const (
	// tagLength:2 tag elementKey, holding what a row does. The tag is that of the collection's key.
	elementSection section = iota
	// expiresAt:8 key, with no value.
	expirySection
	// lastTime:8 lastPosition:8, holding a chunk of receipts.
	receiptSection
	// tagLength:2 tag key, holding [0 type:varint] version:varint expiresAt:varint value. A string has no type.
	rowSection
	// Nothing more, holding a storedProgress.
	progressSection
	endSection
)

const sectionKeyBytes = 3

func appendSection(dst []byte, id shard.ID, s section) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(id)), byte(s))
}

// appendTagKey appends what the stored keys of all of a tag's rows start with.
func appendTagKey(dst []byte, id shard.ID, s section, tag []byte) []byte {
	dst = binary.BigEndian.AppendUint16(appendSection(dst, id, s), uint16(len(tag)))
	return append(dst, tag...)
}

func tagKeyBytes(tag []byte) int { return sectionKeyBytes + 2 + len(tag) }

// tagOf returns the tag under which a section stores a row.
func (s section) tagOf(key []byte) []byte {
	if s == elementSection {
		key = shard.ElementKey(key).Owner()
	}
	return shard.Tag(key)
}

// runOf names the rows that a scan can reach together with this one: its tag, or its collection.
func (s section) runOf(key []byte) []byte {
	if s == elementSection {
		return shard.ElementKey(key).Prefix()
	}
	return shard.Tag(key)
}

// appendKey appends the stored key of a row or an element.
func (s section) appendKey(dst []byte, id shard.ID, key []byte) []byte {
	return append(appendTagKey(dst, id, s, s.tagOf(key)), key...)
}

// splitStoredKey takes apart the stored key of a row or an element, and returns nothing for any other.
func splitStoredKey(stored []byte) (s section, tag, key []byte, ok bool) {
	start := tagKeyBytes(nil)
	if len(stored) < start {
		return 0, nil, nil, false
	}
	s, end := section(stored[sectionKeyBytes-1]), start+int(binary.BigEndian.Uint16(stored[sectionKeyBytes:]))
	if end > len(stored) || s != rowSection && (s != elementSection || !shard.ElementKey(stored[end:]).Valid()) {
		return 0, nil, nil, false
	}
	return s, stored[start:end], stored[end:], true
}

// storedRun is runOf for a stored key, and returns nothing for one of another section.
func storedRun(stored []byte) []byte {
	s, tag, key, ok := splitStoredKey(stored)
	if ok && s == elementSection {
		return s.runOf(key)
	}
	return tag
}

// compareTags orders tags as their stored keys are ordered.
func compareTags(a, b []byte) int { return cmp.Or(cmp.Compare(len(a), len(b)), bytes.Compare(a, b)) }

func appendRowKey(dst []byte, id shard.ID, key []byte) []byte {
	return rowSection.appendKey(dst, id, key)
}

// prefixEnd returns the least key above all that start with a stored prefix.
// There is one, since no shard's first byte is 0xff.
func prefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

func appendRow(dst []byte, row shard.Row) []byte {
	return append(appendRowHead(dst, row), row.Value...)
}

// appendRowHead appends what precedes a stored row's value.
func appendRowHead(dst []byte, row shard.Row) []byte {
	if row.Type != shard.TypeString {
		dst = binary.AppendUvarint(append(dst, 0), uint64(row.Type))
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(row.Version)), uint64(row.ExpiresAt))
}

// parseRow returns a row that refers to its arguments.
func parseRow(key, stored []byte) (shard.Row, error) {
	row := shard.Row{Key: key}
	err := fillRow(&row, stored)
	return row, err
}

// fillRow sets all of a row but its key.
func fillRow(row *shard.Row, stored []byte) error {
	r := reader{rest: stored}
	r.row(row)
	return r.err("row")
}

// row takes all that is left as a stored row.
func (r *reader) row(row *shard.Row) {
	row.Version, row.ExpiresAt = shard.Position(r.number()), shard.WallTime(r.number())
	if row.Type = shard.TypeString; row.Version == 0 && row.ExpiresAt != 0 {
		row.Type = shard.Type(row.ExpiresAt)
		row.Version, row.ExpiresAt = shard.Position(r.number()), shard.WallTime(r.number())
	}
	if row.Value = nil; row.Version != 0 {
		row.Value = r.rest
	}
}

// storedProgress is a shard's progress, and the ingest that wrote it.
type storedProgress struct {
	progress
	serial ingestSerial
	// unfinished marks a shard that has only the files of a shipment. It is stored as one more byte.
	unfinished bool
}

func (p storedProgress) encode() []byte {
	var b []byte
	for _, n := range [...]uint64{
		uint64(p.point.Position), uint64(p.point.Epoch), uint64(p.point.Hash), uint64(p.time), uint64(p.serial),
	} {
		b = binary.AppendUvarint(b, n)
	}
	if p.unfinished {
		b = append(b, 1)
	}
	return b
}

func parseProgress(stored []byte) (storedProgress, error) {
	r := reader{rest: stored}
	var p storedProgress
	p.point = shard.Point{Position: shard.Position(r.number()), Epoch: shard.Epoch(r.number()), Hash: shard.Hash(r.number())}
	p.time, p.serial = shard.LogTime(r.number()), ingestSerial(r.number())
	p.unfinished = len(r.rest) > 0
	return p, r.err("applied point")
}

func appendBytes(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// appendPair adds a key and its value to a cached page or a snapshot's chunk.
func appendPair(dst, key, value []byte) []byte { return appendBytes(appendBytes(dst, key), value) }

// reader consumes stored fields. After a failure it is empty.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) number() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.rest, r.failed = nil, true
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.rest, r.failed = nil, true
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) bytes() []byte {
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) { // Most lengths take one byte.
		end := 1 + int(rest[0])
		r.rest = rest[end:]
		return rest[1:end:end]
	}
	return r.take(r.number())
}

func (r *reader) err(what string) error {
	if r.failed {
		return fmt.Errorf("%w: malformed %s", ErrDamaged, what)
	}
	return nil
}
