package peer

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// unheardPings is how many pings a node sends into a silence before it says so. Each takes
// a step of its own, so a node that was only stopped or starved has read its sockets by then.
const unheardPings = 8

// hearing tells a deaf member from a busy one. Both send and do not answer, and only the member
// itself knows whether anything reaches it. See journal/deaf-or-busy.md.
type hearing struct {
	pingsSinceHeard int
	unheardUntil    shard.Instant // What the peer has said of this node since its last answer.
}

func (p *Peer) tellSilence() {
	local := p.table.local
	p.pingsSinceHeard++
	if p.joined && p.pingsSinceHeard > unheardPings && local.Now.Sub(p.HeardAt) > outageAfter {
		p.Send(wire.Control, 0, &wire.Silence{Until: local.Now})
	}
}

// OnSilence takes the peer's word that nothing from this node reaches it.
func (p *Peer) OnSilence(m *wire.Silence) { p.unheardUntil = p.Translate(m.Until) }

// deafSince reports that the peer still heard nothing when what was sent at a time should long have arrived.
func (p *Peer) deafSince(sent shard.Instant) bool {
	return p.unheardUntil != 0 && p.unheardUntil.Sub(sent) > outageAfter+p.RoundTrip()+p.table.Slack()
}
