package node_test

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

func TestAPrimaryWhoseReadsHangIsReplaced(t *testing.T) {
	t.Parallel()
	c := startLarge(t, 1, 0)
	c.load(2000, 1, func(_ string, i int) cascade.Op {
		return cascade.CommandOp([]string{"ZADD", coldKey, strconv.Itoa(i), strconv.Itoa(i)})
	})
	c.chill(0)
	at, err := c.Locate(t.Context(), 0)
	noError(t, err)
	primary := c.Cluster.Nodes[slices.IndexFunc(c.Cluster.Nodes, func(n *devcluster.Node) bool { return n.Name == string(at.Primary) })]
	noError(t, primary.SetFaults(fault.Rules{ReadDelay: hungRead}))
	if err := c.writeColdRow(12 * time.Second); err != nil {
		t.Errorf("the shard confirmed no write while its primary's reads hung: %v", err)
	}
	primary.Kill() // An orderly stop would wait for the read.
	noError(t, c.writeColdRow(time.Minute))
}

// writeColdRow repeats a write that must first read its row, until it is confirmed or the time is up.
func (c *largeCluster) writeColdRow(within time.Duration) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), within)
	defer cancel()
	for ; ; time.Sleep(100 * time.Millisecond) {
		if _, err := c.Batch(ctx, cascade.CommandOp([]string{"ZREM", coldKey, "7"})); err == nil || ctx.Err() != nil {
			return err
		}
	}
}
