package survey

import (
	"cmp"
	"context"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Pulses asks every node for its pulse, with the events after its entry in seen.
// The survey has enough for Problems, Config and Writable, and no positions or parents.
func Pulses(ctx context.Context, router *route.Router, seen map[shard.NodeID]wire.Micros) (*Survey, []*wire.Pulse) {
	s := New(router.Layout())
	return s, s.askPulses(ctx, router, s.everyNode(), func(node shard.NodeID) wire.Micros { return seen[node] })
}

// PulsesOf asks these nodes for their pulses, with the events after a time.
func PulsesOf(ctx context.Context, router *route.Router, nodes []shard.NodeID, since wire.Micros) []*wire.Pulse {
	return New(router.Layout()).askPulses(ctx, router, nodes, func(shard.NodeID) wire.Micros { return since })
}

func (s *Survey) askPulses(ctx context.Context, router *route.Router, nodes []shard.NodeID, since func(shard.NodeID) wire.Micros) (pulses []*wire.Pulse) {
	gather(ctx, router, s, nodes, question[wire.Pulse]{
		request: func(node shard.NodeID) wire.Request { return wire.Request{Verb: wire.Measure, Since: since(node)} },
		author:  func(p *wire.Pulse) shard.NodeID { return p.Node },
		take: func(p *wire.Pulse) {
			pulses = append(pulses, p)
			s.addPulse(p)
		},
	})
	return pulses
}

func (s *Survey) addPulse(p *wire.Pulse) {
	s.Status[p.Node] = cmp.Or(p.Status, &wire.NodeStatus{Node: p.Node, Leaving: p.Leaving, Counts: wire.Counts{Alarms: p.Alarms}})
	for _, alike := range p.Copies {
		shared := &wire.CopyStatus{
			Config:   shard.Config{Epoch: alike.Epoch, Members: alike.Members},
			Writable: alike.Writable, Serving: alike.Serving, Problem: alike.Problem, Refusing: alike.Refusing,
		}
		for _, id := range alike.Shards {
			s.addCopy(p.Node, id, shared)
		}
	}
}
