package wal

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// TailWithin returns the earliest position after which a shard's entries take at most some bytes, or zero if all that the log
// has of them do. It reads no file, so it takes the entries that were retired before the last start to be as large as the present ones.
func (l *Log) TailWithin(id shard.ID, bytes int64) shard.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	x := l.shards.find(id)
	if x == nil {
		return 0
	}
	left := bytes
	for i, p := range slices.Backward(x.places) {
		if left -= int64(p.size); left < 0 {
			return x.Base.Position + 1 + shard.Position(i)
		}
	}
	mean := (bytes - left) / int64(max(len(x.places), 1))
	for _, r := range slices.Backward(x.retired) {
		if left -= cmp.Or(r.bytes, mean*int64(r.last-r.base.Position)); left < 0 {
			return r.last
		}
	}
	return 0
}
