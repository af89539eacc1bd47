package route

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A router that has dialled gateways sends them all that names no node. They are the one group of every
// shard, so its reads choose among them and hedge as they do among followers, and its writes take the reader.
// A gateway finds its own way to the nodes, and holds a request for as long as that takes. So the router
// needs no search. While a request is slow it only asks whether its gateway still reaches the shard.

// gateways is the group of a router's gateways.
type gateways struct {
	group
	asking  bool
	nextAsk shard.Instant
	turn    int // Of the next one to ask in place of the reader.
}

// useGateways follows New, before any call. Each client has an order of its own, so a crowd spreads evenly.
func (r *Router) useGateways(addrs []string) {
	r.gateways = new(gateways)
	addrs = slices.Compact(slices.Sorted(slices.Values(addrs)))
	for _, i := range rand.Perm(len(addrs)) {
		node := placement.Node{ID: shard.NodeID("gateway " + addrs[i]), Addr: addrs[i], Region: r.opts.Region}
		r.gateways.order = append(r.gateways.order, &peer{Node: node, gateway: true})
	}
	r.putGatewaysFirst()
}

// UsesGateways reports that the router was given gateways' addresses.
func (r *Router) UsesGateways() bool { return r.gateways != nil }

// putGatewaysFirst follows each new grouping of the nodes.
func (r *Router) putGatewaysFirst() {
	if r.gateways == nil {
		return
	}
	for _, p := range r.gateways.order {
		r.peers[p.ID] = p
	}
	for i := range r.groups {
		r.groups[i] = &r.gateways.group
	}
}

// name returns the node that a dial of p must reach, which is none for a gateway.
func (p *peer) name() shard.NodeID {
	if p.gateway {
		return ""
	}
	return p.ID
}

// checkKind refuses a node that was listed among gateways. It would serve only some shards.
func (p *peer) checkKind(welcome link.Welcome) error {
	if p.gateway && !welcome.FromGateway() {
		return wire.Refuse(wire.Invalid, "%s is node %s; give only gateways' addresses, or only nodes'", p.Addr, welcome.Node)
	}
	return nil
}

// questionGateway follows a request that is slow, refused or given up. If the reader does not reach
// the shard, or does not say, the next gateway is asked, and takes over if it fares better.
func (r *Router) questionGateway(id shard.ID, now shard.Instant) {
	g := r.gateways
	if g.asking || now < g.nextAsk || r.ctx.Err() != nil {
		return
	}
	g.asking, g.nextAsk = true, now.Add(answerWithin)
	reader := r.reader(&g.group, now)
	r.askGateway(reader, id, wire.Stalled, now, func(outlook wire.Outlook) {
		if g.turn++; g.order[g.turn%len(g.order)] == reader {
			g.turn++
		}
		r.askGateway(g.order[g.turn%len(g.order)], id, outlook, r.now(), func(wire.Outlook) { g.asking = false })
	})
}

// askGateway makes p the reader if its outlook is better than toBeat, and sends it the writes that wait elsewhere.
func (r *Router) askGateway(p *peer, id shard.ID, toBeat wire.Outlook, now shard.Instant, otherwise func(wire.Outlook)) {
	g, reader, within := r.gateways, r.gateways.reader, r.answerTime(p, now)
	if p.conn == nil || !p.conn.greeted {
		within += answerWithin
	}
	r.askWithin(&wire.Request{Verb: wire.Reach, Shard: id}, p, within, now, func(result *Result) {
		now, outlook := r.now(), wire.CutOff
		if result.Err == nil {
			outlook = result.Response.Outlook
		} else if p.conn != nil && p.conn.flowing(now) { // A question waits behind a large request that is still on its way.
			outlook = wire.Reached
		}
		if outlook >= toBeat {
			otherwise(outlook)
			return
		}
		if g.asking = false; g.reader == reader && p != reader {
			reader.shunnedUntil, g.reader = now.Add(shunFor), p
		}
		r.reroute(func(shard.ID) bool { return true }, now)
	})
}

// gatewayRefused handles a read's refusal. The gateway has asked the other copies already.
func (r *Router) gatewayRefused(c *call, p *peer, response *wire.Response, now shard.Instant) {
	if response.Code == wire.Unavailable {
		r.doubtClock(p, now) // The deadline was on its clock.
	}
	if response.Code == wire.Trimmed || response.Uncommitted {
		r.fail(c, c.last)
	} else {
		r.hedge(c, now)
	}
}

// Stranded is for a gateway's own router. It reports that a shard's writes have found no way for this long,
// and that no forwarder says that it reaches the members.
func (r *Router) Stranded(id shard.ID, least time.Duration) bool {
	r.mu.Lock()
	defer r.unlock()
	d := &r.gates[id].debt
	return d.search != nil && d.search.outlook != wire.Reached && r.now().Sub(d.since) > least
}
