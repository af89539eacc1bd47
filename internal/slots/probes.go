package slots

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// probeTimeout is both how long a silent node keeps its shards, and how long it goes
	// on reading behind the primary without word from the node that would stand in.
	probeTimeout = time.Second
	probeEvery   = probeTimeout / 4
	// verdictLife outlasts the next probe, so that steady requests never wait for one.
	verdictLife = 2 * probeTimeout
	// settleTime is how long another node may still act on an old verdict or layout.
	settleTime = verdictLife + probeTimeout
)

// neighbour is what the probes have shown of a node in this region.
type neighbour struct {
	placement.Node
	heardAt     atomic.Int64 // When the last probe was sent that it answered.
	steadySince atomic.Int64 // Since when heardAt has never been older than probeTimeout.

	mu       sync.Mutex
	up       bool
	judgedAt shard.Instant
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
	sent := m.opts.Now()
	up := m.opts.Probe(ctx, n.ID)
	now := m.opts.Now()
	if !up || now.Sub(shard.Instant(n.heardAt.Load())) > probeTimeout {
		n.steadySince.Store(int64(now))
	}
	if up {
		n.heardAt.Store(int64(sent))
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	close(n.probing)
	n.up, n.judgedAt, n.probing = up, now, nil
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

// watch follows the layout, and keeps in touch with the nodes that would stand in for this one.
func (m *Map) watch() {
	for {
		probed := map[*neighbour]bool{nil: true}
		for _, n := range m.current().seconds {
			if !probed[n] {
				probed[n] = true
				m.startProbe(n)
			}
		}
		if clock.Sleep(m.ctx, probeEvery) != nil {
			return
		}
	}
}
