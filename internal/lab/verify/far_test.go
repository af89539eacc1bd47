//go:build faults

package verify_test

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/fair"
)

// Under this seed, the writer with the shortest timeout is further from the primary than that.
func TestAHealthyClusterWithFarRegionsPasses(t *testing.T) {
	fair.Run(t, func(t *testing.T) {
		run(t, "none", recording(1, 8, 11*time.Second), devcluster.Options{Nodes: 18, Shards: 4, WAN: "../../../deploy/regions.json"})
	})
}
