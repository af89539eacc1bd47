package node

import (
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// forwarder takes the writes of a region's clients to the primaries, in shared frames.
// It learns who those are from the node's tree.
type forwarder struct {
	lazyRouter
	configs []atomic.Pointer[shard.Config] // By shard: the last that the node's copy adopted.

	answered route.Answered[*client]
}

func (f *forwarder) init(n *node, shards int) {
	f.configs = make([]atomic.Pointer[shard.Config], shards)
	f.connect = func() *route.Router {
		return n.informedRouter(route.Options{Forwarder: true, Mesh: n.mesh, Delivered: f.flush})
	}
}

// informedRouter returns a router that knows the newest layout, and the configs of the node's copies.
func (n *node) informedRouter(o route.Options) *route.Router {
	o.Region, o.Self, o.Credentials = n.Region, n.ID, n.credentials
	o.CallBytes = memoryOf(n.Options).inTransit()
	router := route.New(n.layout.Load(), o)
	for id := range n.forwarder.configs {
		router.Learn(n.config(shard.ID(id)))
	}
	return router
}

// adopted runs inside a step.
func (n *node) adopted(config shard.Config) {
	if before := n.forwarder.configs[config.Shard].Swap(&config); before != nil && before.Epoch != config.Epoch {
		n.events.reconfigured(*before, config)
	}
	n.seats.touch()
	if primary := config.Primary().Node; primary != n.ID {
		n.events.ledBy(config.Shard, primary)
	}
	learn := func(r *route.Router) { r.Learn(config) }
	n.forwarder.tell(learn)
	n.router.tell(learn)
}

// config returns the newest that the node's copy knows, without a step.
func (n *node) config(id shard.ID) shard.Config {
	if config := n.forwarder.configs[id].Load(); config != nil && n.reads.copyViews[id].held.Load() {
		return *config
	}
	return shard.Config{Shard: id}
}

func (n *node) notHeld(id shard.ID) wire.Refusal {
	return *wire.Refuse(wire.NoCopy, "%s does not hold shard %d", n.ID, id)
}

// reach answers wire.Reach.
func (n *node) reach(id shard.ID, out *wire.Response) {
	if n.reads.copyViews[id].held.Load() {
		out.Outlook, out.Via, out.Config = n.forwarder.open().Outlook(id)
	} else {
		out.Refusal = n.notHeld(id)
	}
}

// noteForwarder tells the node's line if the batch is a follower's forwarder's, and the node is a member.
// Another member is no way for a crowd, and a cluster may have nothing else.
func (c *client) noteForwarder() {
	n := c.node
	if !c.shared || len(c.batch) == 0 || int(c.batch[0].Shard) >= len(n.reads.copyViews) {
		return
	}
	config := n.config(c.batch[0].Shard)
	_, fromMember := config.Listed(c.from)
	if _, member := config.Listed(n.ID); member && !fromMember {
		n.handshakes.Forwarded()
	}
}

func (c *client) forward(req *wire.Request) {
	f, call := &c.node.forwarder, req.Call
	if !c.node.reads.copyViews[req.Shard].held.Load() {
		c.out = (&wire.Response{Call: call, Verb: wire.Change, Refusal: c.node.notHeld(req.Shard)}).Append(c.out)
		return
	}
	f.open().Forward(req, route.ReceiverFunc(func(result *route.Result) {
		response := result.Reply(call)
		if result.Err != nil {
			response.Config = c.node.config(result.Shard)
		}
		if c.queueAnswer(&response) {
			f.answered.Add(c)
		}
	}))
}

func (f *forwarder) unanswered() map[shard.NodeID]time.Duration {
	if router := f.router.Load(); router != nil {
		return router.Unanswered()
	}
	return nil
}

// flush gives each client one frame for a frame of the primary's answers.
func (f *forwarder) flush() { f.answered.Flush(func(c *client) { c.flushAnswers(0) }) }
