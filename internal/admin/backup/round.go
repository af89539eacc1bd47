package backup

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// round is the rows that are written together. It holds only one for
// each key, so its batches may commit in any order.
type round struct {
	rows  []item
	index map[string]int // Of the rows whose keys may come again.
	bytes int
	Loaded
}

func (r *round) put(row item, mayRepeat bool) error {
	if !mayRepeat {
		r.rows = append(r.rows, row)
		return nil
	}
	switch i, repeated := r.index[string(row.Key)]; {
	case !repeated:
		if r.index == nil {
			r.index = map[string]int{}
		}
		r.index[string(row.Key)], r.rows = len(r.rows), append(r.rows, row)
	case !row.continues:
		r.rows[i] = row
	case row.Type != r.rows[i].Type:
		return fmt.Errorf("it continues the key %.100q, which is of another type", row.Key)
	default:
		r.rows[i] = r.rows[i].extended(row)
	}
	return nil
}

// inbox hands rounds from the goroutine that reads to the one that writes. The
// writer takes whatever has come, so a slow input is not held back.
type inbox struct {
	mu       sync.Mutex
	changed  sync.Cond
	filling  round
	distinct bool // No string's key comes twice, as in a backup.
	closed   bool
	err      error
}

func (in *inbox) put(row item, line Line) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	r := &in.filling
	for !in.closed && (r.Rows >= maxRoundRows || r.bytes >= maxRoundBytes) {
		in.changed.Wait()
	}
	if in.closed {
		return context.Canceled
	}
	if err := r.put(row, !in.distinct || row.Type.IsCollection()); err != nil {
		return fmt.Errorf("line %d: %w", line, err)
	}
	if r.Rows == 0 {
		in.changed.Broadcast()
	}
	r.Through, r.Rows, r.bytes = line, r.Rows+1, r.bytes+row.cost()
	if row.ExpiresAt != 0 && int64(row.ExpiresAt) <= time.Now().UnixMilli() {
		r.Expired++
	}
	return nil
}

// take returns the next round, and reuses the memory of one that has been written. After the last, it returns an empty one and why.
func (in *inbox) take(written round) (round, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for in.filling.Rows == 0 && !in.closed {
		in.changed.Wait()
	}
	r := in.filling
	clear(written.rows)
	clear(written.index)
	if in.filling = (round{rows: written.rows[:0], index: written.index}); r.Rows == 0 {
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
