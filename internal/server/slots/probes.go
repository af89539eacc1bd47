package slots

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A node that gets no proofs tries so many nodes of its region, and as many others.
const maxContacts = 4

// neighbour is what the probes have shown of a node.
type neighbour struct {
	placement.Node
	departure atomic.Pointer[departure] // Its last, or nil.
	awaited   atomic.Bool               // See awaitReturn.

	mu       sync.Mutex
	up       bool
	judgedAt shard.Instant
	heardAt  shard.Instant // When it last answered, or zero.
	lostAt   shard.Instant // When its present silence was first noticed, or zero.
	probing  chan struct{} // If not nil, closed when the probe in flight ends.
}

// neighbour runs under m.mu.
func (m *Map) neighbour(node placement.Node) *neighbour {
	n := m.neighbours[node.ID]
	if n == nil || n.Node != node {
		n = &neighbour{Node: node}
		m.neighbours[node.ID] = n
	}
	return n
}

// startProbe returns the end of the probe in flight, and starts one if there is none.
func (m *Map) startProbe(n *neighbour) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.probing == nil {
		n.probing = make(chan struct{})
		go m.probe(n)
	}
	return n.probing
}

func (m *Map) probe(n *neighbour) {
	ctx, cancel := context.WithTimeout(m.ctx, probeTimeout)
	defer cancel()
	var up bool
	if n.ID == m.opts.Self {
		up = m.opts.Fed() || m.reachesAny(ctx, m.current().contacts)
	} else {
		up = m.opts.Probe(ctx, n.ID) == nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	close(n.probing)
	n.up, n.judgedAt, n.probing = up, m.opts.Now(), nil
	if up && n.lostAt != 0 && n.ID == m.opts.Self {
		m.successions.backAt.Store(int64(n.judgedAt))
	}
	if up {
		n.lostAt, n.heardAt = 0, n.judgedAt
	} else if n.lostAt == 0 {
		n.lostAt = n.judgedAt
		go m.awaitReturn(n)
	}
}

// lastLoss returns when the last of these nodes fell silent, or zero if all answer. It does
// not wait, but keeps the verdicts fresh for as long as it is called.
func (m *Map) lastLoss(nodes []*neighbour, now shard.Instant) (last shard.Instant) {
	for _, n := range nodes {
		n.mu.Lock()
		lostAt, due := n.lostAt, now.Sub(n.judgedAt) > probeTimeout
		n.mu.Unlock()
		if last = max(last, lostAt); due {
			m.startProbe(n)
		}
	}
	return last
}

// reachesAny reports whether any of the nodes answers before ctx ends.
func (m *Map) reachesAny(ctx context.Context, nodes []shard.NodeID) bool {
	outcomes := make(chan error, len(nodes))
	for _, id := range nodes {
		go func() { outcomes <- m.opts.Probe(ctx, id) }()
	}
	for range nodes {
		if <-outcomes == nil {
			return true
		}
	}
	return false
}

// contacts returns the nodes by which one tells whether it is cut off. Each node has others.
// Those of its own machine would be cut off with it, so they count only if no other exists.
func contacts(layout *placement.Layout, self placement.Node) (chosen []shard.NodeID) {
	var near, far []shard.NodeID
	next := slices.IndexFunc(layout.Nodes, func(n placement.Node) bool { return n.ID == self.ID }) + 1
	for _, n := range apart(layout, self, slices.Concat(layout.Nodes[next:], layout.Nodes[:max(next-1, 0)])) {
		if n.Region == self.Region {
			near = append(near, n.ID)
		} else {
			far = append(far, n.ID)
		}
	}
	for _, nodes := range [][]shard.NodeID{near, far} {
		count := min(len(nodes), maxContacts)
		for i := range count {
			chosen = append(chosen, nodes[i*len(nodes)/count])
		}
	}
	return chosen
}

// apart returns those of the nodes that are on other machines than self, or failing that all but self.
func apart(layout *placement.Layout, self placement.Node, nodes []placement.Node) []placement.Node {
	others := slices.DeleteFunc(slices.Clone(nodes), func(n placement.Node) bool {
		return layout.SameHost(n.ID, self.ID) || self.Host != "" && n.Host == self.Host
	})
	if len(others) == 0 {
		return slices.DeleteFunc(slices.Clone(nodes), func(n placement.Node) bool { return n.ID == self.ID })
	}
	return others
}

func (n *neighbour) verdict(now shard.Instant) (up bool, age time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.judgedAt == 0 {
		return false, 2 * verdictLife
	}
	return n.up, now.Sub(n.judgedAt)
}

// answers reports whether a node is up. It waits for a probe if the last answer is older
// than trusted, or the last silence older than verdictLife. If ctx ends first, it gives up.
func (m *Map) answers(ctx context.Context, n *neighbour, trusted time.Duration) bool {
	up, age := n.verdict(m.opts.Now())
	if up && age <= trusted || !up && age <= verdictLife {
		if age > probeEvery {
			m.startProbe(n)
		}
		return up
	}
	select {
	case <-m.startProbe(n):
		up, _ = n.verdict(m.opts.Now())
		return up
	case <-ctx.Done():
		return false
	}
}
