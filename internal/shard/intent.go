package shard

import "slices"

// MaxIntentNodes bounds the nodes of an Intent. No shard has that many to recruit from.
const MaxIntentNodes = 1 << 12

// Intent says that the config of an epoch may have been swapped, and who would know of
// it (S10). It is never changed in place.
type Intent struct {
	Epoch Epoch    `json:"epoch"`
	Nodes []NodeID `json:"nodes"` // Those that proposed a swap, and the joiners that they named.
	// Lacked is the last epoch whose config listed the node although its disk lacked a
	// committed entry (S9). It concerns only the node that saved it.
	Lacked Epoch `json:"lacked,omitempty"`
	// Roster has the witnesses of the proposed config, if some may be new. It outlasts the epoch, so
	// that a node which misses that layout can still tell a rebuild of the control store who they are.
	Roster Roster `json:"roster,omitzero"`
	Plans  Plans  `json:"plans,omitempty"`
}

// Roster is a shard's holders in one layout.
type Roster struct {
	Layout LayoutVersion `json:"layout"`
	Nodes  []NodeID      `json:"nodes"`
}

// Covers reports that i says all that other does.
func (i Intent) Covers(other Intent) bool {
	return i.Lacked >= other.Lacked && i.Roster.Layout >= other.Roster.Layout &&
		(i.Epoch > other.Epoch || i.Epoch == other.Epoch && hasAll(i.Nodes, other.Nodes) && i.Plans.covers(other.Plans))
}

// Equal reports whether both say the same.
func (i Intent) Equal(other Intent) bool {
	return i.Epoch == other.Epoch && i.Lacked == other.Lacked && slices.Equal(i.Nodes, other.Nodes) &&
		i.Roster.Layout == other.Roster.Layout && slices.Equal(i.Roster.Nodes, other.Roster.Nodes) &&
		i.Plans.covers(other.Plans) && other.Plans.covers(i.Plans)
}

// With returns an Intent that covers both.
func (i Intent) With(other Intent) Intent {
	if i.Covers(other) {
		return i
	}
	both := Intent{Epoch: max(i.Epoch, other.Epoch), Lacked: max(i.Lacked, other.Lacked)}
	for _, one := range []Intent{i, other} {
		if one.Roster.Layout > both.Roster.Layout {
			both.Roster = one.Roster
		}
		if one.Epoch == both.Epoch {
			both.Nodes, both.Plans = append(both.Nodes, one.Nodes...), both.Plans.with(one.Plans)
		}
	}
	slices.Sort(both.Nodes)
	both.Nodes = slices.Compact(both.Nodes)
	return both
}

// Witnesses are the nodes that held a shard when the config of an epoch was stored (S10).
type Witnesses struct {
	Epoch Epoch    `json:"epoch"`
	Nodes []NodeID `json:"nodes"` // Sorted.
}

// Restart names one start of a control member from its old folder (S10).
type Restart string

// Vouches say who has found nothing missing from the control store since its last Restart.
type Vouches struct {
	Nodes []NodeID
	Runs  []Member // Those of which the node had then forgotten nothing.
}

// Rivals reports that two configs have one epoch and differ. Only a control store that
// has gone back gives such out.
func (c Config) Rivals(other Config) bool {
	return c.Epoch == other.Epoch && (c.Generation != other.Generation || !slices.Equal(c.Members, other.Members))
}
