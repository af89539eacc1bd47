package route

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/layouts"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const maxRefreshDoublings = 2 // Of that time, while they fail.

// refresh fetches the layout in the background, since it may be outdated.
func (r *Router) refresh(now shard.Instant) {
	if len(r.seeds) == 0 || r.outlined() || now < r.nextRefresh || r.ctx.Err() != nil {
		return
	}
	r.refreshes = min(r.refreshes+1, maxRefreshDoublings)
	r.nextRefresh = now.Add(jitter(refreshGap << r.refreshes))
	addrs := slices.Clone(r.seeds)
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] }) // The first notice ends the fetch.
	if nodes, at := r.Layout().Nodes, 0; r.gateways == nil {
		if r.answering(now) == nil { // Strangers may have the nodes' addresses by now.
			at = len(addrs)
		}
		addrs = slices.Insert(addrs, at, nodes[rand.N(len(nodes))].Addr, nodes[rand.N(len(nodes))].Addr)
	}
	go func() {
		if found, err := r.opts.fetcher().Fetch(r.ctx, addrs, r.Layout()); err == nil {
			r.SetLayout(found.Layout)
			r.mu.Lock()
			defer r.unlock()
			r.refreshes = 0
		}
	}()
}

// outdatedBy reports that an answer suggests a newer layout: the node has no copy of
// the shard, or names a member that is not among its holders.
func (r *Router) outdatedBy(c *call, response *wire.Response) bool {
	asksForConfig := c.verb == wire.Locate || c.verb == wire.Change && response.Code == wire.Unavailable
	if !asksForConfig {
		return response.Code == wire.NoCopy
	}
	holders := r.Layout().Holders(c.shard)
	stranger := func(m shard.Member) bool { return !slices.Contains(holders, m.Node) }
	return response.Config.Epoch == 0 || slices.ContainsFunc(response.Config.Members, stranger)
}

// keepUp follows the cluster's changes, on a connection that req has just used.
func (r *Router) keepUp(req *wire.Request, now shard.Instant) {
	first := r.nextPoll == 0
	if r.nextPoll = now.Add(pollEvery); r.moving {
		r.nextPoll = now.Add(movingPollEvery)
	}
	if r.opts.Forwarder {
		r.openMembers(req.Shard, now)
		return
	}
	used := r.groupOf(req.Shard).reader
	if req.Verb == wire.Change {
		used = r.wayOf(req.Shard)
	}
	if first || used == nil || used.conn == nil {
		return
	}
	if !used.gateway { // The config shows a reader that has become a member.
		r.ask(&wire.Request{Verb: wire.Locate, Shard: req.Shard}, used, now, func(result *Result) {
			if result.Err == nil {
				r.markUnseated(r.syncSets[result.Shard], false)
			}
		})
	}
	r.reviewDetour(req.Shard, now)
	if r.opts.Self == "" { // A node has the control store.
		r.revise(used, now)
	}
}

// reviseOrRefresh looks for a newer layout, with no new connection if any node answers on an open one.
func (r *Router) reviseOrRefresh(now shard.Instant) {
	if r.opts.Self != "" {
		return
	}
	if p := r.answering(now); p != nil {
		r.revise(p, now)
	} else {
		r.refresh(now)
	}
}

// answering returns any node that answers on an open connection, or nil.
func (r *Router) answering(now shard.Instant) *peer {
	for _, p := range r.peers {
		if p.conn != nil && p.conn.greeted && !p.failed(now) {
			return p
		}
	}
	return nil
}

// revise asks a node for the changes since the router's layout, on the connection
// that is open. The calls that wait for them go on after about one round trip.
func (r *Router) revise(p *peer, now shard.Instant) {
	if now < r.nextRevise {
		return
	}
	if r.outlined() {
		r.pollOutline(p, now)
		return
	}
	r.nextRevise = now.Add(reviseGap + p.distance)
	have := r.Layout()
	r.start(r.newCall(&wire.Request{Verb: wire.Revise, Version: have.Version}, Plan{Node: p.ID, Timeout: dialTimeout}, ReceiverFunc(func(result *Result) {
		next, err := have, error(result.Err)
		if result.Err == nil {
			next, err = layouts.Revised(have, result.Response.Document)
		}
		if err == nil {
			r.SetLayout(next)
		}
		r.mu.Lock()
		defer r.unlock()
		switch {
		case err == nil && next != have:
			r.nextRevise = 0
		case err == nil, result.Err != nil && result.Err.Cause != nil: // A slow node is no reason to dial others.
		case len(r.seeds) == 0, p.gateway:
			r.fetchLayout(p, r.now())
		default:
			r.refresh(r.now())
		}
	}), now), now)
}

