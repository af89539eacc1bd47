package state

import "github.com/cascade-kv/cascade/internal/shard"

// maxKeptArenaBytes stops one large answer from holding memory for good.
const maxKeptArenaBytes = 256 << 10

// Arena holds the bytes of the rows that reads return, so that a caller who
// reuses it allocates nothing. The zero value is ready. It is for one goroutine.
type Arena struct {
	// MemoryOnly makes a read that needs the disk fail with ErrOnDisk.
	MemoryOnly bool
	// Brief does the same to a scan that would pass many deleted rows.
	Brief bool

	buf     []byte
	scratch []byte      // For keys and pages that no answer refers to.
	overlay []shard.Row // A scan's rows from the active table.
	rows    []shard.Row // A cached page's, while it is refreshed.
}

// Reset frees the arena for reuse. Rows read into it are no longer valid.
func (a *Arena) Reset() {
	if cap(a.buf) > maxKeptArenaBytes {
		*a = Arena{MemoryOnly: a.MemoryOnly, Brief: a.Brief}
	}
	a.buf = a.buf[:0]
}

// keep copies b into the arena. The copy is never nil.
func (a *Arena) keep(b []byte) []byte {
	if a.buf == nil || len(b) > cap(a.buf)-len(a.buf) {
		a.buf = make([]byte, 0, max(len(b), min(2*cap(a.buf), maxKeptArenaBytes)))
	}
	start := len(a.buf)
	a.buf = append(a.buf, b...)
	return a.buf[start:len(a.buf):len(a.buf)]
}

// keepValue returns row with its value in the arena.
func (a *Arena) keepValue(row shard.Row) shard.Row {
	if row.Exists() {
		row.Value = a.keep(row.Value)
	}
	return row
}

// keepRow returns row with its key and value in the arena.
func (a *Arena) keepRow(row shard.Row) shard.Row {
	row.Key = a.keep(row.Key)
	return a.keepValue(row)
}
