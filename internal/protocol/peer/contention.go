package peer

import "github.com/cascade-kv/cascade/internal/wire"

// Lateness does not show whether a node has too much work, which would follow its shards, or whether
// others have taken its processors. The kernel's count of its waits does. See journal/whose-load-it-is.md.
const (
	// Less contention than toldFrom is usual, and is not sent.
	toldFrom wire.Contention = 2
	// A machine is fuller than another from fullFrom, if that is fullerFactor times the other's.
	fullFrom     wire.Contention = 4
	fullerFactor wire.Contention = 3
)

func fuller(a, b wire.Contention) bool { return a >= fullFrom && a/fullerFactor >= b }

func (p *Peer) tellContention() {
	if by := p.table.local.Contention; by >= toldFrom {
		p.Send(wire.Control, 0, &wire.Contended{By: by})
	}
}

// OnContended takes the message that follows such a peer's answer.
func (p *Peer) OnContended(m *wire.Contended) { p.contention = m.By }

// OnFullerMachine reports that others take far more of the peer's processors than of this node's.
func (p *Peer) OnFullerMachine() bool { return fuller(p.contention, p.table.local.Contention) }

// OnEmptierMachine reports the opposite.
func (p *Peer) OnEmptierMachine() bool {
	return fuller(p.table.local.Contention, p.contention)
}
