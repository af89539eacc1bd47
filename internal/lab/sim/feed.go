package sim

import (
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
)

// feed follows one shard's changes, and takes each page from any copy.
type feed struct {
	cluster *cluster
	shard   shard.ID
	at      *image // After the last change that it took.
}

func (k *client) newFeed() *feed {
	t := pick(k.cluster.rng, k.cluster.truths...)
	return &feed{cluster: k.cluster, shard: t.id, at: t.head}
}

// next asks for a page under the read rule, as a node does.
func (f *feed) next() {
	c := f.cluster
	n, from := c.byID[pick(c.rng, c.layout.Holders(f.shard)...)], f.at
	p := n.process
	n.read(&read{
		shard: f.shard, Bound: freshness.Bound{After: from.point.Position, MaxAge: shard.MaxAge}, timeless: true,
		answer: func(im *image, _ freshness.Verdict) {
			if im == nil {
				return
			}
			p.input(func() {
				if f.at != from {
					return // Another copy answered first.
				}
				entries, held := p.core.Changes(f.shard, from.point.Position, pick(c.rng, 1, 1000, 128<<10))
				if !held {
					f.at = im // It was trimmed, so the client goes on from a read.
					return
				}
				f.take(n, entries)
			})
		},
	})
}

// take checks that a page goes on with no gap or repeat, and holds only what is committed (P2).
func (f *feed) take(n *node, entries []shard.Entry) {
	t := f.cluster.truths[f.shard]
	for _, e := range entries {
		if !e.Follows(f.at.point) || !t.isCommitted(e.Point) {
			f.cluster.failf("P2: %s gave the feed of shard %d %s after %s", n.ID, f.shard, describePoint(e.Point), describePoint(f.at.point))
			return
		}
		f.at = t.imageAt(e.Position)
	}
	f.cluster.changesFed += len(entries)
}
