package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/lab/wait"
	"github.com/cascade-kv/cascade/internal/shard"
)

// eventually waits for what the store does in the background.
var eventually = wait.Poll{Every: time.Millisecond, For: 20 * time.Second}.Until

// An import in key order fills one shard after another. Each flush then overlaps only
// the one before it, so the files form a staircase that is nowhere more than two deep.
func TestFlushesInKeyOrderNeverStop(t *testing.T) {
	t.Parallel()
	s := openSound(t, vfs.NewMem())
	defer s.Close()
	for id := range shard.ID(3 * maxL0Depth) {
		write(t, s, id, put("z", "the end of one shard"))
		write(t, s, id+1, put("a", "the start of the next"))
		s.FlushSoon()
		eventually(t, fmt.Sprint("flush ", id), func() bool { return s.Durable(id+1) == 1 })
	}
	eventually(t, "the staircase to be compacted", func() bool { return s.disk.db.Metrics().Levels[0].Sublevels < maxL0Depth })
}
