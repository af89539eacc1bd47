package syncset

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A node does nothing else while it evaluates a write. That work is counted in bytes looked up, and the node does
// about shard.MaxLookupBytes of it in a tick. A shard that has had a heavy write then lets the others go first for
// some ticks. Writes that come meanwhile are held, in their order.
const (
	heavyWork = shard.MaxLookupBytes / 8
	// workPerTick is how much of that a shard makes up for in each tick.
	workPerTick = shard.MaxLookupBytes / 3
)

// overwork is the work of heavy writes that each shard has yet to make up for.
type overwork map[shard.ID]int

func (o overwork) tick() {
	for id := range o {
		if o[id] -= workPerTick; o[id] <= 0 {
			delete(o, id)
		}
	}
}

func (n *Node) outOfWork() bool { return n.lookedUp >= shard.MaxLookupBytes }

// overworked reports that the shard's next write must wait for a later tick.
func (p *primary) overworked() bool {
	return p.node.outOfWork() || p.node.overwork[p.copy.ID] >= workPerTick
}

// chargeWork follows an evaluation, before which the node had looked up so much. An effect on an element costs as much as a visit.
func (p *primary) chargeWork(w *shard.Write, effects []shard.Effect, before int) {
	n, logged := p.node, 0
	n.lookedUp += n.scratch.VisitedBytes()
	for i := range effects {
		if logged += len(effects[i].Key) + len(effects[i].Value); effects[i].Kind.OfElements() {
			n.lookedUp += command.BytesPerVisit
		}
	}
	if work := n.lookedUp - before; work >= heavyWork {
		if n.overwork == nil {
			n.overwork = overwork{}
		}
		n.overwork[p.copy.ID] += work
	}
	// A few bytes of ops may log megabytes, and followers must take those.
	if beyond := logged - opBytes(w); beyond > entryBytes {
		n.throttle.count(p.copy.ID, beyond, p.host.Now)
	}
}

func opBytes(w *shard.Write) (size int) {
	for i := range w.Ops {
		size += len(w.Ops[i].Key) + len(w.Ops[i].Value)
	}
	return size
}

// endsSeries reports that the rest of a series, which was admitted as one write, must wait for its repeat.
func (p *primary) endsSeries() bool {
	return p.full() || p.node.outOfWork() || p.node.receipts.spent(p.copy.ID, int(time.Second/Tick))
}
