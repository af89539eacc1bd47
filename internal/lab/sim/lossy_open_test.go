package sim

import (
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// About one seed in a hundred shows this, so a change that shifts the seeds can hide it.
func TestP5HoldsWhenARegionLosesHalfOfItsPackets(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "lossy-region-stops-writes")
	for _, seed := range []Seed{141, 184, 704} {
		err := Play(`
			cluster nodes=9 regions=3
			load 200ms
			advance 1s
			mark
			lose us-east us-west,eu-west 50
			advance 20s
			expect gap<10s
		`, seed, traceOutput(t))
		if err != nil && strings.Contains(err.Error(), "gap is") {
			bug.Error(err)
		} else if err != nil {
			t.Fatal(err)
		}
	}
}
