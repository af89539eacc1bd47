package node_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A rebuild takes an empty copy as proof that its node acknowledged nothing, unless the node may have freed one.
func TestANodeThatLostItsLayoutAdmitsToWhatItFrees(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	store, err := control.Dial(control.Options{Endpoints: cluster.ControlAddrs})
	noError(t, err)
	defer store.Close()
	node := cluster.Nodes[3]
	router, err := route.Dial(t.Context(), cluster.Addrs(), route.Options{})
	noError(t, err)
	defer router.Close()

	node.Terminate()
	noError(t, os.WriteFile(filepath.Join(node.Dir, "layout"), []byte("damaged"), 0o600))
	_, err = store.Order(t.Context(), func(l *placement.Layout) error { return l.Retire(placement.Drained, node.ID) })
	noError(t, err)
	watch, drained := context.WithTimeout(t.Context(), time.Minute)
	defer drained()
	store.WatchLayout(watch, nil, func(l *placement.Layout) {
		if len(l.ShardsOf(node.ID)) == 0 {
			drained()
		}
	})
	noError(t, node.Restart())

	var status *wire.NodeStatus
	awaitDisk(t, "the node has freed its copy", func() bool {
		status = survey.All(t.Context(), router).Status[node.ID]
		return status != nil && status.Boot != 0 && len(status.Copies) == 0
	})
	if !status.Store.Intact || status.Store.Whole {
		t.Errorf("it must be intact, and not claim to have freed nothing: %+v", status.Store)
	}
}
