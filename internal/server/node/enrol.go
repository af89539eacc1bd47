package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/shard"
)

// errDisowned makes a node start over with an empty folder.
var errDisowned = errors.New("this node joined an emptied control store, which has since been rebuilt")

// chooseCluster decides whose the node is. An emptied store has drawn a new id,
// but has placed nothing, and a node that has been placed knows better. One that has only
// taken its cluster's id waits until the store has placed shards.
func (n *node) chooseCluster(ctx context.Context) (shard.ClusterID, error) {
	own := n.folder.Cluster()
	store, err := n.store.StoreState(ctx)
	switch {
	case own != "" && (err != nil || store.Cluster == "" || !store.Placed && n.savedLayout() != nil):
		return own, nil
	case err == nil && store.Cluster == "":
		return "", control.ErrNoCluster
	case own != "" && own != store.Cluster && !store.Placed:
		return "", fmt.Errorf("%w, or this folder belongs to another cluster, %s; check --control, then run `cascade recover`, "+
			"or empty the folder if that cluster never placed its shards", control.ErrLost, own)
	}
	return store.Cluster, err
}

// enrol registers a node that has no layout. It has no config yet either, so it
// takes the store's floor as it finds it.
func (n *node) enrol(ctx context.Context, boot shard.BootID) error {
	ctx, stop := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		registered := false
		for wait := minRetry; ; wait = min(2*wait, maxRetry) {
			store, err := n.store.StoreState(ctx)
			if err == nil && store.Superseded == n.folder.Cluster() {
				stop(errDisowned)
			} else if err == nil && store.Cluster == n.folder.Cluster() && store.Floor > n.store.Floor() {
				registered, err = false, n.raiseFloor(store.Floor)
			}
			if err == nil && !registered {
				err = n.checkFirstRun(ctx, boot)
			}
			if err == nil && !registered {
				err = n.register(ctx, boot)
				registered = err == nil
			}
			if errors.Is(err, control.ErrNameTaken) || errors.Is(err, control.ErrTooOld) {
				stop(err)
			}
			if n.report(err); registered && err == nil {
				wait = enrolledPoll
			}
			select {
			case <-n.displaced:
				registered = false
			case <-time.After(wait):
			case <-ctx.Done():
				return
			}
		}
	})
	err := n.awaitLayout(ctx)
	if cause := context.Cause(ctx); errors.Is(cause, errDisowned) || errors.Is(cause, control.ErrNameTaken) || errors.Is(cause, control.ErrTooOld) {
		err = cause
	}
	stop(nil)
	watching.Wait()
	return err
}

// disown empties a folder that belongs to the id which an emptied store drew.
// That cluster never placed a shard, so the folder holds no data.
func (n *node) disown(ctx context.Context) error {
	own := n.folder.Cluster()
	if own == "" || n.savedLayout() != nil {
		return nil
	}
	if store, _ := n.store.StoreState(ctx); store.Superseded != own {
		return nil
	}
	if err := n.folder.Disown(); err != nil {
		return err
	}
	return errDisowned
}
