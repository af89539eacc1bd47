package placement

// Later is the fields of a Layout that release 99a3844 does not know. Its nodes save a layout without
// them, and its commands and planner store one without them. Every new field belongs here.
type Later struct {
	OneRegion bool `json:"one_region,omitempty"`
}

// Later returns those fields.
func (l *Layout) Later() Later { return Later{OneRegion: l.Policy.OneRegion} }

// SetLater is for an Edit.
func (l *Layout) SetLater(later Later) { l.Policy.OneRegion = later.OneRegion }
