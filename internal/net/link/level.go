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

// checkCaller refuses a client that would misread what the cluster stores. It would take a list for a string,
// or a field's deadline for a part of its value, and report no error.
func checkCaller(supports shard.Level) error {
	if supports < shard.OldestLevel {
		return refusal("the caller supports feature level %d, and this release serves none below %d; upgrade the caller", supports.Number(), shard.OldestLevel)
	}
	return nil
}
