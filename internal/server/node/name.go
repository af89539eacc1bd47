package node

import (
	"context"
	"errors"
	"sync"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// One running node has each id. The holder defends it in the control store. If it
// could not, because it was frozen or cut off, it registers again on its return, and
// is then the one that is refused.

// defendName lasts until the node closes.
func (n *node) defendName(boot shard.BootID) {
	ctx, stop := context.WithCancel(context.Background())
	var defending sync.WaitGroup
	defending.Go(func() {
		n.store.DefendName(ctx, n.standing.self, boot, func(addr string) {
			n.Logger.Warn("refused another node that started with this node's --id", "other", addr)
		})
	})
	n.onClose(func() { stop(); defending.Wait() })
}

// register ends the node's run if its id is in use.
func (n *node) register(ctx context.Context, boot shard.BootID) error {
	if err := n.checkLastRun(ctx); err != nil {
		return err
	}
	err := n.store.Register(ctx, n.folder.Cluster(), n.standing.self, boot)
	if errors.Is(err, control.ErrNameTaken) {
		n.fail(err)
	}
	return err
}

// namesake returns the address that the layout has for this node's id, if that is
// not its own. It is also so for a moment after the node has moved.
func (n *node) namesake(layout *placement.Layout) string {
	if listed, _ := layout.Node(n.ID); listed.Addr != n.standing.self.Addr {
		return listed.Addr
	}
	return ""
}

// checkName has the node register again if a layout looks for it elsewhere.
func (n *node) checkName(layout *placement.Layout) {
	if n.namesake(layout) != "" {
		n.registerAgain()
	}
}

func (n *node) registerAgain() {
	select {
	case n.displaced <- struct{}{}:
	default:
	}
}
