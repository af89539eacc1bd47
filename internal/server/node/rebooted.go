package node

import (
	"context"
	"time"
)

// A control member may have been rebooted with this node's machine or region. If another machine goes down before that member
// has checked in, the store counts as restarted, and shards can then need an operator (S10). Whoever reboots machines in turn
// waits for /readyz, so a rebooted node is not ready until every control member listens. It serves meanwhile.

// checkInTime is the longest that readiness waits, since a member may be gone for good. It covers an election and a check-in.
const checkInTime = 5 * time.Second

const awaitsControlMembers = "its machine has just started, and a control member has not; the node waits a few seconds for that"

// rebooted reports that the node has run before, and that its machine has not run on since. The storage must be open.
func (n *node) rebooted() bool {
	boots := n.folder.Boots()
	return len(boots) >= 2 && !n.folder.Whole(boots[len(boots)-2])
}

// awaitControlMembers comes before the node serves.
func (n *node) awaitControlMembers(ctx context.Context) {
	if !n.rebooted() {
		return
	}
	n.awaitsControl.Store(true)
	n.tasks.Go(func() {
		defer n.awaitsControl.Store(false)
		ctx, cancel := context.WithTimeout(ctx, checkInTime)
		defer cancel()
		n.store.AwaitListening(ctx)
	})
}
