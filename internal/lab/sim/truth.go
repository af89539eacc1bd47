package sim

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// truth is what has really been committed to one shard, and when. It learns of a
// commit from the first log that records it, and holds every node to it afterwards.
type truth struct {
	cluster  *cluster
	id       shard.ID
	eras     map[shard.Generation]*era
	head     *image      // After the last commit.
	sealed   shard.Point // The last entry before the last renewal.
	timeline []commit
	swaps    []moment                           // When each config was stored.
	logged   map[shard.RequestID]shard.Position // In head's history.
	authors  map[shard.Point]shard.Member       // Who first wrote each entry.
	fitness  map[*node]fitness
	settled  map[shard.Position]shard.Point // By standstills.
	holdings
}

// era is one generation's history.
type era struct {
	images    []*image
	inherited []shard.Receipt // From the promoted copy. Its tail may differ from what was lost.
}

type commit struct {
	at       moment
	position shard.Position
}

func newTruth(c *cluster, id shard.ID) *truth {
	empty := new(image)
	return &truth{
		cluster: c, id: id, head: empty, eras: map[shard.Generation]*era{0: {images: []*image{empty}}},
		logged: make(map[shard.RequestID]shard.Position), authors: make(map[shard.Point]shard.Member),
		fitness: make(map[*node]fitness), settled: make(map[shard.Position]shard.Point), holdings: newHoldings(c.layout.Holders(id)),
	}
}

// imageAt returns the state at a committed position, or nil.
func (t *truth) imageAt(position shard.Position) *image {
	e := t.eras[position.Generation()]
	if e == nil || position-e.images[0].point.Position >= shard.Position(len(e.images)) {
		return nil
	}
	return e.images[position-e.images[0].point.Position]
}

func (t *truth) isCommitted(p shard.Point) bool {
	im := t.imageAt(p.Position)
	return im != nil && im.point == p
}

// committedBefore returns the last position that had committed before a moment.
func (t *truth) committedBefore(at moment) shard.Position {
	i, _ := slices.BinarySearchFunc(t.timeline, at, func(c commit, at moment) int { return int(c.at - at) })
	if i == 0 {
		return 0
	}
	return t.timeline[i-1].position
}

// appended checks that only the primary of an epoch writes its entries (P5).
func (t *truth) appended(n *node, entries []shard.Entry) {
	for _, e := range entries {
		if _, known := t.authors[e.Point]; known {
			continue
		}
		self := n.process.core.Self()
		n.process.checkFence(t.id, e.Epoch, "wrote an entry")
		if t.authors[e.Point] = self; t.cluster.store.configAt(t.id, e.Epoch).Primary() != self {
			t.cluster.failf("P5: %s wrote %s of shard %d, and is not that epoch's primary", n.ID, describePoint(e.Point), t.id)
		}
	}
}

// promoted reports that an operator has made a node the primary of a generation
// after position's. All that it holds then counts as committed.
func (t *truth) promoted(n *node, position shard.Position) bool {
	if n.process.core == nil {
		return false
	}
	config := n.process.core.Config(t.id)
	return config.Generation > position.Generation() && !config.Generation.Renewed() && config.Primary() == n.process.core.Self()
}

// awaitsPromotedCommit reports that nothing has committed since the start, or since an operator accepted a loss.
func (t *truth) awaitsPromotedCommit() bool {
	g := t.cluster.store.config(t.id).Generation
	return !g.Renewed() && t.head.point.Position <= g.Origin()
}

// committed takes the entries that a node has just recorded as committed.
func (t *truth) committed(n *node, entries []shard.Entry) {
	c, last := t.cluster, entries[len(entries)-1]
	if t.isCommitted(last.Point) || t.promoted(n, last.Position) {
		return
	}
	if t.authors[last.Point] != n.process.core.Self() {
		c.failf("S2: %s decided that %s of shard %d is committed, and did not write it", n.ID, describePoint(last.Point), t.id)
	}
	for _, e := range entries {
		if t.isCommitted(e.Point) {
			continue
		}
		if !e.Follows(t.head.point) {
			c.failf("P1: %s committed %s of shard %d, which does not follow the committed %s",
				n.ID, describePoint(e.Point), t.id, describePoint(t.head.point))
			return
		}
		t.head = t.head.apply(e)
		c.committedBytes += len(e.Bytes())
		t.checkEntry(t.head)
		t.checkSettled(e.Point)
		era := t.eras[e.Position.Generation()]
		era.images = append(era.images, t.head)
	}
	c.logf("%s shard %d: commits %s", n.ID, t.id, describePoint(last.Point))
	t.timeline = append(t.timeline, commit{c.now, last.Position})
	t.checkMembers()
	t.checkSpread(n)
}

// rebased starts a generation from whatever the promoted copy held.
func (t *truth) rebased(n *node, last shard.Point, origin *image) {
	generation := origin.point.Position.Generation()
	if generation.Renewed() {
		t.renewed(n, last, origin)
		return
	}
	if t.eras[generation] != nil || t.cluster.store.configAt(t.id, origin.point.Epoch-1).Generation >= generation {
		t.cluster.failf("S9: %s started generation %d of shard %d without an operator", n.ID, generation, t.id)
	}
	t.begin(origin)
	if generation < t.head.point.Position.Generation() {
		return // The operator has since promoted another copy.
	}
	t.head = origin
	clear(t.logged)
	for _, receipt := range t.eras[generation].inherited {
		t.logged[receipt.Request] = receipt.Position
	}
}
