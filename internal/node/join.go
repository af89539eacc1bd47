package node

import (
	"context"
	"errors"
	"time"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/control"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	minRetry = 25 * time.Millisecond
	maxRetry = time.Second
	// complainEvery is how often a node that waits for the control store says so.
	complainEvery = 5 * time.Second
)

// join opens the folder for the right cluster, and finds the node's place in it.
// A node that has run before does not need the control store for that.
func (n *node) join(ctx context.Context) (shard.BootID, error) {
	self, err := n.listeners.describe(n.Options)
	if err != nil {
		return 0, err
	}
	if err := n.openFolder(); err != nil {
		return 0, err
	}
	n.store, err = control.Dial(control.Options{Endpoints: n.Control, Dialer: n.controlDialer(), Credentials: n.credentials, Cluster: n.folder.Cluster()})
	if err != nil {
		return 0, err
	}
	n.onClose(n.store.Close)
	if err := errors.Join(n.loadStanding(self), n.disown(ctx)); err != nil {
		return 0, err
	}
	cluster, err := n.findCluster(ctx)
	if err != nil {
		return 0, err
	}
	boot, err := n.openStorage(cluster)
	if err != nil {
		return 0, err
	}

	kept := n.folder.Standing()
	n.store.Bind(cluster, kept.Floor)
	n.store.Remember(kept.Floor, kept.Swaps)
	n.defendName(boot)
	if saved := n.savedLayout(); saved != nil {
		n.layout.Store(saved)
		return boot, nil
	}
	return boot, n.enrol(ctx, boot)
}

// findCluster asks the control store whose it is, so that Bind can refuse a folder
// of another cluster. If the store is down, the folder's own word has to do.
func (n *node) findCluster(ctx context.Context) (cluster shard.ClusterID, err error) {
	err = n.persist(ctx, func(ctx context.Context) (err error) {
		cluster, err = n.chooseCluster(ctx)
		return err
	})
	return cluster, err
}

// persist repeats a call to the control store until it succeeds or ctx ends.
func (n *node) persist(ctx context.Context, call func(context.Context) error) error {
	complainAt := time.Now().Add(complainEvery)
	for wait := minRetry; ; wait = min(wait+wait/2, maxRetry) {
		err := call(ctx)
		if err == nil {
			return nil
		}
		if time.Now().After(complainAt) {
			complainAt = time.Now().Add(complainEvery)
			n.Logger.Warn("waiting for the control store", "endpoints", n.Control, "error", err)
		}
		if err := clock.Sleep(ctx, wait); err != nil {
			return err
		}
	}
}

// awaitLayout waits until the planner has admitted this node, at its present address.
func (n *node) awaitLayout(ctx context.Context) error {
	watch, stop := context.WithCancel(ctx)
	defer stop()
	var saveErr error
	n.store.WatchLayout(watch, nil, func(layout *placement.Layout) {
		n.checkName(layout)
		if _, placed := layout.Node(n.ID); placed && n.namesake(layout) == "" {
			n.layout.Store(layout)
			saveErr = n.saveLayout()
			stop()
		} else if layout.States[n.ID] == placement.Removed {
			n.Logger.Error("a node of this name was removed; use another --id, or let it back in with `cascade undrain`")
		}
	})
	return errors.Join(ctx.Err(), saveErr)
}
