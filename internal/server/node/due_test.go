package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestNoReadShowsAKeyThatIsDue(t *testing.T) {
	t.Parallel()
	const rounding = 5 * time.Millisecond // Nodes agree on the time to within whole milliseconds.
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	ctx := t.Context()
	c, err := cascade.Dial(ctx, cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer c.Close()
	for i := range 20 {
		key, deadline := fmt.Sprint("{t}", i), time.Now().Add(30*time.Millisecond)
		_, err := c.Put(ctx, key, nil, cascade.ExpiresAt(deadline))
		noError(t, err)
		time.Sleep(time.Until(deadline) + rounding)
		if i%2 == 0 {
			if item, err := c.Get(ctx, key); err != nil || item.Exists() {
				t.Fatalf("a get after the deadline gave %+v, %v", item, err)
			}
		} else if page, err := c.Scan(ctx, cascade.Range{Prefix: "{t}"}, cascade.MaxAge(0)); err != nil || len(page.Rows) > 0 {
			t.Fatalf("a scan after the deadline gave %+v, %v", page, err)
		}
	}

	// Without a primary, nobody can log the delete.
	at, err := c.Locate(ctx, 0)
	noError(t, err)
	deadline := time.Now().Add(time.Second)
	_, err = c.Put(ctx, "k", nil, cascade.ExpiresAt(deadline))
	noError(t, err)
	_, err = c.Get(ctx, "k")
	noError(t, err)
	cluster.Node(at.Primary).Kill()
	for _, id := range at.Secondaries {
		cluster.Node(id).Kill()
	}
	time.Sleep(time.Until(deadline) + rounding)
	if item, err := c.Get(ctx, "k", cascade.Local(at.Followers[0]), cascade.NoSession()); item.Exists() || err != nil && !errors.Is(err, cascade.ErrStale) {
		t.Fatalf("in an outage, a get after the deadline gave %+v, %v", item, err)
	}
}
