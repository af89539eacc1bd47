package control

import (
	"context"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
)

func allowOneRegion(l *placement.Layout) error { l.Policy.OneRegion = true; return nil }

func TestALayoutThatWasSavedWithoutAFieldIsMadeWhole(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 4)
	stored, err := c.Order(t.Context(), allowOneRegion)
	must(t, err)
	saved := *stored
	saved.SetLater(placement.Later{})
	if got, err := c.checkLayout(t.Context(), &saved); err != nil || !got.Policy.OneRegion {
		t.Fatalf("the check gave %+v and %v", got.Policy, err)
	}
	seen := make(chan *placement.Layout, 1)
	background(t, func(ctx context.Context) {
		c.WatchLayout(ctx, &saved, func(l *placement.Layout) { keepLatest(seen, l) })
	})
	if got := <-seen; !got.Policy.OneRegion {
		t.Errorf("the watcher has %+v", got.Policy)
	}
}

// orderAs stores a layout with only the first so many operations, as an earlier release does.
func orderAs(t *testing.T, c *Client, ops int, oneRegion bool) {
	old, err := c.Layout(t.Context())
	must(t, err)
	next, _ := old.Edit(func(l *placement.Layout) error { l.Policy.Moves++; l.Policy.OneRegion = oneRegion; return nil })
	must(t, c.swap(t.Context(), []clientv3.Cmp{}, putLayout(old, next)[:ops]...))
}

func TestOnlyAReleaseThatKnowsAnOrderWithdrawsIt(t *testing.T) {
	t.Parallel()
	const withoutDigest, withDigest = 2, 3
	_, c, _ := placed(t, 4)
	stands := func() bool {
		l, err := c.Order(t.Context(), func(*placement.Layout) error { return nil })
		must(t, err)
		return l.Policy.OneRegion
	}
	orderAs(t, c, withDigest, true)
	if !stands() {
		t.Fatal("the order was not taken")
	}
	if orderAs(t, c, withoutDigest, false); !stands() {
		t.Error("the next order did not put the field back")
	}

	orderAs(t, c, withoutDigest, false)
	mended := make(chan struct{})
	background(t, func(ctx context.Context) {
		ctx, stop := context.WithCancel(ctx)
		c.WatchLayout(ctx, nil, func(l *placement.Layout) {
			if l.Policy.OneRegion {
				stop()
			}
		})
		close(mended)
	})
	<-mended // By the planner.

	orderAs(t, c, withDigest, false)
	if orderAs(t, c, withoutDigest, false); stands() {
		t.Error("an order that was withdrawn came back")
	}
}
