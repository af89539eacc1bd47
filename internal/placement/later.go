package placement

import "github.com/cascade-kv/cascade/internal/shard"

// Later is the fields of a Layout that release 99a3844 does not know. Its nodes save a layout without
// them, and its commands and planner store one without them. Every new field belongs here.
type Later struct {
	OneRegion bool                `json:"one_region,omitempty"`
	Basis     shard.LayoutVersion `json:"basis,omitempty"`
	Upgraded  bool                `json:"upgraded,omitempty"`
}

// Later returns those fields.
func (l *Layout) Later() Later {
	return Later{OneRegion: l.Policy.OneRegion, Basis: l.Basis, Upgraded: l.Upgraded}
}

// SetLater is for an Edit.
func (l *Layout) SetLater(later Later) {
	l.Policy.OneRegion, l.Basis, l.Upgraded = later.OneRegion, later.Basis, later.Upgraded
}
