package state

import (
	"encoding/binary"
	"fmt"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A shard.SetExpiry has no value, and Apply may not wait for the disk. So if the row's value is not in memory, the table
// gets a bare row: the new version and expiry, and no value. A read takes the value from the disk, and so does the
// flush, which writes the row whole. Nothing on disk is ever bare. See journal/lifetimes-without-values.md.
//
// A bare row's value is always the disk's, since a new expiry for a row whose value is in a table copies that value.

// bareString is the Type of a bare row. No row with it leaves the package.
const bareString = shard.Large - 1

// setExpiry applies a shard.SetExpiry. The caller holds sh.mu.
func (s *Store) setExpiry(sh *shardState, e shard.Effect, k cacheKey, position shard.Position) {
	put := shard.Effect{Kind: shard.Put, Key: e.Key, ExpiresAt: e.ExpiresAt}
	row, inTables := sh.fromTables(k)
	if inTables && row.Type != bareString || s.fromCache(k, &row, new(Arena)) {
		put.Value = row.Value
		s.applyEffect(sh, put, k, position)
		return
	}
	if _, counted := sh.active.lookup(k.key, k.hash); !counted {
		sh.active.bytes += int64(e.ValueBytes) // So that a flush has no more to write than if the values were here.
		sh.active.bareRows++
	}
	put.Type = bareString
	sh.active.apply(put, k.hash, position)
}

// withValueOf returns a bare row with the value of the disk's row of its key.
func withValueOf(stored, bare shard.Row) (shard.Row, error) {
	if !stored.Exists() || stored.Type != shard.TypeString {
		return shard.Row{}, fmt.Errorf("%w: the row whose expiry position %d has set is missing", ErrDamaged, bare.Version)
	}
	bare.Value, bare.Type = stored.Value, shard.TypeString
	return bare, nil
}

// wholeType returns the Type that a table's row has with its value.
func wholeType(t shard.Type) shard.Type {
	if t == bareString {
		return shard.TypeString
	}
	return t
}

// cacheRow stores a row that has its value.
func (s *Store) cacheRow(k cacheKey, row shard.Row) {
	var head [3 * binary.MaxVarintLen64]byte
	s.cache.put(k, appendRowHead(head[:0], row), row.Value, spareRowBytes)
}

// askForBareRows has the kernel start to read the values that a flush will need, so that it does not wait for each in turn.
func (s *Store) askForBareRows(f *frozenShard) error {
	if f.table.bareRows == 0 {
		return nil
	}
	files, err := s.disk.read(nil, search{})
	if err != nil {
		return err
	}
	var stored []byte
	for r := range f.table.nodes {
		if n := &f.table.nodes[r]; n.holds == bareString && n.version != 0 {
			stored = appendRowKey(stored[:0], f.sh.id, f.table.key(ref(r)))
			files.askFor(stored)
		}
	}
	_ = files.finish(nil) // The reads will meet any error again.
	return nil
}

// appendWhole appends a bare row as it is stored, with the value that the disk has under its stored key.
func (s *Store) appendWhole(dst, storedKey []byte, bare shard.Row) ([]byte, error) {
	files, err := s.disk.read(nil, search{mayWait: true})
	if err != nil {
		return nil, err
	}
	row, err := files.row(storedKey, bare.Key)
	if err == nil {
		row, err = withValueOf(row, bare)
	}
	dst = appendRow(dst, row)
	return dst, files.finish(err)
}
