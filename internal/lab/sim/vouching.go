package sim

import (
	"fmt"
	"reflect"
	"slices"
	"time"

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
	basis       shard.LayoutVersion // Of the layout that the last rebuild has taken, if the store had lost its own.
	restarts    restart
	restartedAt moment
	inQuestion  restart
	voided      []shard.Config // Forgotten before they took effect, and then replaced.
	tentative   map[configName]*tentative
	vouchers    shard.Vouches
	visitors    []shard.Member // The runs that have reached it since its restart, with no cause for doubt.
	// lastWords is the chance that the store restarts just after a swap, whose reply then comes late.
	lastWords float64
	// reviving is the chance that it goes back to before a config was settled, and that it brings void configs back.
	reviving float64
	// takesNoOffer makes a rebuild keep its first layout.
	takesNoOffer bool
}

// standing is what a node's folder holds for a rebuild of the store.
type standing struct {
	floor    shard.Epoch
	caughtUp shard.BootID
	seats    map[shard.ID]shard.Seats
	intents  map[shard.ID]shard.Intent
	stops    shard.Stops
}

// held returns the last config that the store has. It may hide that one.
func (s *store) held(id shard.ID) shard.Config {
	if config, forgot := s.forgotten[id]; forgot {
		return config
	}
	return s.config(id)
}

func (s *store) sound() bool { return !s.lost && len(s.forgotten) == 0 }

func (s *store) sabotage() {
	most := pick(s.cluster.rng, 0, 1, 1, 5)
	if s.cluster.seed&noRestores != 0 {
		most = 0
	}
	s.restart(func([]shard.Config) int { return s.cluster.rng.IntN(most + 1) })
	if s.chance(s.reviving) {
		s.reviveAny()
	}
	s.lost = s.lost || s.cluster.chance(0.15)
}

// restart may take the store back by some swaps of each shard, though not past a rebuild.
func (s *store) restart(forgets func(history []shard.Config) int) {
	c := s.cluster
	s.restarts++
	s.restartedAt = c.now
	s.inQuestion, s.vouchers, s.visitors = s.restarts, shard.Vouches{}, nil
	for id, history := range s.history {
		old := history[max(0, len(history)-1-forgets(history))]
		if old.Epoch >= s.floor && old.Epoch < s.held(shard.ID(id)).Epoch {
			s.forgotten[old.Shard] = old
			if s.chance(s.reviving) {
				s.unsettle(old)
			}
			delete(s.watermarks, old.Shard)
		}
	}
	c.logf("store restarts, and holds %+v instead of the last configs", s.forgotten)
}

// serves reports whether a call that was sent under a floor gets an answer.
func (s *store) serves(floor shard.Epoch) bool { return !s.lost && floor == s.floor }

// vet marks the store if a node has seen more of a shard than it holds.
func (p *process) vet(id shard.ID) {
	s := &p.cluster.store
	if held := s.held(id); held.Epoch != 0 && (held.Epoch < p.core.Highest(id) || held.Rivals(p.core.Config(id))) && !s.lost {
		p.cluster.logf("%s shard %d: catches the store going back", p.node.ID, id)
		s.lost = true
	}
}

// keepVisiting lets every node that can reach the store follow its restarts and rebuilds.
func (s *store) keepVisiting() {
	c := s.cluster
	c.after(s.upTo(2*visitEvery), s.keepVisiting)
	for _, n := range c.nodes {
		p := n.process
		if p == nil || p.paused {
			continue
		}
		p.input(func() { n.disk.seats = p.core.Seats() })
		if !s.down && !n.storeCut {
			c.after(s.trip(n), func() { p.input(p.visit) })
		}
	}
}

// keepStanding records when a new or repaired disk has caught up, and the seats that an erasure waits for, for as long as the process lives.
func (p *process) keepStanding() {
	if !p.alive() {
		return
	}
	if p.cluster.after(visitEvery, p.keepStanding); !p.paused && !p.Intact() {
		p.input(func() {
			if p.core.Proven() {
				p.node.disk.caughtUp = p.core.Self().Boot
			}
		})
	}
	if !p.paused && p.alive() && p.core.AwaitsSeats() {
		p.input(func() {
			p.node.disk.seats = p.core.Seats()
			p.core.SeatsSaved(p.node.disk.seats)
		})
	}
}

func (p *process) visit() {
	n, s := p.node, &p.cluster.store
	if n.disk.floor < s.floor {
		p.cluster.offerLayout(n.layout)
		n.disk.floor = s.floor
		p.core.Seal(s.floor)
	}
	if p.heard != s.inQuestion {
		p.heard = s.inQuestion
		p.core.StoreRestarted(shard.Restart(fmt.Sprint(p.heard)))
	}
	var stored []shard.Config
	seenPast := false
	for _, id := range n.layout.ShardsOf(n.ID) {
		p.vet(id)
		p.judgeHidden(id)
		found := s.stored(id)
		stored, seenPast = append(stored, found.Config), seenPast || found.Hides() && p.core.Highest(id) > found.Config.Epoch
	}
	if seenPast {
		return
	}
	if !s.lost && p.Intact() && !slices.Contains(s.vouchers.Nodes, n.ID) {
		s.vouchers.Nodes = append(s.vouchers.Nodes, n.ID)
	}
	if self := p.core.Self(); p.Intact() && !p.mayDoubt() && !slices.Contains(s.visitors, self) {
		s.visitors = append(s.visitors, self)
	}
	for _, boot := range p.core.Runs(stored) {
		if run := (shard.Member{Node: n.ID, Boot: boot}); !s.lost && !slices.Contains(s.vouchers.Runs, run) {
			s.vouchers.Runs = append(s.vouchers.Runs, run)
		}
	}
}

// maySwap is the production rule.
func (p *process) maySwap(next shard.Config) bool {
	return p.heard == 0 || p.core.Vouched(next, p.cluster.store.vouchers)
}

// voidForgotten follows a swap that has won. It may have replaced configs that the store had forgotten, or hid.
func (s *store) voidForgotten(p *process, swap shard.Swap) {
	id := swap.Next.Shard
	if swap.Next.Epoch > s.config(id).Epoch { // There are none, or it has skipped them.
		delete(s.forgotten, id)
		return
	}
	s.voidAfter(p, swap.From)
}

// voidAfter judges a node that gives an epoch out again. That is harmless only if no config
// after from has taken effect, and none does later, which the other checks then show.
func (s *store) voidAfter(p *process, from shard.Config) {
	c, id := s.cluster, from.Shard
	history := s.history[id]
	kept := 1 + slices.IndexFunc(history, func(config shard.Config) bool { return config.Epoch == from.Epoch })
	for _, config := range history[kept:] {
		primary := c.byID[config.Primary().Node]
		leads := primary.runs(config.Primary()) && reflect.DeepEqual(primary.process.core.Config(id), config)
		if leads || c.truths[id].head.point.Epoch >= config.Epoch {
			c.failf("S10: %s won epoch %d of shard %d again, after %+v had taken effect; only %v vouched for the store",
				p.node.ID, from.Epoch+1, id, config, s.vouchers)
		}
	}
	c.logf("store shard %d: %+v never take effect", id, history[kept:])
	s.voided, s.history[id] = append(s.voided, history[kept:]...), history[:kept:kept]
	delete(s.forgotten, id)
}

// void reports that a config was replaced under its own epoch.
func (s *store) void(config shard.Config) bool {
	return slices.ContainsFunc(s.voided, func(v shard.Config) bool { return reflect.DeepEqual(v, config) })
}
