package faults

import (
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/harm"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// givenUpAfter is the shortest timeout of a stock Redis client.
const givenUpAfter = 3 * time.Second

var withGateways = devcluster.Options{Nodes: 9, Shards: 8, Regions: 3, Fanout: 2, Controls: 1, GatewaysPerRegion: 1}

var throughGateways = []Scenario{
	{"gateway-followers", "followers are killed, frozen, stopped and drained behind gateways; no request may fail", withGateways, (*nemesis).breakBehindGateways},
	{"gateway-members", "members are killed, frozen and cut off behind gateways; no connection may close", withGateways, (*nemesis).breakMembersBehindGateways},
	{"gateway-faults", "gateways are killed, stopped and frozen, and then everything is killed", withGateways, (*nemesis).breakGateways},
	{"stock-clients", "Redis clients time out, reconnect and pool as stock libraries do, while their servers stall, drain, die and stop", withGateways, (*nemesis).troubleStockClients},
}

// Gateways makes the last of a cluster's gateways linearizable, unless it is the only one, and describes them all.
func Gateways(c *devcluster.Cluster) (all []workload.Gateway, err error) {
	for i, g := range c.Gateways {
		all = append(all, workload.Gateway{Name: g.Name, Addr: g.RESP, MaxAge: history.DefaultAge})
		if i > 0 && i == len(c.Gateways)-1 {
			all[i].MaxAge, g.Argv = 0, append(g.Argv, "--max-age", "0")
			err = g.Restart()
		}
	}
	return all, err
}

// counting runs plain INCRs through every gateway during a fault of the nodes, and returns the first error reply.
func (n *nemesis) counting(fault func()) (refused error) {
	var stops []func() workload.Tally
	for _, g := range n.recorder.Gateways() {
		stops = append(stops, n.recorder.Count(n.ctx, g))
	}
	n.sleep(4 * ruleDelay)
	fault()
	for _, stop := range stops {
		tally := stop()
		n.expect("no fault of a node closes a connection to a gateway", tally.Broken)
		n.expect("an INCR through a gateway counts once, and its other connections show it", tally.Wrong)
		if refused = errors.Join(refused, tally.Refused); tally.Confirmed == 0 {
			n.expect("a gateway takes writes", errors.New("it confirmed none"))
		}
	}
	return refused
}

// breakBehindGateways aims at followers, which each gateway reads from and writes through.
func (n *nemesis) breakBehindGateways() {
	harms := []struct {
		verb string
		harm.Harm
	}{{"kill", harm.Kill}, {"pause", harm.Pause}, {"terminate", harm.Terminate}, {verb: "drain"}}
	for _, i := range n.Perm(len(harms)) {
		followers := n.pureFollowers()
		if len(followers) == 0 {
			n.must(errors.New("every node is a member of some sync set; use more nodes"))
			return
		}
		node := followers[n.IntN(len(followers))]
		n.expect("no request through a gateway fails for a follower's fault", n.counting(func() {
			defer n.begin("%s the follower %s", harms[i].verb, node.ID)()
			if harms[i].verb == "drain" {
				n.drainAndRestore(node.ID)
				return
			}
			defer n.inflict(harms[i].Harm, node)()
			n.hold(1500*time.Millisecond, 2500*time.Millisecond)
		}))
		if !n.rest() {
			return
		}
	}
}

// pureFollowers returns the nodes that are in no sync set, and that the planner wants in none.
func (n *nemesis) pureFollowers() []*devcluster.Node {
	s := n.ask()
	return slices.DeleteFunc(n.others(), func(node *devcluster.Node) bool {
		return slices.ContainsFunc(s.Layout.ShardsOf(node.ID), func(id shard.ID) bool {
			_, member := s.Config(id).Listed(node.ID)
			return member || slices.Contains(s.Layout.Homes[id].Members, node.ID)
		}) || s.Layout.GroupOf(node.ID) == placement.NoGroup
	})
}

// breakMembersBehindGateways lets a request fail, since a failover may outlast its time.
func (n *nemesis) breakMembersBehindGateways() {
	plays := []func(){n.kill, n.pause, n.isolate, n.terminate}
	for _, i := range n.Perm(len(plays)) {
		if _ = n.counting(plays[i]); !n.rest() {
			return
		}
	}
}

func (n *nemesis) breakGateways() {
	plays := []func(*devcluster.Gateway, workload.Gateway){n.killGateway, n.stopGateway, n.freezeGateway(false), n.freezeGateway(true)}
	for _, i := range n.Perm(len(plays)) {
		victim := n.IntN(len(n.cluster.Gateways))
		plays[i](n.cluster.Gateways[victim], n.recorder.Gateways()[victim])
		if !n.expect("a gateway becomes ready again", n.awaitReady()) || !n.rest() {
			return
		}
	}
	n.killAll()
	n.expect("every gateway becomes ready after a power loss", n.awaitReady())
}

// killGateway restarts one beside a follower that has stood still, and so has not had what the gateway's clients saw.
func (n *nemesis) killGateway(g *devcluster.Gateway, _ workload.Gateway) {
	defer n.begin("kill %s, while the followers of its region are cut off", g.Name)()
	for _, node := range n.pureFollowers() {
		if node.Region == g.Region {
			defer n.impose(node, n.isolation(node))()
		}
	}
	n.hold(500*time.Millisecond, time.Second)
	g.Kill()
	n.hold(0, 500*time.Millisecond)
	n.restart(g.Process)
	n.hold(time.Second, 2*time.Second)
}

func (n *nemesis) stopGateway(g *devcluster.Gateway, seen workload.Gateway) {
	defer n.begin("terminate %s", g.Name)()
	stop := n.recorder.Count(n.ctx, seen)
	n.hold(200*time.Millisecond, 500*time.Millisecond)
	g.Terminate()
	n.expect("a gateway that stops answers every write that it has run", stop().Wrong)
	if outcome := g.Outcome(); outcome != "exit status 0" {
		n.expect("a gateway stops by itself after SIGTERM", errors.New(outcome))
	}
	n.restart(g.Process)
}

// freezeGateway has a client give up a write at a frozen gateway, and write the key elsewhere.
func (n *nemesis) freezeGateway(withClock bool) func(*devcluster.Gateway, workload.Gateway) {
	return func(g *devcluster.Gateway, seen workload.Gateway) {
		defer n.begin("freeze %s (with its clock: %t)", g.Name, withClock)()
		n.must(g.SetFaults(fault.Rules{ClockStops: withClock}))
		freeze := func() { // The write comes last, as to a paused machine, so that no kernel can tell its age.
			g.Pause()
			n.hold(givenUpAfter, history.DefaultAge+time.Second)
		}
		n.expect("a write that was given up at a frozen gateway never lands", n.recorder.GiveUp(n.ctx, seen, int(n.shard), false, freeze, g.Resume))
		n.must(g.SetFaults(fault.Rules{}))
	}
}

func (n *nemesis) troubleStockClients() {
	g, seen, id := n.cluster.Gateways[0], n.recorder.Gateways()[0], int(n.shard)
	comeBack := func() {
		n.restart(g.Process)
		n.expect("a gateway becomes ready again", n.awaitReady())
	}
	n.expect("a gateway's Redis clients read its Go clients' writes", n.recorder.ReadOwnWrites(n.ctx, seen, id))
	n.poolOverGateways()

	end := n.begin("freeze %s for a client's short timeout", g.Name)
	n.expect("a write that timed out at a stalled gateway never lands", n.recorder.GiveUp(n.ctx, seen, id, true, g.Pause, g.Resume))
	end()

	n.holdGivenUpWrite()

	n.expect("a transaction that has lost its watch undoes nothing", n.recorder.LoseWatch(n.ctx, seen, id, func() {
		defer n.begin("kill %s within a watch", g.Name)()
		g.Kill()
		comeBack()
	}))

	defer n.begin("terminate %s within a pipeline", g.Name)()
	var stopping sync.WaitGroup
	err := n.recorder.StraddleStop(n.ctx, seen, id, func() { stopping.Go(g.Terminate) })
	stopping.Wait()
	n.expect("a gateway that stops answers the rest of a pipeline", err)
	comeBack()
}

// poolOverGateways has two gateways listen where a load balancer could reach them, which only a secure cluster allows.
func (n *nemesis) poolOverGateways() {
	seen := n.recorder.Gateways()
	if n.cluster.Credentials == nil || len(seen) < 3 { // The last is not on its defaults.
		return
	}
	defer n.begin("restart %s and %s beyond loopback, and back", seen[0].Name, seen[1].Name)()
	pooled := n.cluster.Gateways[:2]
	for _, g := range pooled {
		_, port, _ := net.SplitHostPort(g.RESP)
		usual := g.Argv
		g.Argv = slices.Concat(usual, []string{"--listen", net.JoinHostPort("0.0.0.0", port)})
		n.restart(g.Process)
		g.Argv = usual
	}
	if n.expect("a gateway becomes ready again", n.awaitReady()) {
		n.expect("a pool over two gateways reads its own writes", n.recorder.PoolOver(n.ctx, seen[0], seen[1], int(n.shard)))
	}
	n.restart(pooled[0].Process, pooled[1].Process)
	n.expect("a gateway becomes ready again", n.awaitReady())
}

// holdGivenUpWrite cuts the followers of a far region, which forward all its writes, from the primary.
func (n *nemesis) holdGivenUpWrite() {
	far := slices.DeleteFunc(n.pureFollowers(), func(node *devcluster.Node) bool { return node.Region == n.primary().Region })
	if len(far) == 0 {
		return
	}
	last := far[len(far)-1]
	far = slices.DeleteFunc(far, func(node *devcluster.Node) bool { return node.Region != last.Region })
	defer n.begin("hold the writes of %s for a client's short timeout", last.Region)()
	hold := func() {
		n.imposeAll(far, fault.Rules{MuteTo: []shard.NodeID{n.primary().ID}})
		n.awaitRules()
	}
	n.expect("a write that timed out on its way undoes no later one",
		n.recorder.GiveUp(n.ctx, workload.Gateway{Name: string(last.ID)}, int(n.shard), true, hold, func() { n.imposeAll(far, fault.Rules{}) }))
}
