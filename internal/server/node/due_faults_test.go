//go:build faults

package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAScanIsAnsweredDuringAMassExpiry(t *testing.T) {
	t.Parallel()
	const batches = 400
	bug, cluster := knownbug.Open(t, "scan-fails-in-mass-expiry"), devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	c, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer c.Close()
	deadline, ops := time.Now().Add(10*time.Second), make([]cascade.Op, shard.MaxBatchKeys)
	for batch := 0; batch < batches && time.Now().Before(deadline); batch++ {
		for i := range ops {
			ops[i] = cascade.PutOp(fmt.Sprint("{t}", batch, "-", i), nil, cascade.ExpiresAt(deadline))
		}
		if _, err := c.Batch(t.Context(), ops...); !errors.Is(err, cascade.ErrOverloaded) {
			noError(t, err)
		}
	}
	time.Sleep(time.Until(deadline) + 10*time.Millisecond)
	_, err = c.Scan(t.Context(), cascade.Range{Prefix: "{t}", Limit: 1}, cascade.Local(cluster.Nodes[0].ID))
	if err != nil {
		bug.Error(err)
	}
}
