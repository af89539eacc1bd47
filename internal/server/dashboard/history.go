package dashboard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// keptOfKind is for each kind, so that a wave of reattaches hides no failover.
const keptOfKind = 12

// Event is the same change on some nodes at about one time.
type Event struct {
	At     wire.Micros `json:"at"`
	Kind   string      `json:"kind"`
	Nodes  string      `json:"nodes"`
	Peers  string      `json:"peers"`
	Reason string      `json:"reason"`
	Shard  shard.ID    `json:"shard"`  // The first.
	Copies int         `json:"copies"` // That changed.
}

type incident struct {
	Event
	nodes, peers map[shard.NodeID]bool
}

// history outlasts the nodes that told it.
type history struct {
	byKind map[replica.EventKind][]*incident // Oldest first.
}

// add takes the new events in pulses, and returns all that are kept, newest first.
func (h *history) add(pulses []*wire.Pulse) []Event {
	type told struct {
		*wire.Event
		by shard.NodeID
	}
	var news []told
	for _, p := range pulses {
		for i := range p.Events {
			news = append(news, told{&p.Events[i], p.Node})
		}
	}
	slices.SortFunc(news, func(a, b told) int { return cmp.Compare(a.At, b.At) })
	for _, e := range news {
		in := h.incidentOf(e.Event)
		in.Copies += e.Shards
		if in.nodes[e.by] = true; e.Peer != "" {
			in.peers[e.Peer] = true
		}
	}
	h.expire(pulses)
	events := []Event{}
	for _, incidents := range h.byKind {
		for _, in := range incidents {
			in.Nodes = survey.Named("node", slices.Sorted(maps.Keys(in.nodes)))
			in.Peers = survey.Named("node", slices.Sorted(maps.Keys(in.peers)))
			events = append(events, in.Event)
		}
	}
	slices.SortFunc(events, func(a, b Event) int { return cmp.Or(cmp.Compare(b.At, a.At), cmp.Compare(a.Kind, b.Kind)) })
	return events
}

// expire goes by the slowest of the nodes' clocks, so that one which is ahead hides nothing.
func (h *history) expire(pulses []*wire.Pulse) {
	if len(pulses) == 0 {
		return
	}
	now := slices.MinFunc(pulses, func(a, b *wire.Pulse) int { return cmp.Compare(a.At, b.At) }).At
	for kind, incidents := range h.byKind {
		h.byKind[kind] = slices.DeleteFunc(incidents, func(in *incident) bool { return now.Sub(in.At) > wire.EventLife })
	}
}

func (h *history) incidentOf(e *wire.Event) *incident {
	kind := replica.EventKind(e.Kind)
	kept := h.byKind[kind]
	for _, in := range kept {
		if in.Reason == e.Reason && e.At.Sub(in.At).Abs() < sameIncident {
			return in
		}
	}
	if h.byKind == nil {
		h.byKind = map[replica.EventKind][]*incident{}
	}
	in := &incident{
		Event: Event{At: e.At, Kind: e.Kind, Reason: e.Reason, Shard: e.Shard},
		nodes: map[shard.NodeID]bool{}, peers: map[shard.NodeID]bool{},
	}
	kept = append(kept, in)
	h.byKind[kind] = kept[max(0, len(kept)-keptOfKind):]
	return in
}
