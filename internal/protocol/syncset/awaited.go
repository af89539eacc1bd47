package syncset

import "github.com/cascade-kv/cascade/internal/shard"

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
