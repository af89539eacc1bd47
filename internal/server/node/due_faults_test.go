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
	bug, cluster := knownbug.Sometimes(t, "scan-fails-in-mass-expiry", "STALE"), devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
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
	scan := func() (cascade.Page, error) {
		return c.Scan(t.Context(), cascade.Range{Prefix: "{t}", Limit: 1}, cascade.Local(cluster.Nodes[0].ID))
	}
	page, err := scan()
	if err != nil {
		bug.Error(err)
	}
	for limit := time.Now().Add(2 * time.Minute); err != nil && time.Now().Before(limit); time.Sleep(100 * time.Millisecond) {
		page, err = scan()
	}
	if err != nil || len(page.Rows) > 0 {
		t.Errorf("the first answer has %v: %v", page.Rows, err)
	}
}
