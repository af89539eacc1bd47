package node_test

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

func TestAPrimaryThatTakesNoWritesInIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 4, Faults: true})
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{Timeout: time.Minute})
	noError(t, err)
	defer client.Close()
	_, err = client.Put(t.Context(), "k", []byte("before"))
	noError(t, err)
	at, err := client.Locate(t.Context(), client.ShardOf("k"))
	noError(t, err)
	noError(t, cluster.Node(at.Primary).SetFaults(fault.Rules{IgnoreWrites: true}))
	began := time.Now()
	_, err = client.Put(t.Context(), "k", []byte("after"))
	noError(t, err)
	t.Logf("the write took %v", time.Since(began))
}
