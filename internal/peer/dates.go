package peer

import (
	"github.com/cascade-kv/cascade/internal/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Date turns a date in the frame being handled into ours (F4). It is zero unless that
// boot had answered a ping by then.
func (p *Peer) Date(theirs freshness.Date) freshness.Date {
	return p.history.Date(theirs, p.table.local.Now)
}

// noticeStop takes a reading of the peer's clock. If that has run far ahead, ours has
// stood still, and every proof from before now may be older than it looks (F5).
func (p *Peer) noticeStop(read shard.Instant) {
	if local := p.table.local; p.clock.Outran(read, local.Now) {
		local.StoppedAt = local.Now
	}
}

// SendProof queues a proof in the form that the peer understands. A child's has its
// ticket, and the last position that it was sent.
func (p *Peer) SendProof(lane wire.Lane, id shard.ID, proof freshness.Proof, ticket wire.Ticket, sent shard.Position) {
	m := &p.table.proof
	m.Proof = wire.Proof{At: proof.At, Point: proof.Point, Ticket: ticket, Sent: sent}
	if m.Anchor, m.Certain = proof.Date.Anchor, proof.Date.At; p.Version() >= wire.V2 {
		p.Send(lane, id, m)
	} else {
		p.Send(lane, id, &m.Proof)
	}
}
