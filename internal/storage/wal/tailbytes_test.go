package wal

import (
	"math"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestTailWithinCountsRetiredEntriesToo(t *testing.T) {
	withKeptLog(t, func(t *testing.T, l *keptLog) {
		last := l.Extent(0).Last.Position
		bytesAfter := func(position shard.Position) (bytes int64) {
			entries, err := l.Read(0, position+1, last, math.MaxInt)
			must(t, err)
			for _, e := range entries {
				bytes += int64(len(e.Bytes()))
			}
			return bytes
		}
		all := bytesAfter(0)
		if got := l.TailWithin(0, bytesAfter(last-2)); got != last-2 {
			t.Errorf("the last two entries follow %d, not %d", last-2, got)
		}
		if got := l.TailWithin(0, all); got != 0 {
			t.Errorf("the whole log fits, and yet the tail follows %d", got)
		}
		if got := l.TailWithin(0, all-1); got == 0 || bytesAfter(got) >= all {
			t.Errorf("the whole log does not fit, and yet the tail follows %d", got)
		}
		l.reopen()
		if short, long := l.TailWithin(0, all/2), l.TailWithin(0, 2*all); short == 0 || long != 0 {
			t.Errorf("after a restart, half of the log follows %d, and twice as much %d", short, long)
		}
	})
}
