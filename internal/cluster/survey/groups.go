package survey

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// In a cluster of several groups, a scout hears of each settled group through one of its nodes. So its
// connections follow the groups. Whoever is missing from that answer is asked directly, so silence is never hearsay.

func weighing(take func(*wire.Pulse)) question[wire.Pulse] {
	return question[wire.Pulse]{
		request: func(shard.NodeID) wire.Request { return wire.Request{Verb: wire.Weigh} },
		author:  func(p *wire.Pulse) shard.NodeID { return p.Node },
		take:    take,
	}
}

// Weigh returns the answers of these nodes to wire.Weigh.
func Weigh(ctx context.Context, router *route.Router, nodes []shard.NodeID) (pulses []*wire.Pulse) {
	weighing(func(p *wire.Pulse) { pulses = append(pulses, p) }).askEach(ctx, router, New(router.Layout()), nodes)
	return pulses
}

// askGroupIfDue asks a group's nodes through the last of them, which is seldom a member. It leaves
// out those that are silent, and returns how many it has asked.
func (s *Scout) askGroupIfDue(group []shard.NodeID, now time.Time, every time.Duration) int {
	nodes := slices.DeleteFunc(slices.Clone(group), func(node shard.NodeID) bool { return s.sightingOf(node).asking || s.Silence(node) > 0 })
	if !slices.ContainsFunc(nodes, func(node shard.NodeID) bool { return now.Sub(s.nodes[node].askedAt) >= every }) {
		return 0
	}
	for _, node := range nodes {
		s.nodes[node].askedAt, s.nodes[node].asking = now, true
	}
	go s.askGroup(s.router, nodes[len(nodes)-1], nodes)
	return len(nodes)
}

func (s *Scout) askGroup(router *route.Router, through shard.NodeID, nodes []shard.NodeID) {
	const askers = 2
	var pulses []wire.Pulse
	plan := route.Plan{Node: through, Timeout: askers * timeoutFor(router.Layout(), router.Reach(), through)}
	if result := router.Do(s.ctx, &wire.Request{Verb: wire.WeighGroup}, plan); result.Err != nil || json.Unmarshal(result.Response.Document, &pulses) != nil {
		pulses = nil
	}
	for _, node := range nodes {
		if i := slices.IndexFunc(pulses, func(p wire.Pulse) bool { return p.Node == node }); i >= 0 {
			s.deliver(node, &pulses[i])
		} else {
			go s.askDirectly(router, node)
		}
	}
}

// hangUp drops the connections that moves and silences have left, once no question is open.
func (s *Scout) hangUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.dialled) <= len(s.layout.Groups) {
		return
	}
	for _, seen := range s.nodes {
		if seen.asking {
			return
		}
	}
	s.router.Close()
	s.connect()
}
