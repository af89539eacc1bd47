package node

import (
	"time"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/shard"
)

// unfed reports that the copy has served, and has now had no proof for too long to serve
// any read. Waiting would hardly help, and costs more than a read does.
func (g *gate) unfed(now shard.Instant) bool {
	proven := shard.Instant(g.proven.Load())
	return proven != 0 && now.Sub(proven) > shard.MaxAge
}

const (
	// recoverFor bounds how long a node that has started puts its peers before its clients.
	recoverFor = 30 * time.Second
	// A copy whose proof is older than laggingProof shows that the protocol is short of time.
	laggingProof = time.Second
)

// recovering reports that the node has started lately, and most of its copies lack a recent proof.
func (n *node) recovering() bool {
	now, layout := clock.Now(), n.layout.Load()
	if now.Sub(n.servingSince) > recoverFor || layout.Newcomers[n.ID] {
		return false
	}
	own, copies, lagging := layout.GroupOf(n.ID), 0, 0
	for id, home := range layout.Homes {
		if home.Group != own {
			continue
		}
		if copies++; now.Sub(n.reads.gates[id].date().At) > laggingProof {
			lagging++
		}
	}
	return 2*lagging > copies
}
