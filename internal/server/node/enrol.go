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
			switch {
			case err != nil:
			case n.outlived(store):
				stop(errDisowned)
			case store.Cluster != "" && store.Cluster != n.folder.Cluster():
				err = fmt.Errorf("%w: it holds %s, and this node has joined %s", control.ErrLost, store.Cluster, n.folder.Cluster())
			case store.Cluster != "" && store.Floor > n.store.Floor():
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

// outlived reports that the folder's id is one that an emptied store drew, and that it holds no data.
// A rebuild records only the last such id, but the store may have been emptied more than once.
func (n *node) outlived(store control.StoreState) bool {
	own := n.folder.Cluster()
	return store.Superseded == own || store.Placed && store.Cluster != own && n.folder.NeverPlaced()
}

// disown empties such a folder.
func (n *node) disown(ctx context.Context) error {
	own := n.folder.Cluster()
	if own == "" || n.savedLayout() != nil {
		return nil
	}
	if store, _ := n.store.StoreState(ctx); !n.outlived(store) {
		return nil
	}
	if err := n.folder.Disown(); err != nil {
		return err
	}
	return errDisowned
}
