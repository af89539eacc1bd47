package node

import (
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// presence tells the protocol when the machine was away, and keeps the folder's note from vouching past that (S19).
type presence struct {
	last  clock.Presence // At the last step.
	noted clock.Presence
	note  func(clock.Presence) error
}

// wasAway comes first in a step.
func (p *presence) wasAway(now clock.Presence) bool {
	away := !now.Continues(p.last)
	p.last = now
	return away
}

// keepNote follows a step.
func (p *presence) keepNote(sure bool) error {
	var due clock.Presence
	if sure {
		due = p.last
	}
	if due.Resumes == p.noted.Resumes && (due.WallLead-p.noted.WallLead).Abs() <= freshness.OutrunBy {
		return nil
	}
	p.noted = due
	return p.note(due)
}
