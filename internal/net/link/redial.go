package link

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Redial hangs up on a peer whose address has changed, so that the next frame asks
// Options.Resolve again. A frozen process at the old one would keep its lanes for ever.
func (m *Mesh) Redial(to shard.NodeID) {
	m.mu.RLock()
	p := m.peers[to]
	m.mu.RUnlock()
	if p == nil {
		return
	}
	for lane := range wire.Lanes {
		p.out[lane].close()
	}
}
