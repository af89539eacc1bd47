package backup

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestStraysAreAwaitedForAsLongAsAPrimaryStalls(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2})
	c := connect(t, cluster, "")
	for _, node := range cluster.Nodes {
		node.Pause()
	}
	done := make(chan error, 1)
	go func() { done <- c.AwaitStrays(t.Context()) }()
	time.Sleep(drainTime + time.Second)
	resumed := time.Now()
	for _, node := range cluster.Nodes {
		node.Resume()
	}
	must(t, <-done)
	if had := time.Since(resumed); had < drainTime {
		t.Errorf("the nodes had %v to read their sockets, want %v", had, drainTime)
	}
}
