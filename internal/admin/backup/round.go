package backup

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/cascade-kv/cascade/internal/shard"
)

// round is the rows that are written together, and their lines.
type round struct {
	rows  []item
	lines []Line
	bytes int
}

// continued returns the keys of the rows that may add to what the cluster holds.
func (r *round) continued() (keys [][]byte) {
	for i, row := range r.rows {
		if row.continues && (i == 0 || !bytes.Equal(row.Key, r.rows[i-1].Key)) {
			keys = append(keys, row.Key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// merge leaves one row for each key, so that batches may commit in any order. It drops all from a row that
// continues a key of another type, unless it is held back. If distinct, no string's key comes twice, as in a backup.
func (r *round) merge(stored keyTypes, distinct bool, held *holdback, now shard.WallTime) (kept Loaded, _ error) {
	rows, index := r.rows, map[string]int{}
	r.rows = rows[:0]
	for n, row := range rows {
		had, exists := stored[string(row.Key)]
		i, repeated := index[string(row.Key)]
		if repeated {
			had, exists = r.rows[i].Type, true
			if row.Type != had && r.rows[i].Due(now) { // It leaves no key, and so no type.
				row.continues = false
			}
		}
		switch misfits := row.continues && exists && row.Type != had; {
		case held.takes(row, r.lines[n], misfits, now):
		case misfits:
			return kept, continuesAnotherType(r.lines[n], row.Key)
		case !repeated:
			if !distinct || row.Type.IsCollection() {
				index[string(row.Key)] = len(r.rows)
			}
			r.rows = append(r.rows, row)
		case row.continues:
			r.rows[i] = r.rows[i].extended(row)
		default:
			r.rows[i] = row
		}
		if kept.Through, kept.Rows = r.lines[n], kept.Rows+1; row.Due(now) {
			kept.Expired++
		}
	}
	return kept, nil
}

// inbox hands rounds from the goroutine that reads to the one that writes. The
// writer takes whatever has come, so a slow input is not held back.
type inbox struct {
	mu      sync.Mutex
	changed sync.Cond
	filling round
	closed  bool
	err     error
}

func (in *inbox) put(row item, line Line) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	r := &in.filling
	for !in.closed && (len(r.rows) >= maxRoundRows || r.bytes >= maxRoundBytes) {
		in.changed.Wait()
	}
	if in.closed {
		return context.Canceled
	}
	if len(r.rows) == 0 {
		in.changed.Broadcast()
	}
	r.rows, r.lines, r.bytes = append(r.rows, row), append(r.lines, line), r.bytes+row.cost()
	return nil
}

// take returns the next round, and reuses the memory of one that has been written. After the last, it returns an empty one and why.
func (in *inbox) take(written round) (round, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for len(in.filling.rows) == 0 && !in.closed {
		in.changed.Wait()
	}
	r := in.filling
	clear(written.rows[:len(written.lines)])
	if in.filling = (round{rows: written.rows[:0], lines: written.lines[:0]}); len(r.rows) == 0 {
		return r, in.err
	}
	in.changed.Broadcast()
	return r, nil
}

func (in *inbox) close(err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.closed {
		in.closed, in.err = true, err
		in.changed.Broadcast()
	}
}
