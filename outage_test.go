package cascade_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestAnOutageNamesItsCause(t *testing.T) { bothWays(t, testAnOutageNamesItsCause) }

func testAnOutageNamesItsCause(t *testing.T, gateways int) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 1, GatewaysPerRegion: gateways})
	c := connect(t, entrance(cluster))
	at := must(c.Locate(t.Context(), 0))
	for _, id := range append(at.Followers, at.Secondaries[1]) {
		cluster.Node(id).Kill()
	}
	// The primary knows the cause only once it has tried the other hosts.
	for deadline := time.Now().Add(40 * time.Second); ; {
		_, err := c.Put(t.Context(), "k", nil)
		if err != nil && strings.Contains(err.Error(), "a write needs three disks") {
			return
		}
		if err == nil || time.Now().After(deadline) {
			t.Fatalf("a write got %v", err)
		}
	}
}
