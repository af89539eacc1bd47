package state

import (
	"bytes"
	"cmp"
	"runtime"
)

// longRun is how many neighbouring deletes become one range. A scan jumps over a range,
// where it would visit each delete and each row beneath it.
const longRun = 128

// rowWriter writes the rows of one table, which it must get in order.
type rowWriter struct {
	store  *Store
	file   *staging
	purge  *purger
	frozen *frozenShard
	table  *table

	change  change
	count   int
	deleted []ref // The latest rows of a tag, if they are deletes.
}

func (w *rowWriter) storedKey(dst []byte, r ref) []byte {
	return w.table.section.appendKey(dst, w.frozen.sh.id, w.table.key(r))
}

// write leaves an error in the file.
func (w *rowWriter) write(r ref) {
	row := w.table.row(r)
	w.change = change{w.storedKey(w.change.key[:0], r), appendRow(w.change.value[:0], row), !row.Exists()}
	if row.Type == bareString && w.file.err == nil {
		w.change.value, w.file.err = w.store.appendWhole(w.change.value[:0], w.change.key, row)
	}
	w.purge.deleteBelow(w.change.key)
	w.file.write(w.change)
	w.wrote(r, w.change.delete)
}

func (w *rowWriter) wrote(r ref, deleted bool) {
	if t := w.table; deleted && t.erasures > 0 && t.section == rowSection {
		w.store.cache.remove(w.store.cacheKey(w.frozen.rows, t.key(r)))
	}
	if w.count++; w.count%rowsPerSlice == 0 {
		runtime.Gosched()
	}
}

// writeTag writes the rows of a tag or a collection.
func (w *rowWriter) writeTag(tag ref) (err error) {
	t := w.table
	t.walk(t.root(tag), func(r ref) {
		if t.nodes[r].version == 0 {
			w.deleted = append(w.deleted, r)
			return
		}
		err = cmp.Or(err, w.writeDeleted())
		w.write(r)
	})
	return cmp.Or(err, w.writeDeleted())
}

// writeDeleted writes the deletes that have gathered. It seeks on disk at most once for each longRun of them.
func (w *rowWriter) writeDeleted() error {
	rest := w.deleted
	for w.deleted = w.deleted[:0]; len(rest) > 0; {
		n, err := w.neighbours(rest)
		if err != nil {
			return err
		}
		if n >= longRun {
			w.file.deleteRange(w.storedKey(nil, rest[0]), successor(w.storedKey(nil, rest[n-1])))
			for _, r := range rest[:n] {
				w.wrote(r, true)
			}
		} else {
			n = min(longRun, len(rest))
			for _, r := range rest[:n] {
				w.write(r)
			}
		}
		rest = rest[n:]
	}
	return nil
}

// neighbours returns how many of the first of some deleted rows have no other row between them on disk.
// It returns zero if they are too few for a range, or lie in a tag that the flush erases.
func (w *rowWriter) neighbours(deleted []ref) (int, error) {
	if len(deleted) < longRun {
		return 0, nil
	}
	key := w.storedKey(nil, deleted[0])
	if w.purge.pending != nil || bytes.Compare(key, w.file.rangeEnd) < 0 {
		return 0, nil
	}
	files, err := w.store.disk.readSpan(nil, bytes.Clone(key), w.storedKey(nil, deleted[len(deleted)-1]))
	if err != nil {
		return 0, err
	}
	n := 0
	for ok := files.first(); ok; ok = files.next() {
		for bytes.Compare(key, files.key()) < 0 {
			n++
			key = w.storedKey(key[:0], deleted[n])
		}
		if !bytes.Equal(key, files.key()) {
			return n, files.finish(nil)
		}
	}
	return len(deleted), files.finish(nil)
}
