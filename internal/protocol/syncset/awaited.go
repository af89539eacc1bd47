package syncset

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Awaited returns the node whose copy this primary must wait for before it can commit, or "".
// That node answers, and its log has yet to match.
func (s *Set) Awaited() shard.NodeID {
	if p := s.primary; s.Leads() && (!p.started() || !p.canCommit()) {
		for _, o := range p.others {
			if o.round == 0 && o.heardAt != 0 && o.fault < silent {
				return o.Node
			}
		}
	}
	return ""
}

// maxLaggardBytes is how much of its lane a joiner's backlog may fill. On a narrow link, the rounds
// of all shards would otherwise wait so long that the joiner seemed silent, and its feed would begin again.
const maxLaggardBytes = 1 << 20

// lane returns the one for a node's appends. Between regions, the live lane would send all of a backlog twice.
func (o *other) lane() wire.Lane {
	if o.lag != current {
		return wire.Bulk
	}
	return wire.Live
}

// nextFor reads the entries that a node is to get now. It reports false if the log no longer has them.
func (p *primary) nextFor(o *other) ([]shard.Entry, bool) {
	if o.lag != current && o.peer.Backlog(o.lane()) >= maxLaggardBytes {
		return nil, true
	}
	return p.copy.ReadAtHand(o.sent.Position+1, p.flushed, maxAppendBytes)
}
