package node_test

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// A slow machine only makes it later.
func TestARebootedNodeGivesAControlMemberTimeBeforeItIsReady(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Controls: 3})
	rebooted := cluster.Nodes[3]
	cluster.Controls[2].Kill()
	noError(t, rebooted.CutPower())
	began := time.Now()
	noError(t, rebooted.Restart())
	awaitReady(t, rebooted.HTTP)
	if took := time.Since(began); took < 5*time.Second {
		t.Errorf("it was ready after %v", took)
	}
}
