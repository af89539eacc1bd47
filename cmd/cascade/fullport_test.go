package main

import (
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/link"
)

func TestStatusReachesANodeThatHasNoPlaceForAClient(t *testing.T) {
	c := homedCluster{t: t, Cluster: devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})}
	full := c.Nodes[0]
	full.Terminate()
	full.Argv = append(full.Argv, "--max-clients", "4")
	c.check(full.Restart())
	devclustertest.WaitReady(t, c.Cluster)
	c.await("the node refuses a client", func() bool {
		conn, _, err := link.DialClient(t.Context(), full.Addr, link.ClientOptions{})
		if err == nil {
			t.Cleanup(func() { conn.Close() })
		}
		return err != nil && strings.Contains(err.Error(), "too many connections")
	})
	c.await("status finds the cluster healthy", func() bool {
		out, _ := c.try("status")
		return strings.HasPrefix(out, "Healthy")
	})
}
