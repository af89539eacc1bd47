package sim

import (
	"io"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Renewing is Random, with restores that ask for new generations throughout (S14).
func Renewing(seed Seed, trace io.Writer) (Summary, error) {
	return random(seed, trace, func(c *cluster) *client {
		restore := c.newClient(c.nodes[0].Region)
		restore.every(pick(c.rng, time.Second, 3*time.Second), func() { c.renew(pick(c.rng, c.truths...).id) })
		return restore
	})
}

// renew asks whoever takes itself for a shard's primary for the next generation.
func (c *cluster) renew(id shard.ID) {
	next := c.store.config(id).Generation.AfterRenewal()
	for _, n := range c.nodes {
		if p := n.process; p != nil {
			p.input(func() { p.core.Renew(id, next) })
		}
	}
}

// renewed checks that a renewal loses nothing and shows nothing new, and that all who
// start its generation do so at one point.
func (t *truth) renewed(n *node, last shard.Point, origin *image) {
	generation := origin.point.Position.Generation()
	switch era := t.eras[generation]; {
	case era != nil && era.images[0].point != origin.point:
		t.cluster.failf("S14: %s started generation %d of shard %d at %s, and another at %s",
			n.ID, generation, t.id, describePoint(origin.point), describePoint(era.images[0].point))
	case era != nil:
	case generation < t.head.point.Position.Generation(): // The operator has since accepted a loss.
		t.begin(origin)
	case last != t.head.point:
		t.cluster.failf("S14: %s renewed shard %d from %s, and its log ends at %s", n.ID, t.id, describePoint(last), describePoint(t.head.point))
	default:
		t.begin(origin)
		t.sealed, t.head = last, origin
	}
}

func (t *truth) begin(origin *image) {
	t.eras[origin.point.Position.Generation()] = &era{images: []*image{origin}, inherited: origin.receipts()}
}

// lastEntry returns the last committed entry. The start of a renewed generation is none.
func (t *truth) lastEntry() shard.Point {
	if g := t.head.point.Position.Generation(); g.Renewed() && t.head == t.eras[g].images[0] {
		return t.sealed
	}
	return t.head.point
}
