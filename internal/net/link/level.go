package link

import "github.com/cascade-kv/cascade/internal/shard"

// checkLevel refuses another node that the cluster has left behind. One that starts from an
// old copy of its folder dials its peers without asking the control store.
func (m *Mesh) checkLevel(other shard.NodeID, supports shard.Level) error {
	needs := shard.OldestLevel
	if m.options.Needs != nil {
		needs = max(needs, m.options.Needs())
	}
	if supports < needs {
		return refusal("the cluster needs feature level %d, and node %s supports level %d; start it with a newer release", needs, other, supports.Number())
	}
	return nil
}
