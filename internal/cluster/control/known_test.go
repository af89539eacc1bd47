package control

import (
	"errors"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestThePlannerRelievesAFullEtcdThatItShares(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "shared-etcd-fills", "the store stays full")
	c, _ := smallOutside(t)
	eventually(t, func() error { return c.write(t.Context(), clientv3.OpPut("/another-program", "")) })
	fill(t, c)
	now, err := c.pool.commit(t.Context(), currentRead)
	must(t, err)
	if err := c.relieve(t.Context(), &ownHistory{client: c, log: quiet}, now.Header.Revision); errors.Is(err, errShared) {
		bug.Errorf("the store stays full: %v", err)
	} else {
		must(t, err)
	}
}

func TestAnEmptiedEtcdTakesAHold(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "emptied-own-etcd-refuses-hold", "the hold is refused")
	c, _ := smallOutside(t)
	var refusal error
	eventually(t, func() error {
		if _, refusal = c.HoldLevel(t.Context(), true); errors.Is(refusal, ErrNoCluster) {
			return nil
		}
		return refusal
	})
	if refusal != nil {
		bug.Errorf("the hold is refused: %v", refusal)
	}
}

// Deleting the hold's key stands for a store that has gone back to just before it.
func TestARebuildKeepsAHoldThatTheStoreForgot(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "rolled-back-store-drops-hold", "the hold is gone")
	_, c := foundWithAnOldNode(t)
	awaitLevels(t, c, shard.OldestLevels, wire.Holdout{Node: "n0", Why: wire.OlderRelease})
	_, err := c.HoldLevel(t.Context(), true)
	must(t, err)
	must(t, c.write(t.Context(), clientv3.OpDelete(heldKey)))
	layout, err := c.LastLayout(t.Context())
	must(t, err)
	eventually(t, func() error {
		found, err := c.StoreState(t.Context())
		if err != nil {
			return err
		}
		return c.Reset(t.Context(), found, *layout, 0, found.Floor+100)
	})
	reply, err := c.pool.commit(t.Context(), txn{then: []clientv3.Op{clientv3.OpGet(heldKey)}})
	if must(t, err); len(reply.Responses[0].GetResponseRange().GetKvs()) == 0 {
		bug.Error("the hold is gone after the rebuild")
	}
}
