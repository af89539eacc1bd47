package node_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Slow syncs draw out the time for which the node has its layout, and saves it.
func TestANewNodeIsReadyOnlyWithItsCopies(t *testing.T) {
	t.Parallel()
	const shards = 4
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: shards, Faults: true})
	store, err := control.Dial(control.Options{Endpoints: cluster.ControlAddrs})
	noError(t, err)
	defer store.Close()
	newcomer := cluster.Nodes[3]
	copies := func() int {
		var status wire.NodeStatus
		noError(t, json.Unmarshal(dialRaw(t, newcomer.Addr).ask(encoded(wire.Request{Verb: wire.Inspect})).Document, &status))
		return len(status.Copies)
	}
	_, err = store.Order(t.Context(), func(l *placement.Layout) error { return l.Retire(placement.Drained, newcomer.ID) })
	noError(t, err)
	for deadline := time.Now().Add(time.Minute); copies() > 0; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the drain does not end")
		}
	}

	noError(t, newcomer.SetFaults(fault.Rules{DiskDelay: 100 * time.Millisecond}))
	_, err = store.Order(t.Context(), func(l *placement.Layout) error { return l.Restore(newcomer.ID) })
	noError(t, err)
	if awaitReady(t, newcomer.HTTP); copies() != shards {
		t.Error("it is ready without its copies")
	}
}
