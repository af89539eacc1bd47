package sim

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/control"
	"github.com/cascade-kv/cascade/internal/shard"
)

// visitEvery is about how often a node hears from a store that has restarted.
const visitEvery = 100 * time.Millisecond

// restart counts the store's restarts. Zero needs nobody to vouch.
type restart int

// memory is how far the store can be believed (S10). The zero value is a store that never restarted.
type memory struct {
	forgotten   map[shard.ID]shard.Config // What it holds instead of a shard's last config.
	lost        bool                      // It is empty, or a node has caught it going back.
	floor       shard.Epoch
	restarts    restart
	inQuestion  restart
	restartedAt moment
	vouchers    []shard.NodeID
	// lastWords is the chance that the store restarts just after a swap, whose reply then comes late.
	lastWords float64
}

// standing is what a node's folder holds for a rebuild of the store.
type standing struct {
	floor    shard.Epoch
	caughtUp shard.BootID
}

// held returns the config that the store answers with.
func (s *store) held(id shard.ID) shard.Config {
	if config, forgot := s.forgotten[id]; forgot {
		return config
	}
	return s.config(id)
}

func (s *store) sound() bool { return !s.lost && len(s.forgotten) == 0 }

func (s *store) sabotage() {
	s.restart(pick(s.cluster.rng, 0, 1, 1, 5))
	s.lost = s.lost || s.cluster.chance(0.15)
}

// restart may take the store back by some swaps of each shard, though not past a rebuild.
func (s *store) restart(mostForgotten int) {
	c := s.cluster
	s.restarts++
	s.inQuestion, s.restartedAt, s.vouchers = s.restarts, c.now, nil
	for id, history := range s.history {
		old := history[max(0, len(history)-1-c.rng.IntN(mostForgotten+1))]
		if old.Epoch >= s.floor && old.Epoch < s.held(shard.ID(id)).Epoch {
			s.forgotten[old.Shard] = old
		}
	}
	c.logf("store restarts, and holds %+v instead of the last configs", s.forgotten)
}

// serves reports whether a call that was sent under a floor gets an answer.
func (s *store) serves(floor shard.Epoch) bool { return !s.lost && floor == s.floor }

// vet marks the store if a node has seen more of a shard than it holds.
func (p *process) vet(id shard.ID) {
	s := &p.cluster.store
	if held := s.held(id).Epoch; held != 0 && held < p.core.Highest(id) && !s.lost {
		p.cluster.logf("%s shard %d: catches the store going back", p.node.ID, id)
		s.lost = true
	}
}

// keepVisiting lets every node that can reach the store follow its restarts and rebuilds.
func (s *store) keepVisiting() {
	c := s.cluster
	c.after(c.upTo(2*visitEvery), s.keepVisiting)
	for _, n := range c.nodes {
		p := n.process
		if p == nil || p.paused {
			continue
		}
		if !n.disk.Verified(n.disk.caughtUp) {
			p.input(p.noteCaughtUp)
		}
		if !s.down && !n.storeCut {
			c.after(s.trip(n), func() { p.input(p.visit) })
		}
	}
}

func (p *process) noteCaughtUp() {
	if p.core.Proven() {
		p.node.disk.caughtUp = p.core.Self().Boot
	}
}

func (p *process) visit() {
	n, s := p.node, &p.cluster.store
	if n.disk.floor < s.floor {
		n.disk.floor = s.floor
		p.core.Seal(s.floor)
	}
	if p.heard != s.inQuestion {
		p.heard, p.heardAt = s.inQuestion, p.cluster.now
	}
	for _, id := range n.layout.ShardsOf(n.ID) {
		p.vet(id)
	}
	if !s.lost && !slices.Contains(s.vouchers, n.ID) {
		s.vouchers = append(s.vouchers, n.ID)
	}
}

// maySwap is the production rule.
func (p *process) maySwap(id shard.ID) bool {
	c := p.cluster
	return p.heard == 0 || control.Vouched(p.core.Config(id), p.node.layout.Holders(id), c.store.vouchers, c.now.sub(p.heardAt))
}

// checkSecondSwap judges a swap that would give an epoch out again. The fault model admits
// that if enough nodes have reached the store and none of them remembers. The run then goes
// on as if one that does had come just in time.
func (s *store) checkSecondSwap(p *process, id shard.ID) {
	const promisedWait = 2 * time.Second
	c, holders := s.cluster, s.cluster.holders(id)
	away := func(node shard.NodeID) bool { return !slices.Contains(s.vouchers, node) }
	members := !slices.ContainsFunc(shard.Nodes(s.held(id).Members), away)
	most := 2*len(slices.DeleteFunc(slices.Clone(holders), func(n *node) bool { return away(n.ID) })) > len(holders)
	if waited := c.now.sub(s.restartedAt); !members && !most || members != most && waited < promisedWait {
		c.failf("S10: %s won epoch %d of shard %d again, %v after a restart that only %v vouched for",
			p.node.ID, s.held(id).Epoch+1, id, waited, s.vouchers)
	}
	s.lost = true
}
