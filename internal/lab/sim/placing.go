package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
)

// Placing is Random in a cluster with zones and uneven hosts, whose planner moves seats and ranks while whole zones fail.
// Afterwards the layout must come to rest, with no role on a contended host that another could take.
func Placing(seed Seed, trace io.Writer) (Summary, error) {
	rng := rand.New(rand.NewPCG(uint64(seed), 7))
	s := shape{
		nodes: pick(rng, 6, 9, 12, 18), regions: pick(rng, 1, 1, 2, 3), zones: pick(rng, 0, 2, 3, 3), shards: pick(rng, 1, 2, 4),
		fanout: pick(rng, 1, 2, 8), syncSets: pick(rng, 1, 1, 2), hosts: pick(rng, 0, 0, 4),
	}
	s.groups = pick(rng, 1, s.nodes/6)
	c, err := newCluster(seed, s, trace)
	if err != nil {
		return Summary{}, fmt.Errorf("seed %d: %w", seed, err)
	}
	c.logf("shape: %+v", s)
	c.vary()
	p, clients, m := c.newPlanner(), c.randomClients(), c.newMischief()
	p.lateBy = pick(c.rng, 0, 300*time.Millisecond, 3*time.Second)
	m.kinds = append(m.kinds, (*cluster).loseZone)
	neighbour := c.newClient(c.nodes[0].Region)
	neighbour.every(pick(c.rng, time.Second, 4*time.Second), c.fillSomeHost)
	c.advance(faultTime)
	m.stop()
	for _, k := range append(clients, neighbour) {
		k.stopped = true
	}
	p.lateBy = 0
	c.endFaults(false)
	p.finish()
	c.settle()
	p.checkSeats()
	if c.err != nil {
		return Summary{}, fmt.Errorf("seed %d, %+v: %w", seed, s, c.err)
	}
	return c.summary(m.count), nil
}

// fillSomeHost starts or stops other programs on a host.
func (c *cluster) fillSomeHost() {
	host, by := c.victim().Host, pick[placement.Contention](c.rng, 0, 1, 8, 30)
	c.logf("%s has a contention of %v", host, by)
	for _, n := range c.nodes {
		if n.Host == host {
			n.contention, n.starvedFor = by, time.Duration(by)*5*time.Millisecond
		}
	}
}

// loseZone takes the power from a node's zone.
func (c *cluster) loseZone(n *node) func() {
	lost := slices.DeleteFunc(slices.Clone(c.nodes), func(other *node) bool { return other != n && !c.layout.SameZone(n.ID, other.ID) })
	for _, other := range lost {
		other.cutPower(true)
	}
	return func() {
		for _, other := range lost {
			other.start()
		}
	}
}

// checkSeats requires that no planned member is on a contended host, if its region has a follower on a free one that is not.
func (p *planner) checkSeats() {
	c := p.cluster
	c.advance(3 * planEvery)
	l := c.layout
	for id, home := range l.Homes {
		for _, member := range home.Members {
			better := func(n placement.Node) bool {
				return n.Region == l.RegionOf(member) && l.GroupOf(n.ID) == home.Group && !l.Contended(n.ID) &&
					l.Hosts(append(slices.Clone(home.Members), n.ID)) > l.Hosts(home.Members)
			}
			if l.Contended(member) && slices.ContainsFunc(l.Nodes, better) {
				c.failf("shard %d keeps a seat on the contended %s: %+v", id, member, l)
			}
		}
	}
}
