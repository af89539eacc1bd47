package shard

import "slices"

// MaxIntentNodes bounds the nodes of an Intent. No shard has that many to recruit from.
const MaxIntentNodes = 1 << 12

// Intent says that the config of an epoch may have been swapped, and who would know of
// it (S10). It is never changed in place.
type Intent struct {
	Epoch Epoch    `json:"epoch"`
	Nodes []NodeID `json:"nodes"` // Those that proposed a swap, and the joiners that they named.
}

// Covers reports that i says all that other does.
func (i Intent) Covers(other Intent) bool {
	missing := func(node NodeID) bool { return !slices.Contains(i.Nodes, node) }
	return i.Epoch > other.Epoch || i.Epoch == other.Epoch && !slices.ContainsFunc(other.Nodes, missing)
}

// With returns an Intent that covers both.
func (i Intent) With(other Intent) Intent {
	switch {
	case i.Epoch > other.Epoch:
		return i
	case i.Epoch < other.Epoch:
		i.Nodes = nil
	}
	return Intent{Epoch: other.Epoch, Nodes: slices.Compact(slices.Sorted(slices.Values(slices.Concat(i.Nodes, other.Nodes))))}
}

// Rivals reports that two configs have one epoch and differ. Only a control store that
// has gone back gives such out.
func (c Config) Rivals(other Config) bool {
	return c.Epoch == other.Epoch && (c.Generation != other.Generation || !slices.Equal(c.Members, other.Members))
}