// fetchLayout asks p, which has a newer layout and cannot give the changes. It is for a node's router, which
// has no seeds and perhaps no control store, and for a gateway, which a crowd should not cost new connections.
func (r *Router) fetchLayout(p *peer, now shard.Instant) {
	if now < r.nextRefresh {
		return
	}
	r.nextRefresh = now.Add(refreshGap)
	go r.describe(r.ctx, Plan{Node: p.ID, Timeout: dialTimeout})
}

// Layout returns the current layout.
func (r *Router) Layout() *placement.Layout { return r.layout.Load() }

// SetLayout adopts a newer layout of the same cluster, and ignores any other. It replaces an outline of any version.
func (r *Router) SetLayout(layout *placement.Layout) {
	r.mu.Lock()
	defer r.unlock()
	switch {
	case !r.ofSameCluster(layout):
	case r.outlined():
		r.thin.rounds, r.nextRevise = nil, 0
		r.homesUntil.Store(0)
		r.adopt(layout)
	case layout.Version > r.Layout().Version:
		r.adopt(layout)
	}
}

func (r *Router) ofSameCluster(layout *placement.Layout) bool {
	return layout.Cluster == r.Layout().Cluster && layout.Shards() == r.Layout().Shards()
}

func (r *Router) adopt(layout *placement.Layout) {
	r.moving = slices.ContainsFunc(layout.Homes, func(h placement.Home) bool { return h.Move.Stage != "" })
	if old := r.layout.Swap(layout); old != nil {
		if change := placement.Diff(old, layout); !change.Regroups() && maps.Equal(old.ContendedHosts, layout.ContendedHosts) {
			for id := range change.Homes {
				r.countMembers(r.syncSets[id], -1)
				r.guessSyncSet(id)
				r.groupOf(id).forwarders = nil // They avoid the planned members' hosts.
			}
			r.endLostDetours()
			return
		}
	}
	r.regroup(layout)
}

// regroup goes through every node and shard.
func (r *Router) regroup(layout *placement.Layout) {
	oldPeers := r.peers
	r.peers = make(map[shard.NodeID]*peer, len(layout.Nodes))
	for _, node := range layout.Nodes {
		p := oldPeers[node.ID]
		if p == nil || p.Node != node {
			p = &peer{Node: node, lot: rand.Uint64()}
		}
		p.memberships, p.leads, p.distance = 0, 0, layout.Distances.Between(r.opts.Region, node.Region)
		r.peers[node.ID] = p
	}
	for id := range shard.ID(layout.Shards()) {
		r.guessSyncSet(id)
	}
	r.arrange(layout)
	r.endLostDetours()
	for id, p := range oldPeers {
		if r.peers[id] != p && p.conn != nil {
			r.drop(p, errors.New("the node has moved or left"), r.now())
		}
	}
}

// arrange puts each group's nodes in order, or the gateways that stand for them. A group keeps its reader, until a review finds a better one.
func (r *Router) arrange(layout *placement.Layout) {
	old := r.groups
	if r.gateways != nil {
		r.groups = r.gateways.classes(layout, r.opts.Zone)
	} else {
		r.groups = make([]*group, len(layout.Groups))
		for i, g := range layout.Groups {
			r.groups[i] = newGroup(r.peersOf(g.Nodes), layout, r.opts)
		}
	}
	for _, p := range r.gateways {
		r.peers[p.ID] = p
	}
	for i, g := range r.groups[:min(len(old), len(r.groups))] {
		if slices.Contains(g.order, old[i].reader) {
			g.reader = old[i].reader
		}
	}
}

// guessSyncSet takes the layout's plan, unless a config is known that still fits, and
// counts the members.
func (r *Router) guessSyncSet(id shard.ID) {
	layout, config := r.Layout(), &r.syncSets[id]
	if config.Epoch == 0 || !keeps(layout, id, config.Primary().Node) {
		*config = shard.Config{Shard: id}
		for _, node := range layout.Homes[id].Members {
			config.Members = append(config.Members, shard.Member{Node: node})
		}
	}
	r.countMembers(*config, +1)
}

func keeps(layout *placement.Layout, id shard.ID, node shard.NodeID) bool {
	return slices.Contains(layout.Holders(id), node) || slices.Contains(layout.Guests(id), node)
}
