package peer

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Pings and acknowledgements are small, so they pass a path with a wrong MTU that stops
// every write. Padding makes such a path fall silent, which is a fault that gets repaired.

// fullPacket fills a jumbo frame.
var fullPacket = wire.Padding{Bytes: make([]byte, 9000)}

type padding struct {
	padAskedAt, paddedAt shard.Instant
}

// WatchFullSize keeps asking the peer for a full-sized packet, for as long as it is called. All peers
// are asked at the same moments, so that a fault here does not look like one of theirs.
func (p *Peer) WatchFullSize() {
	now, period := p.table.local.Now, shard.Instant(padEvery)
	lost := p.paddedAt < p.padAskedAt && p.answeredPing > p.padAskedAt // A later ping has overtaken it.
	if lost || now/period != p.padAskedAt/period {
		p.padAskedAt = now
		p.Send(wire.Control, 0, &wire.Padding{})
	}
}

// OnPadding takes a request for padding, or the answer to one.
func (p *Peer) OnPadding(m *wire.Padding) {
	if len(m.Bytes) == 0 {
		p.Send(wire.Control, 0, &fullPacket)
	} else {
		p.paddedAt = p.table.local.Now
	}
}

// CarriesFullSize reports that a full-sized packet has lately come from the peer.
func (p *Peer) CarriesFullSize() bool {
	return p.paddedAt != 0 && p.table.local.Now.Sub(p.paddedAt) < 2*padEvery
}
