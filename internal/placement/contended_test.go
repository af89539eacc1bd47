package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// zoned returns so many nodes, on hosts that take zones in turn, in regions that take hosts in turn.
func zoned(nodes, hosts, regions, zones int) (fleet []Node) {
	for i := range nodes {
		host := i % hosts
		n := Node{ID: shard.NodeID(fmt.Sprint("n", i)), Region: shard.Region(fmt.Sprint("r", host%regions)), Host: fmt.Sprint("h", host), Addr: "a"}
		if zones > 0 {
			n.Zone = shard.Zone(fmt.Sprint("z", host/regions%zones))
		}
		fleet = append(fleet, n)
	}
	return fleet
}

// Readings of a host with two processors, as they were measured.
var (
	usualUse   = ProcessorUse{Count: 2, Ran: 1.3, Queued: 5.4, Taken: 0.83, Stolen: 0.09}
	starvedUse = ProcessorUse{Count: 2, Ran: 0.8, Queued: 11, Taken: 1}
	floodedUse = ProcessorUse{Count: 2, Ran: 1.9, Queued: 40, Taken: 1}
)

// gauged is a model whose planner has a Gauge.
type gauged struct {
	*model
	gauge Gauge
	moves int // Of planned sync sets.
}

// pass lets time go by, in which each host has some use, which its nodes share evenly.
func (g *gauged) pass(d time.Duration, useOf func(host string) ProcessorUse) {
	const step = time.Second
	for range d / step {
		before, sharers, uses := g.layout, map[string]float64{}, map[shard.NodeID]ProcessorUse{}
		for _, n := range before.Nodes {
			sharers[n.Host]++
		}
		for _, n := range before.Nodes {
			use := useOf(n.Host)
			use.Processors, use.Ran, use.Queued = n.Host, use.Ran/sharers[n.Host], use.Queued/sharers[n.Host]
			if !g.dead[n.ID] {
				uses[n.ID] = use
			}
		}
		g.contended = g.gauge.Review(before, uses, step)
		if !maps.Equal(g.contended, before.ContendedHosts) {
			g.settle()
		}
		if !slices.Equal(before.Homes[0].Members, g.layout.Homes[0].Members) {
			g.moves++
		}
	}
}

func (g *gauged) primaryHost() string { return g.layout.HostOf(g.layout.Homes[0].Members[0]) }

func only(host string, use, rest ProcessorUse) func(string) ProcessorUse {
	return func(h string) ProcessorUse {
		if h == host {
			return use
		}
		return rest
	}
}

func newGauged(t *testing.T) *gauged {
	return &gauged{model: newModel(t, Spec{Shards: 4, Followers: 21}, zoned(24, 8, 1, 0))}
}

func TestEveryRoleLeavesAStarvedHost(t *testing.T) {
	for host := range 8 {
		g, starved := newGauged(t), fmt.Sprint("h", host)
		g.pass(4*time.Second, only(starved, starvedUse, usualUse))
		l := g.layout
		forwarders, active := l.Forwarders(0, "r0")
		roles := slices.Concat(g.members[0], forwarders[:active], l.Recruits(0, g.members[0][:2])[:3])
		for _, n := range l.Nodes {
			if parents := l.Parents(0, n.ID); len(parents) > 0 {
				roles = append(roles, parents[0])
			}
		}
		if len(l.ContendedHosts) != 1 || !l.ContendedHosts[starved] || slices.ContainsFunc(roles, l.Contended) {
			t.Errorf("with %s starved, the marks are %v, and %v have roles", starved, l.ContendedHosts, roles)
		}
	}
}

func TestAHostThatLosesAThirdOfItsTimeIsMarkedThoughItsThreadsHardlyWait(t *testing.T) {
	g := newGauged(t)
	robbed, rest := ProcessorUse{Count: 2, Ran: 0.5, Queued: 0.15, Taken: 0.6, Stolen: 0.35}, ProcessorUse{Count: 2, Ran: 0.5, Queued: 0.1, Taken: 0.3, Stolen: 0.05}
	g.pass(90*time.Second, only("h1", robbed, rest))
	if marks := g.layout.ContendedHosts; len(marks) != 1 || !marks["h1"] {
		t.Errorf("the marks are %v", marks)
	}
}

func TestAnEvenFleetChangesNothing(t *testing.T) {
	g, rng := newGauged(t), rand.New(rand.NewPCG(1, 1))
	before := g.layout
	g.pass(time.Hour, func(string) ProcessorUse {
		use := usualUse
		use.Queued *= 0.3 + 2*rng.Float64()
		return use
	})
	g.pass(time.Hour, func(string) ProcessorUse { return starvedUse })
	g.pass(time.Hour, only("h0", ProcessorUse{Count: 2, Ran: 0.001, Queued: 0.02, Taken: 1}, ProcessorUse{Count: 2, Ran: 0.001}))
	if g.layout != before {
		t.Errorf("the layout changed: %+v", Diff(before, g.layout))
	}
}

func TestTheNodesOwnWorkMovesNothing(t *testing.T) {
	// The second is a flooded primary whose packets go through tunnels, as it was measured.
	for _, use := range []ProcessorUse{floodedUse, {Count: 2, Ran: 0.8, Queued: 4, Taken: 0.97, Stolen: 0.06}} {
		g := newGauged(t)
		g.pass(20*time.Minute, only(g.primaryHost(), use, ProcessorUse{Count: 2, Ran: 0.5, Queued: 1, Taken: 0.5, Stolen: 0.04}))
		if len(g.layout.ContendedHosts) > 0 || g.moves > 0 {
			t.Errorf("%+v: the marks are %v after %d moves", use, g.layout.ContendedHosts, g.moves)
		}
	}
}

