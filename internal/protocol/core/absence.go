package core

import "slices"

// WasAway reports that the machine may have been resumed from a snapshot of its memory (S19). It comes before the step's other inputs.
func (c *Core) WasAway() { c.host.NoticeAbsence() }

// Sure reports that every copy has shown since the last absence that it holds all commits. Until then the
// machine's memory must not vouch for the disk to a later run.
func (c *Core) Sure() bool { return c.host.Absences == c.absencesCleared }

// trustDisks takes an operator's word on restores. If that rules them out, it also ends the doubts of earlier absences.
func (c *Core) trustDisks(trusts bool) {
	c.host.TrustsDisks = trusts
	if !trusts || len(c.host.AwayAt) == 0 {
		return
	}
	c.host.AwayAt = nil
	for _, u := range c.units {
		c.woken(u.copy.ID).set.EndDoubts()
	}
}

func (c *Core) reviewAbsences() {
	if !c.Sure() && !slices.ContainsFunc(c.units, func(u *unit) bool { return !u.set.Sure() }) {
		c.absencesCleared = c.host.Absences
	}
}
