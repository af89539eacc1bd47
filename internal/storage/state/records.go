package state

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cascade-kv/cascade/internal/shard"
)

// ErrBadSnapshot reports bytes that are not the next part of a shard's snapshot.
var ErrBadSnapshot = errors.New("malformed snapshot")

// records takes apart and checks the chunks of one shard's snapshot.
type records struct {
	id   shard.ID
	at   shard.Position
	last Cursor
}

// Cursor returns the place from which the snapshot's next chunk must be read.
func (rs *records) Cursor() Cursor { return bytes.Clone(rs.last) }

func (rs *records) each(chunk []byte, visit func(key, value []byte) error) error {
	for r := (reader{rest: chunk}); len(r.rest) > 0; {
		key, value := r.bytes(), r.bytes()
		if r.failed || !rs.take(change{key: key, value: value}) {
			return rs.malformed()
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
	return nil
}

// take moves past a record, unless that cannot come next.
func (rs *records) take(c change) bool {
	if bytes.Compare(c.key, rs.last) <= 0 || !rs.owns(c.key) || !c.delete && !rs.wellFormed(c.key, c.value) {
		return false
	}
	rs.last = append(rs.last[:0], c.key...)
	return true
}

func (rs *records) malformed() error {
	return fmt.Errorf("%w of shard %d, after %q", ErrBadSnapshot, rs.id, rs.last)
}

func (rs *records) owns(key []byte) bool {
	return len(key) >= sectionKeyBytes+2 && shard.ID(key[0])<<8|shard.ID(key[1]) == rs.id && section(key[2]) < progressSection
}

// wellFormed reports whether a record is one that this shard could hold, so
// that a faulty donor can neither touch another shard nor break a later read.
func (rs *records) wellFormed(key, value []byte) bool {
	switch section(key[2]) {
	case expirySection:
		return len(key) >= expiryKeyBytes
	case receiptSection:
		return unpackReceipts(value, func(shard.Receipt) {}) == nil
	case rowSection, elementSection:
		row, ok := rowOf(key, value)
		return ok && row.Exists() && row.Version <= rs.at && (row.Type == shard.TypeString || row.Type.IsCollection())
	}
	return false
}

// rowOf parses the record of a row or an element.
func rowOf(stored, value []byte) (shard.Row, bool) {
	s, tag, key, ok := splitStoredKey(stored)
	row, err := parseRow(key, value)
	return row, ok && err == nil && bytes.Equal(tag, s.tagOf(key))
}

// RowReader picks the rows out of a snapshot, for a receiver that has no Store.
type RowReader struct {
	records
	visit func(shard.Row) error
	// Elements, if set, is given those of large collections, under their shard.ElementKey. All come before
	// the first row, and some may be left over from a collection that is gone.
	Elements func(shard.Row) error
}

// NewRowReader reads a snapshot that was taken at a position. A row lasts until
// visit returns.
func NewRowReader(id shard.ID, at shard.Position, visit func(shard.Row) error) *RowReader {
	return &RowReader{records: records{id: id, at: at}, visit: visit}
}

// Add visits the rows in the next chunk from Snapshot.Read.
func (r *RowReader) Add(chunk []byte) error {
	return r.each(chunk, func(key, value []byte) error {
		visit := r.visit
		if s := section(key[2]); s == elementSection && r.Elements != nil {
			visit = r.Elements
		} else if s != rowSection {
			return nil
		}
		row, _ := rowOf(key, value)
		return visit(row)
	})
}
