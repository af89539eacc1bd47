package sim

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// fence checks S3 and S7 on the wire: once a node has seen an epoch, it neither
// leads nor acknowledges in a lower one. Several guards protect each promise, so
// a broken one can show here long before it loses a write.
type fence struct {
	seen   shard.Epoch
	raised shard.Epoch // Seen before this step, whose earlier inputs may be answered yet.
}

// hear notes the epochs in a frame from the live lane, which carries the sync set's.
func (p *process) hear(frame []byte) {
	d := p.cluster.network.tap(frame)
	for id, m := d.Next(); m != nil; id, m = d.Next() {
		if !p.published[id].held {
			continue
		}
		switch m := m.(type) {
		case *wire.Append:
			if m.To == p.core.Self().Boot {
				p.fences[id].see(m.Epoch)
			}
		case *wire.Reject:
			p.fences[id].see(m.Highest)
		}
	}
}

func (f *fence) see(epoch shard.Epoch) { f.seen = max(f.seen, epoch) }

// raiseFence ends a step.
func (p *process) raiseFence(id shard.ID) {
	if f := &p.fences[id]; p.published[id].held {
		f.see(p.core.Config(id).Epoch)
		f.see(diskLog{p.node.disk}.Extent(id).Last.Epoch)
		f.raised = f.seen
	}
}

// checkFences checks a frame that the process sends on the live lane.
func (p *process) checkFences(frame []byte) {
	d := p.cluster.network.tap(frame)
	for id, m := d.Next(); m != nil; id, m = d.Next() {
		switch m := m.(type) {
		case *wire.Append:
			// A follower's answer to a recovery claims no epoch, no commit and no round (S10).
			if m.Epoch != 0 || m.Commit != 0 || m.Round != 0 || len(m.Entries) == 0 {
				p.checkFence(id, m.Epoch, "sent an append")
			}
		case *wire.Ack:
			p.checkFence(id, m.Epoch, "acknowledged")
			p.checkAck(id, m)
		}
	}
}

func (p *process) checkFence(id shard.ID, epoch shard.Epoch, deed string) {
	if seen := p.fences[id].raised; epoch < seen {
		p.cluster.failf("S3: %s %s in epoch %d of shard %d after it had seen epoch %d", p.node.ID, deed, epoch, id, seen)
	}
}
