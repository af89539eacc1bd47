package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/sys/clock"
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
	learned, err := n.learnedAddrs()
	if err != nil {
		return 0, err
	}
	n.store, err = control.Dial(control.Options{
		Endpoints: n.Control, Dialer: n.controlDialer(), Credentials: n.credentials, Cluster: n.folder.Cluster(), Examines: true,
		Machine: n.Machine, Frugal: mayBeFrugal(n.savedLayout(), n.ID), Logger: n.Logger,
		Learned: learned, OnLearned: n.saveLearnedAddrs,
	})
	if err != nil {
		return 0, err
	}
	n.onClose(n.store.Close)
	if err := errors.Join(n.loadStanding(self), n.disown(ctx)); err != nil {
		return 0, err
	}
	if err := n.checkRegion(ctx, self); err != nil {
		return 0, err
	}
	if err := n.awaitReplacement(ctx); err != nil {
		return 0, err
	}
	boot, err := n.openForCluster(ctx)
	if errors.Is(err, folder.ErrOtherCluster) {
		if err := n.disown(ctx); err != nil { // The rebuild may have come while it waited.
			return 0, err
		}
		n.reportRefusal(ctx)
	}
	if err != nil {
		return 0, err
	}

	kept := n.folder.Standing()
	n.store.Bind(n.folder.Cluster(), kept.Floor)
	n.store.Remember(kept.Floor, kept.Swaps)
	n.store.NoteLevels(n.folder.Levels())
	n.defendName(boot)
	if saved := n.savedLayout(); saved != nil {
		n.layout.Store(saved)
		err = n.saveLevels(saved)
	} else {
		err = n.enrol(ctx, boot)
	}
	if err == nil {
		err = n.awaitOldestLevel(ctx, boot)
	}
	if err != nil {
		return 0, err
	}
	// The layout under which the copies came may have been lost.
	return boot, n.noteSurplus(n.storedShards(), n.layout.Load())
}

// storedShards returns the shards of which the disk holds anything, some of them twice.
func (n *node) storedShards() []shard.ID { return slices.Concat(n.state.Shards(), n.log.Shards()) }

// openForCluster opens the storage, unless the control store is another cluster's. After a power
// loss the store is starting too, so a node that has been placed opens it while it waits for the answer.
// If its own machine has just started, it waits no longer than that, and replays its log during the store's election.
func (n *node) openForCluster(ctx context.Context) (shard.BootID, error) {
	var cluster shard.ClusterID
	var findErr error
	own, placed, found := n.folder.Cluster(), n.savedLayout() != nil, make(chan struct{})
	asking, stopAsking := context.WithCancel(ctx)
	defer stopAsking()
	go func() {
		defer close(found)
		cluster, findErr = n.findCluster(asking)
	}()
	var impatient <-chan time.Time
	if placed {
		impatient = time.After(promptStore)
	}
	select {
	case <-found:
		if findErr != nil {
			return 0, findErr
		}
		return n.openStorage(cluster)
	case <-impatient:
	}
	boot, err := n.openStorage(own)
	if err == nil && n.rebooted() && n.folder.Distrusted() == nil {
		stopAsking() // The store then counts as down.
	}
	<-found
	if err = cmp.Or(err, findErr); err != nil {
		return 0, err
	}
	return boot, n.folder.Bind(cluster)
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

// persist repeats a call to the control store until it succeeds, ctx ends, or this program proves too old.
func (n *node) persist(ctx context.Context, call func(context.Context) error) error {
	complainAt := time.Now().Add(complainEvery)
	for wait := minRetry; ; wait = min(wait+wait/2, maxRetry) {
		err := call(ctx)
		if err == nil || errors.Is(err, control.ErrTooOld) {
			return err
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
	var failure error
	n.store.WatchLayout(watch, nil, func(layout *placement.Layout) {
		n.checkName(layout)
		if failure = control.Halted(layout); failure != nil {
			stop()
		} else if _, placed := layout.Node(n.ID); placed && n.namesake(layout) == "" {
			if failure = n.saveLevels(layout); failure == nil {
				failure = n.saveLayout(layout)
			}
			if failure == nil {
				n.layout.Store(layout)
			}
			stop()
		} else if failure = layout.CheckRegion(n.standing.self); failure != nil {
			stop()
		} else if layout.States[n.ID] == placement.Removed {
			n.Logger.Error("a node of this name was removed; use another --id, or let it back in with `cascade undrain`")
		}
	})
	return errors.Join(ctx.Err(), failure)
}
