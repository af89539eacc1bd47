package route

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/resolve"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A shard's way is the node to which a client sends its writes. Any holder forwards them.
// Usually it is a follower in the client's region that all its clients agree on, so a
// primary has a few connections however many clients there are. Without such a follower it
// is the primary. Only a search takes a shard off its usual way, and only a review brings
// it back. Both go by a probe that has got through, and never by the clock. direct.go has the rule for busy clients.

// forwarders are a group's followers, in the order in which they should forward.
type forwarders struct {
	near []*peer // Of the nearest region in which the group has nodes.
	far  []*peer // Nearest first.
}

// detour is the way of the shards that one search has moved.
type detour struct {
	via       *peer
	sought    shard.ID // A better way must show that it delivers to this one.
	reviews   int
	reviewing bool
}

func (r *Router) forwardersOf(id shard.ID) *forwarders {
	g := r.groupOf(id)
	if g.forwarders != nil {
		return g.forwarders
	}
	g.forwarders = new(forwarders)
	var regions []shard.Region
	for _, p := range slices.SortedStableFunc(slices.Values(g.order), byDistance) {
		if slices.Contains(regions, p.Region) {
			continue
		}
		nodes, active := r.Layout().Forwarders(r.Layout().Homes[id].Group, p.Region)
		peers := r.peersOf(nodes)
		slices.SortFunc(peers[:active], byLot)
		if regions = append(regions, p.Region); len(regions) == 1 {
			g.forwarders.near = peers
		} else {
			g.forwarders.far = append(g.forwarders.far, peers...)
		}
	}
	for _, p := range slices.Concat(r.members(id), g.forwarders.near, g.forwarders.far[:min(len(g.forwarders.far), 1)]) {
		resolve.System.Prepare(p.Addr) // A search must not wait for a name server.
	}
	return g.forwarders
}

func byDistance(a, b *peer) int { return cmp.Compare(a.distance, b.distance) }

func (r *Router) peersOf(nodes []shard.NodeID) (peers []*peer) {
	for _, node := range nodes {
		peers = append(peers, r.peers[node])
	}
	return peers
}

// mayForward reports that p is fit to be the way of a crowd.
func (r *Router) mayForward(p *peer) bool {
	return p.memberships == 0 && !r.Layout().Newcomers[p.ID]
}

func (r *Router) fitToForward(peers []*peer) []*peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return !r.mayForward(p) })
}

// members returns those of a shard that are in the layout. A secondary in another region
// is first, since it outlives the primary's region, and then comes the primary.
func (r *Router) members(id shard.ID) (members []*peer) {
	primary := r.primary(id)
	for _, m := range r.syncSets[id].Members {
		if p := r.peers[m.Node]; p != nil {
			members = append(members, p)
		}
	}
	if primary != nil && len(members) > 1 {
		first := max(1, slices.IndexFunc(members, func(p *peer) bool { return p.Region != primary.Region }))
		secondary := members[first]
		members = slices.Insert(slices.Delete(members, first, first+1), 0, secondary)
	}
	return members
}

// usualWay is nil if that is the primary, and the layout lacks it.
func (r *Router) usualWay(id shard.ID) *peer {
	near := r.forwardersOf(id).near
	if i := slices.IndexFunc(near, r.mayForward); i >= 0 {
		return near[i]
	}
	return r.primary(id)
}

// wayOf returns the node for a write's next attempt, or nil if there is none.
func (r *Router) wayOf(id shard.ID) *peer {
	primary, d := r.primary(id), r.gates[id].detour
	switch {
	case r.gateways != nil:
		return r.reader(r.groupOf(id), r.now())
	case r.opts.Forwarder || primary != nil && primary.ID == r.opts.Self:
		return primary
	case d == nil && primary != nil && primary.direct.open:
		return primary
	case d == nil:
		return r.usualWay(id)
	}
	return d.via
}

// reroute sends the writes of some shards again, if they do not wait on their way.
func (r *Router) reroute(moved func(shard.ID) bool, now shard.Instant) {
	for _, c := range r.calls.all() {
		if c.verb == wire.Change && c.gate != nil && moved(c.shard) && c.open(r.wayOf(c.shard)) == nil {
			c.pauses, c.setBack = 0, true
			r.sendWrite(c, now)
		}
	}
}

// betterWays lists those that a shard would rather take than via, best first.
func (r *Router) betterWays(id shard.ID, via *peer) []*peer {
	const ofEach = 3
	f := r.forwardersOf(id)
	ways, far := r.fitToForward(f.near), r.fitToForward(f.far)
	direct := len(ways) == 0
	if ways = ways[:min(len(ways), ofEach)]; !direct && via.memberships > 0 {
		ways = append(ways, far[:min(len(far), ofEach)]...)
	}
	if primary := r.primary(id); primary != nil && (direct || via.memberships > 0) {
		ways = append(ways, primary)
	}
	if i := slices.Index(ways, via); i >= 0 {
		return ways[:i]
	}
	return ways
}

// reviewDetour probes one better way for a shard that has left its usual one.
func (r *Router) reviewDetour(id shard.ID, now shard.Instant) {
	d := r.gates[id].detour
	if d == nil || d.reviewing || r.readsNeedDials(r.groupOf(id), now) {
		return
	}
	if r.gates[d.sought].detour != d {
		d.sought = id
	}
	if d.via == r.usualWay(id) {
		r.gates[id].detour = nil
		return
	}
	better := r.betterWays(d.sought, d.via)
	if len(better) == 0 {
		return
	}
	p := better[d.reviews%len(better)]
	if r.crowded(now) && r.mayForward(d.via) && d.via.Region == better[0].Region {
		p = better[0] // Any other would cost a handshake, only to be left again.
	}
	if !r.mayDial(p, now) {
		return
	}
	d.reviewing = true
	r.probe(d.sought, p, now, func(result *Result) {
		if d.reviewing, d.reviews = false, d.reviews+1; result.Err == nil && r.peers[p.ID] == p {
			r.improve(d, p)
		}
	})
}

// improve moves a detour's shards to p, except those for which that would be a worse way.
func (r *Router) improve(d *detour, p *peer) {
	next := &detour{via: p, sought: d.sought}
	p.owesSince = 0
	for id := range shard.ID(len(r.gates)) {
		switch g := &r.gates[id]; {
		case g.detour != d:
		case p == r.usualWay(id):
			g.detour = nil
		case p.memberships == 0 || p == r.primary(id):
			g.detour = next
		}
	}
}

// endLostDetours follows a new layout, which may have taken a detour's node away.
func (r *Router) endLostDetours() {
	for id := range shard.ID(len(r.gates)) {
		if g := &r.gates[id]; g.detour != nil && (r.peers[g.detour.via.ID] != g.detour.via || !keeps(r.Layout(), id, g.detour.via.ID)) {
			g.detour = nil
		}
	}
}
