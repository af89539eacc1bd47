package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// homes is resp.Homes.
func (n *node) homes(ctx context.Context, wanted shard.Region, plan route.Plan) (shard.Homes, *route.Error) {
	if err := n.checkHomes(ctx, plan); err != nil {
		return nil, err
	}
	return route.HomesOf(cmp.Or(n.retaggedLayout(), n.layout.Load()), wanted)
}

// doubtsHomes reports that the node has not heard the control store since its start. A restore may have replaced the homes that it saved.
func (n *node) doubtsHomes() bool { return !n.standing.heardStore.Load() && n.hasHomes() }

// mustCheckHomes reports such a doubt that no primary has settled yet.
func (n *node) mustCheckHomes() bool { return n.doubtsHomes() && n.standing.othersLayout.Load() == nil }

// checkHomes asks for a primary's layout, once, if there is such a doubt. Any other node may have missed the restore too.
func (n *node) checkHomes(ctx context.Context, plan route.Plan) *route.Error {
	if !n.mustCheckHomes() {
		return nil
	}
	primary, found := n.anyPrimary(ctx, plan)
	if !found {
		return &route.Error{Refusal: *wire.Refuse(wire.Unavailable,
			"%s has heard neither the control store nor the primary of a healthy shard, so a restore may have replaced its homes", n.ID)}
	}
	plan.Node = primary
	result, other := n.router.Do(ctx, &wire.Request{Verb: wire.Describe}, plan), new(placement.Layout)
	if result.Err != nil {
		return result.Err
	}
	if err := json.Unmarshal(result.Response.Document, other); err != nil {
		return &route.Error{Refusal: *wire.Refuse(wire.Unavailable, "cannot read the layout of %s: %v", result.Node, err)}
	}
	n.standing.othersLayout.Store(other)
	return nil
}

// anyPrimary returns a node whose sync set has just confirmed that it leads a shard. It tries each shard, since one node
// can lead both healthy ones and others. The tries overlap, so that a silent node does not use up the timeout.
func (n *node) anyPrimary(ctx context.Context, plan route.Plan) (_ shard.NodeID, found bool) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(plan.Timeout, route.DefaultTimeout))
	defer cancel()
	untried, pace := rand.Perm(n.layout.Load().Shards()), time.NewTicker(nextPrimaryAfter)
	defer pace.Stop()
	ended, open := make(chan route.Result, len(untried)), 0
	tryNext := func() {
		id := shard.ID(untried[0])
		untried, open = untried[1:], open+1
		go func() { ended <- n.confirmPrimary(ctx, id, plan) }()
	}
	for tryNext(); ; {
		select {
		case <-pace.C:
			if len(untried) > 0 && ctx.Err() == nil {
				tryNext()
			} else if open == 0 {
				return "", false
			}
		case result := <-ended:
			if open--; result.Err == nil {
				return result.Node, true
			}
		}
	}
}

// confirmPrimary has a shard's primary ask its sync set whether it still leads.
func (n *node) confirmPrimary(ctx context.Context, id shard.ID, plan route.Plan) route.Result {
	found := n.router.Do(ctx, &wire.Request{Verb: wire.Locate, Shard: id}, plan)
	if found.Err != nil {
		return found
	}
	plan.Node = found.Response.Config.Primary().Node
	return n.router.Do(ctx, &wire.Request{Verb: wire.Cut, Shard: id, Keys: [][]byte{shard.KeyIn(id, n.layout.Load().Shards())}}, plan)
}

// retaggedLayout returns that primary's, if that shows a restore which this one has missed.
func (n *node) retaggedLayout() *placement.Layout {
	if other := n.standing.othersLayout.Load(); other != nil && other.Retagged > n.layout.Load().Retagged {
		return other
	}
	return nil
}

// describeLayout gives no client homes that are known to be old.
func (n *node) describeLayout() ([]byte, error) {
	if other := n.retaggedLayout(); other != nil {
		return json.Marshal(other)
	}
	return n.encodeLayout()
}

// startRevise answers a client's check of its layout once the node has tried to check its homes. That can
// take seconds, so it takes the place of a read that waits. One check serves all who are waiting for it.
func (c *client) startRevise(inFrame *wire.Request) {
	n := c.node
	if !c.enter(inFrame.Verb, 0) {
		c.out = (&wire.Response{Call: inFrame.Call, Verb: inFrame.Verb, Refusal: *n.reads.overloaded()}).Append(c.out)
		return
	}
	req := &wire.Request{Call: inFrame.Call, Verb: inFrame.Verb, Version: inFrame.Version}
	go func() {
		defer c.leave(req.Verb, 0)
		_, failure, _ := n.standing.homesCheck.Do("", func() (any, error) {
			if err := n.checkHomes(context.Background(), route.Plan{Timeout: checkHomesTimeout}); err != nil {
				return nil, errors.New(err.Reason)
			}
			return nil, nil
		})
		c.later.Lock()
		defer c.later.Unlock()
		if c.awaitRoom() != nil || c.ctx.Err() != nil {
			return
		}
		out := n.describe(req, func() {})
		if failure != nil && out.Code == wire.Unavailable {
			out.Refusal = *wire.Refuse(wire.Unavailable, "cannot check its homes: %v", failure)
		}
		_ = c.send(out) // The connection's reader meets any error too.
	}()
}

// revise answers a client that checks its layout, and with it its homes. It waits for no other node.
func (n *node) revise(have shard.LayoutVersion, out *wire.Response, awaitTurn func()) error {
	if n.mustCheckHomes() {
		out.Refusal = *wire.Refuse(wire.Unavailable, "%s has not checked its homes yet", n.ID)
		return nil
	}
	if other := n.retaggedLayout(); other != nil && have < other.Version {
		out.Refusal = *wire.Refuse(wire.Trimmed, "a restore has replaced the homes of layout %d", have)
		return nil
	}
	awaitTurn()
	return n.layouts.Revise(have, n.layout.Load().Version, out)
}

func (n *node) hasHomes() bool { return len(n.layout.Load().AllHomes()) > 0 }

// adoptHomes answers wire.AdoptHomes. It may change tags, so it needs the lock that a restore takes only in an empty cluster.
func (n *node) adoptHomes(req *wire.Request) ([]byte, error) {
	lock, _, err := n.reads.restoreLock(req.Shard, new(state.Arena))
	if err != nil {
		return nil, err
	}
	if !lock.Exists() {
		return nil, errors.New("only a restore that holds its locks may replace the homes")
	}
	ctx, cancel := context.WithTimeout(context.Background(), adoptHomesTimeout)
	defer cancel()
	layout, err := n.store.Amend(ctx, func(l *placement.Layout) error { return l.AdoptHomes(req.Homes) })
	if err != nil {
		return nil, err
	}
	return json.Marshal(layout.Version)
}
