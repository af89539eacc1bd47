package peer

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// frameSizes is a Network that notes those.
type frameSizes []int

func (f *frameSizes) Send(_ shard.NodeID, _ wire.Lane, frame []byte) { *f = append(*f, len(frame)) }
func (*frameSizes) Backlog(shard.NodeID, wire.Lane) int              { return 0 }

func TestAnOversizedEntryOfAnEarlierReleaseStillFitsAFrame(t *testing.T) {
	entryOf := func(bytes int) shard.Entry {
		return shard.Draft{Effects: []shard.Effect{{Kind: shard.Put, Value: make([]byte, bytes)}}}.After(shard.Point{})
	}
	var sent frameSizes
	to := NewTable(new(Local), &sent).Get("child")
	for page := []shard.Entry{entryOf(500_000), entryOf(wire.MaxFrameBytes - 1000)}; len(page) > 0; {
		feed := wire.Feed{Entries: wire.Sendable(page)}
		to.Send(wire.Bulk, 0, &feed)
		page = page[len(feed.Entries):]
	}
	if len(sent) != 2 || sent[1] > wire.MaxFrameBytes {
		t.Errorf("it sent frames of %v bytes", sent)
	}
}
