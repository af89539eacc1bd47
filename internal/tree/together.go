package tree

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// exampleLife is how long a node's other copies follow one that has changed parent.
const exampleLife = 2 * time.Second

// example is the last change of parent that one of a node's copies chose for itself.
// The others follow if they can, since each further parent doubles the node's frames.
type example struct {
	from, to *peer.Peer
	at       shard.Instant
	why      string
	patience int
}

// lead moves to a candidate, and asks the node's other copies to come along.
func (b *Branch) lead(to *candidate) {
	if b.parent != nil {
		b.node.example = example{from: b.parent.peer, to: to.peer, at: b.host.Now, why: b.why, patience: b.patience}
	}
	b.attach(to, false)
}

// followExample moves a copy that is fresh, and reports whether it did. It goes along
// to a better parent, or away from the one that was blamed, if it loses nothing by that.
func (b *Branch) followExample() bool {
	e := &b.node.example
	if e.to == nil || b.host.Now.Sub(e.at) > exampleLife+e.to.Slack() || e.to == b.parent.peer || b.attachedAt > e.at {
		return false
	}
	i := slices.IndexFunc(b.candidates, func(cand *candidate) bool { return cand.peer == e.to })
	switch {
	case i < 0:
		return false
	case e.why == MovedBack && i > slices.Index(b.candidates, b.parent):
		return false
	case e.why != MovedBack && e.from != b.parent.peer:
		return false
	}
	to := b.candidates[i]
	if !b.usable(to) || !b.hasLog(to) || b.copy.Proven().Sub(to.offer.Proven) > staleAfter+to.peer.Allowance() {
		b.probe(to, idleProbeEvery)
		return false
	}
	b.why, b.patience = e.why, e.patience
	b.attach(to, false)
	return true
}
