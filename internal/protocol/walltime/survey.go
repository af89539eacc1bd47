package walltime

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// otherVotes outvote one wrong clock, be it this node's own.
const otherVotes = 2

// survey is a node's search for votes beyond those that its usual pings bring.
type survey struct {
	at     shard.Instant
	asked  []placement.Node
	silent map[shard.NodeID]bool // They are passed over until no other node is left.
}

// Missing returns the nodes to ping for the votes that this node lacks. They are the
// next ones in the layout that answer, as answered reports of the last ping. It keeps
// to the same ones, since each costs a connection.
func (c *Clock) Missing(layout *placement.Layout, self shard.NodeID, now shard.Instant, answered func(shard.NodeID) bool) []placement.Node {
	s := &c.survey
	if s.silent == nil {
		s.at, s.silent = now, make(map[shard.NodeID]bool) // The usual pings come first.
	}
	if now.Sub(s.at) < AskEvery {
		return nil
	}
	for _, node := range s.asked {
		s.silent[node.ID] = !answered(node.ID)
	}
	s.at, s.asked = now, s.asked[:0]
	lacking := otherVotes
	for host := range c.samples {
		if c.heardWithin(host, renewAfter, now) {
			lacking--
		}
	}
	own := slices.IndexFunc(layout.Nodes, func(n placement.Node) bool { return n.ID == self })
	for i := 1; own >= 0 && i < len(layout.Nodes) && len(s.asked) < lacking; i++ {
		node := layout.Nodes[(own+i)%len(layout.Nodes)]
		sameHost := func(n placement.Node) bool { return n.Host == node.Host }
		covered := sameHost(layout.Nodes[own]) || c.heardWithin(node.Host, renewAfter, now) || slices.ContainsFunc(s.asked, sameHost)
		if !covered && !s.silent[node.ID] {
			s.asked = append(s.asked, node)
		}
	}
	if len(s.asked) < lacking {
		clear(s.silent)
	}
	return s.asked
}
