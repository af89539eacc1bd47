package wire

import "strings"

// OnlyDeletes is in the reason with which a primary refuses a write for want of disk space.
const OnlyDeletes = "only deletes are taken"

// TakesDeletes reports that the same request might have passed without the ops that add data.
func (r *Refusal) TakesDeletes() bool {
	return r.Code == Overloaded && strings.Contains(r.Reason, OnlyDeletes)
}
