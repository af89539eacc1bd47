package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// reshapeTime is how long a reshaping run gives orders.
const reshapeTime = 25 * time.Second

// Reshaping is Random with an operator who drains, removes and restores nodes and
// changes the number of followers, so that groups form and close and shards move.
// Afterwards every order must be carried out, and every surplus copy freed.
func Reshaping(seed Seed, trace io.Writer) (Summary, error) {
	rng := rand.New(rand.NewPCG(uint64(seed), 2))
	s := shape{
		nodes: pick(rng, 4, 6, 6, 7, 8, 9, 12), regions: pick(rng, 1, 1, 2, 3), shards: pick(rng, 1, 2, 2, 4),
		fanout: pick(rng, 1, 2, 8), syncSets: pick(rng, 1, 1, 2),
	}
	s.groups = pick(rng, 1, s.nodes/shard.FullSet)
	c, err := newCluster(seed, s, trace)
	if err != nil {
		return Summary{}, fmt.Errorf("seed %d: %w", seed, err)
	}
	c.vary()
	p, clients, m := c.newPlanner(), c.randomClients(), c.newMischief()
	p.lateBy, p.reckless = pick(c.rng, 0, 300*time.Millisecond, 3*time.Second), c.chance(0.25)
	c.logf("shape: %+v, reckless: %t", s, p.reckless)
	operator := c.newClient(c.nodes[0].Region)
	operator.every(pick(c.rng, 300*time.Millisecond, 2*time.Second), p.orderAnything)
	if c.chance(0.2) {
		m.stop()
	}
	c.advance(reshapeTime)
	m.stop()
	for _, k := range append(clients, operator) {
		k.stopped = true
	}
	p.reckless, p.lateBy = false, 0
	c.endFaults(false)
	p.finish()
	c.settle()
	if c.err != nil {
		return Summary{}, fmt.Errorf("seed %d, %+v: %w", seed, s, c.err)
	}
	return c.summary(m.count), nil
}

func (p *planner) orderAnything() {
	c := p.cluster
	node, policy := c.victim().ID, c.layout.Policy
	switch c.rng.IntN(8) {
	case 0, 1:
		state := pick(c.rng, placement.Drained, placement.Drained, placement.Removing)
		if p.reckless {
			state = placement.Drained // Nobody would listen to a member that it had removed.
		}
		p.order(func(l *placement.Layout) error { return l.Retire(state, node) })
	case 2, 3:
		p.order(func(l *placement.Layout) error {
			return l.Restore(node, pick(c.rng, c.nodes...).ID, pick(c.rng, c.nodes...).ID)
		})
	case 4:
		p.forget()
	default:
		policy.Followers = pick(c.rng, 0, 0, 1, c.rng.IntN(len(c.nodes)-2))
		policy.Paused, policy.ReplaceAfter = c.chance(0.1), placement.MinReplaceAfter
		p.order(func(l *placement.Layout) error { return l.SetPolicy(policy) })
	}
}

// finish requires writes to resume, and then the layout to come to rest.
func (p *planner) finish() {
	c := p.cluster
	p.order(func(l *placement.Layout) error { l.Policy.Paused = false; return nil })
	c.awaitWrites(c.newClient(c.nodes[0].Region))
	var undone string
	version, since := c.layout.Version, c.now
	rests := c.await(calmWithin, lookEvery, func() bool {
		if c.attend(); c.layout.Version != version {
			version, since = c.layout.Version, c.now
		}
		undone = p.undone()
		return undone == "" && c.now.sub(since) > time.Second
	})
	if !rests {
		c.failf("the layout does not come to rest: %s\n%+v", undone, c.layout)
	}
}

// undone says what is left of the orders, or returns "".
func (p *planner) undone() string {
	c := p.cluster
	for _, n := range c.nodes {
		for _, id := range n.disk.stored() {
			if _, known := c.layout.Node(n.ID); known && !slices.Contains(c.layout.Keepers(id), n.ID) {
				return fmt.Sprintf("%s has not freed shard %d: %+v%s", n.ID, id, n.status(id), c.describe(id))
			}
		}
	}
	unsettled := c.layout.Unsettled()
	if len(unsettled) == 0 {
		return ""
	}
	undone := fmt.Sprintf("%v are unsettled", unsettled)
	for _, id := range c.layout.ShardsOf(unsettled[0]) {
		undone += c.describe(id)
	}
	return undone
}
