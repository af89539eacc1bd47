package link

import "github.com/cascade-kv/cascade/internal/shard"

// checkLevel refuses another node that the cluster has left behind. One that starts from an
// old copy of its folder dials its peers without asking the control store.
func (m *Mesh) checkLevel(other shard.NodeID, supports shard.Level) error {
	if m.options.Needs == nil {
		return nil
	}
	if needs := m.options.Needs(); supports.Number() < needs {
		return refusal("the cluster needs feature level %d, and node %s supports level %d; start it with a newer release", needs, other, supports.Number())
	}
	return nil
}