func TestNoHostIsMarkedWhileItRecovers(t *testing.T) {
	g, use := newGauged(t), starvedUse
	use.Recovering = true
	if g.pass(time.Minute, only("h0", use, usualUse)); len(g.layout.ContendedHosts) > 0 {
		t.Errorf("the marks are %v", g.layout.ContendedHosts)
	}
}

func TestOnlyAQuarterOfARegionIsMarkedForTheftAlone(t *testing.T) {
	const hosts = 24
	g := &gauged{model: newModel(t, Spec{Shards: 1, Followers: hosts - shard.FullSet}, zoned(hosts, hosts, 1, 0))}
	g.pass(10*time.Minute, func(host string) ProcessorUse {
		if len(host) == 3 && host[1] == '1' { // Ten of them, none with a seat.
			return ProcessorUse{Count: 2, Ran: 0.5, Queued: 1.5, Taken: 0.8, Stolen: 0.4}
		}
		return ProcessorUse{Count: 2, Ran: 0.5, Queued: 1, Taken: 0.4}
	})
	if len(g.layout.ContendedHosts) != hosts/fewMarked {
		t.Errorf("the marks are %v", g.layout.ContendedHosts)
	}
}

func TestAMarkOutlastsThePlannerAndItsCauseAndNoSeatReturns(t *testing.T) {
	g := newGauged(t)
	g.pass(4*time.Second, only(g.primaryHost(), starvedUse, usualUse))
	g.gauge = Gauge{}
	calm := func(string) ProcessorUse { return usualUse }
	if g.pass(clearAfter-time.Second, calm); len(g.layout.ContendedHosts) != 1 {
		t.Fatalf("the marks are %v", g.layout.ContendedHosts)
	}
	ranks := g.layout.Groups[0].Nodes
	if g.pass(time.Minute, calm); len(g.layout.ContendedHosts) != 0 || g.moves != 1 || !slices.Equal(ranks, g.layout.Groups[0].Nodes) {
		t.Errorf("the marks are %v after %d moves, and the ranks went from %v to %v", g.layout.ContendedHosts, g.moves, ranks, g.layout.Groups[0].Nodes)
	}
}

func TestNodesThatShareProcessorsAreJudgedTogether(t *testing.T) {
	m := newModel(t, Spec{Shards: 1, Followers: 3}, zoned(6, 6, 1, 0))
	uses := map[shard.NodeID]ProcessorUse{}
	for _, n := range m.layout.Nodes {
		uses[n.ID] = ProcessorUse{Processors: "one machine", Count: 2, Ran: 0.05, Queued: 0.05, Taken: 1}
	}
	uses["n0"] = ProcessorUse{Processors: "one machine", Count: 2, Ran: 0.3, Queued: 6, Taken: 1}
	if marks := new(Gauge).Review(m.layout, uses, time.Hour); len(marks) > 0 {
		t.Errorf("the marks are %v", marks)
	}
}

func TestGroupsThatShareHostsDoNotAllFleeToTheEmptiest(t *testing.T) {
	const groups, hosts = 47, 24
	m := newModel(t, Spec{Shards: groups, Followers: hosts - shard.FullSet}, zoned(groups*hosts, hosts, 1, 0))
	m.contended, m.contention = map[string]bool{}, map[string]Contention{}
	for i := range hosts {
		host := fmt.Sprint("h", i)
		m.contention[host] = 2
		if i < hosts/3 {
			m.contended[host] = true
		}
	}
	m.contention["h23"] = 1
	m.settle()
	seats := map[string]int{}
	for _, members := range m.members {
		for _, n := range members {
			seats[m.layout.HostOf(n)]++
		}
	}
	const mean = groups * shard.FullSet / (hosts - hosts/3)
	if most := slices.Max(slices.Collect(maps.Values(seats))); len(seats) != hosts-hosts/3 || most > 2*mean || seats["h23"] <= mean {
		t.Errorf("the hosts have these seats: %v", seats)
	}
}

func TestBriefSpellsOnManyHostsLeaveMostUnmarkedAndMakeFewLayouts(t *testing.T) {
	const hosts = 60
	g := &gauged{model: newModel(t, Spec{Shards: 1, Followers: hosts - shard.FullSet}, zoned(hosts, hosts, 1, 0))}
	for host := 10; host < hosts; host++ {
		g.pass(3*time.Second, only(fmt.Sprint("h", host), starvedUse, usualUse))
		if marked := len(g.layout.ContendedHosts); marked > hosts/3 {
			t.Fatalf("%d hosts are marked", marked)
		}
	}
	if g.layout.Version > 20 {
		t.Errorf("150 s made %d layouts", g.layout.Version)
	}
}

func TestAPausedPlannerMarksNoHost(t *testing.T) {
	g := newGauged(t)
	g.order(func(l *Layout) error { l.Policy.Paused = true; return nil })
	if g.pass(time.Minute, only("h0", starvedUse, usualUse)); len(g.layout.ContendedHosts) > 0 {
		t.Errorf("the marks are %v", g.layout.ContendedHosts)
	}
}
