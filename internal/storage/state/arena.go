package state

import "github.com/cascade-kv/cascade/internal/shard"

// maxKeptArenaBytes stops one large answer from holding memory for good.
const maxKeptArenaBytes = 256 << 10

// SparingBytes is about the most that a sparing arena holds.
const SparingBytes = 64 << 10

// Arena holds the bytes of the rows that reads return, so that a caller who
// reuses it allocates nothing. The zero value is ready. It is for one goroutine.
type Arena struct {
	// MemoryOnly makes a read that would wait for the device fail with ErrOnDisk. The kernel has then
	// begun to read its blocks. It may never succeed, so the read must be repeated without this.
	MemoryOnly bool
	// Brief does the same to a scan that would pass many deleted rows.
	Brief bool
	// Sparing makes a read fail with ErrOutgrown before it copies much more than SparingBytes.
	Sparing bool

	kept     int // Bytes since Reset.
	outgrown bool
	buf      []byte
	scratch  []byte      // For keys and pages that no answer refers to.
	overlay  []shard.Row // A scan's rows from the active table.
	rows     []shard.Row // A cached page's, while it is refreshed.
}

// Reset frees the arena for reuse. Rows read into it are no longer valid.
func (a *Arena) Reset() {
	if cap(a.buf) > maxKeptArenaBytes {
		*a = Arena{MemoryOnly: a.MemoryOnly, Brief: a.Brief, Sparing: a.Sparing}
	}
	a.buf, a.kept, a.outgrown = a.buf[:0], 0, false
}

// Outgrown reports that a read since Reset was too large for a sparing arena.
func (a *Arena) Outgrown() bool { return a.outgrown }

// Outgrow fails a read that needs more of something else than a sparing one may have.
func (a *Arena) Outgrow() { a.outgrown = true }

// outgrows reports whether the read has failed, or does with so many more bytes.
func (a *Arena) outgrows(more int) bool {
	a.outgrown = a.outgrown || a.Sparing && a.kept+more > SparingBytes
	return a.outgrown
}

// keep copies b into the arena. The copy is never nil.
func (a *Arena) keep(b []byte) []byte {
	if a.buf == nil || len(b) > cap(a.buf)-len(a.buf) {
		a.buf = make([]byte, 0, max(len(b), min(2*cap(a.buf), maxKeptArenaBytes)))
	}
	start := len(a.buf)
	a.kept += len(b)
	a.buf = append(a.buf, b...)
	return a.buf[start:len(a.buf):len(a.buf)]
}

// keepValue returns row with its value in the arena, unless the read has failed by that.
func (a *Arena) keepValue(row shard.Row) shard.Row {
	if row.Exists() && !a.outgrows(len(row.Value)) {
		row.Value = a.keep(row.Value)
	}
	return row
}

// keepRow returns row with its key and value in the arena.
func (a *Arena) keepRow(row shard.Row) shard.Row {
	row.Key = a.keep(row.Key)
	return a.keepValue(row)
}
