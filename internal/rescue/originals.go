package rescue

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/control"
	"github.com/cascade-kv/cascade/internal/survey"
)

// originalsOf is for a survey from before a rebuild begins. It leaves out the copies that have
// waited for an earlier one, whose layout may have made them start again.
func originalsOf(s *survey.Survey) control.Originals {
	originals := control.Originals{}
	for node, status := range s.Status {
		if status.Layout != 0 { // This release keeps its own record.
			continue
		}
		for _, c := range status.Copies {
			if c.Last.Position != 0 && max(c.Config.Epoch, c.Last.Epoch) >= status.Store.Floor {
				originals[node] = append(originals[node], c.Config.Shard)
			}
		}
	}
	return originals
}

// original reports that a copy is not empty, and is known not to have been refilled under a rebuild's layout.
func (e evidence) original(c Copy) bool {
	return c.Last.Position != 0 && (c.Past != nil && !c.Past.Seats.Refilled || slices.Contains(e.originals[c.Member.Node], e.id))
}
