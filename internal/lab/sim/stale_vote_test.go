package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// Under this seed the primary's monotonic clock has stopped, one host's wall clock is behind, and the third is silent.
func TestW3OutlastsAStoppedClockBesideAWrongOne(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "stopped-clock-ages-a-vote")
	if _, err := Random(2459289252, traceOutput(t)); err != nil {
		bug.Error(err)
	}
}
