package volume

import (
	"testing"
	"testing/synctest"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// A full follower takes deletes as patches, and only a compaction gives their space back.
func TestACompactionFitsWhereAPatchStops(t *testing.T) {
	bug := knownbug.Always(t, "full-follower-keeps-deleted-space", "kept for the log")
	var refusal error
	synctest.Test(t, func(t *testing.T) {
		v, d := newVolume(t.Context())
		for d.free.Store(testUnit); <-write(v, Snapshot) == nil; {
			d.free.Add(-stride)
		}
		refusal = <-write(v, Compaction)
		d.free.Add(testUnit)
		if err := <-write(v, Compaction); err != nil {
			t.Errorf("more space did not help: %v", err)
		}
	})
	if refusal != nil {
		bug.Error(refusal)
	}
}
