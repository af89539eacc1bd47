package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Between regions, a joiner needs several round trips to catch up, and writes wait for that. So a primary spends the end of
// its patience with a silent member on it. If the member answers first, the joiner is dropped. No intent names it until the
// patience has ended, since a withdrawn one is in force again after a loss of power, and the shard would wait for that joiner (S10).
// journal/a-failovers-burst.md has the gain and the price.

// evictionLead is how long before the end of its patience a primary begins.
const evictionLead = primaryPatience / 2

// nearlyLost returns the only member of a sound sync set whose silence has nearly outlasted the patience, or nil.
// If both are that silent, the fault is more likely the primary's own.
func (p *primary) nearlyLost() (silent *other) {
	for _, o := range p.others {
		if o.stage != listed || !o.peer.Failed(p.patienceWithSecondary(o)-evictionLead, o.since) {
			continue
		}
		if silent != nil {
			return nil
		}
		silent = o
	}
	return silent
}

// recruitsAhead finds a joiner for a member that is nearly lost, and reports whether there is such a member.
// It is given the sound members.
func (p *primary) recruitsAhead(members []shard.Member) bool {
	p.doubted = nil
	if len(members) < shard.FullSet || p.proposal != nil || p.confined || !p.started() {
		return false
	}
	silent := p.nearlyLost()
	if silent == nil || !p.claimsTravelFar() {
		return false
	}
	p.doubted = silent
	p.reviewJoiners(slices.DeleteFunc(members, func(m shard.Member) bool { return m == silent.Member }))
	return true
}

// writesWait reports that some member acknowledges nothing.
func (p *primary) writesWait() bool { return p.acknowledging() < shard.FullSet }
