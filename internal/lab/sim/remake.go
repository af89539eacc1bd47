package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// layoutGap is how far a rebuild raises the layout's version.
const layoutGap = 1_000_000

// Remaking is Reshaping with a control store that is emptied again and again, layout and all.
// Each rebuild starts from the layout of the few nodes that happen to be asked first. In half of
// the runs it is emptied only once, by a power cut after which the nodes return one by one.
func Remaking(seed Seed, trace io.Writer) (Summary, error) { return remake(seed, trace, false) }

// RemakingFromAStaleLayout is Remaking's power cut, after which the store takes no late node's layout.
// The nodes that have freed a shard then fill it again from the one that missed the move.
func RemakingFromAStaleLayout(seed Seed, trace io.Writer) (Summary, error) {
	return remake(seed, trace, true)
}

func remake(seed Seed, trace io.Writer, stale bool) (Summary, error) {
	rng := rand.New(rand.NewPCG(uint64(seed), 7))
	s := shape{nodes: pick(rng, 6, 7, 8, 9, 12), regions: 1, shards: pick(rng, 2, 2, 4), fanout: pick(rng, 1, 2, 8), syncSets: 1}
	s.groups = pick(rng, 1, s.nodes/shard.FullSet)
	c, err := newCluster(seed, s, trace)
	if err != nil {
		return Summary{}, fmt.Errorf("seed %d: %w", seed, err)
	}
	c.logf("shape: %+v", s)
	c.vary()
	p, r, clients, m := c.newPlanner(), c.newRebuilder(), c.randomClients(), c.newMischief()
	p.lateBy, r.forgetsLayout = pick(c.rng, 0, 300*time.Millisecond, 3*time.Second), true
	operator, saboteur := c.newClient(c.nodes[0].Region), c.newClient(c.nodes[0].Region)
	operator.every(pick(c.rng, 300*time.Millisecond, 2*time.Second), p.orderAnything)
	blackout := c.chance(0.5) || stale
	c.store.takesNoOffer = stale
	if blackout {
		if m.stop(); stale {
			c.advance(200 * time.Millisecond) // So that it has something to fill the others with.
		}
		c.victim().kill() // It keeps the first layout.
	} else {
		saboteur.every(pick(c.rng, 4*time.Second, 10*time.Second), func() { c.store.lost = true })
	}
	c.advance(reshapeTime)
	m.stop()
	for _, k := range append(clients, operator, saboteur) {
		k.stopped = true
	}
	if p.lateBy = 0; blackout {
		c.returnOneByOne()
	}
	return r.finish(seed, s, m.count, p.finish)
}

// returnOneByOne cuts all power and empties the store. The node with the oldest layout returns
// first, and those that hold the first shard last.
func (c *cluster) returnOneByOne() {
	order, late := slices.Clone(c.nodes), c.layout.Holders(0)
	slices.SortStableFunc(order, func(a, b *node) int {
		return cmp.Or(placement.First(!slices.Contains(late, a.ID), !slices.Contains(late, b.ID)), cmp.Compare(a.layout.Version, b.layout.Version))
	})
	for _, n := range order {
		if n.cutPower(false); c.store.takesNoOffer {
			clear(n.disk.intents) // They would name the new holders. Release 99a3844 saved none.
		}
	}
	c.store.lost = true
	for _, n := range order {
		n.start()
		c.advance(3 * time.Second)
	}
}

// recallLayout gives an emptied store the newest layout of some of the running nodes. It
// reports false if it has found none.
func (r *rebuilder) recallLayout() bool {
	var newest *placement.Layout
	highest := r.layout.Version // The real gap is far more than any layout that was missed.
	for _, n := range r.nodes {
		if n.process != nil && !n.storeCut && r.chance(0.3) && (newest == nil || n.layout.Version > newest.Version) {
			newest = n.layout
		}
	}
	if newest != nil {
		r.replaceLayout(newest, highest+layoutGap)
	}
	return newest != nil
}

// offerLayout is what a node does before it follows a rebuild.
func (c *cluster) offerLayout(own *placement.Layout) {
	if s := &c.store; s.basis != 0 && !s.takesNoOffer && own.Version > s.basis && len(s.forgotten) > 0 {
		c.replaceLayout(own, c.layout.Version+1)
	}
}

func (c *cluster) replaceLayout(basis *placement.Layout, version shard.LayoutVersion) {
	next := *basis
	next.Groups = slices.Concat(basis.Groups, make([]placement.Group, max(0, len(c.layout.Groups)-len(basis.Groups))))
	c.logf("the store goes on from layout %d, as %d", basis.Version, version)
	next.Version, c.store.basis, c.layout = version, basis.Version, &next
}
