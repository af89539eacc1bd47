package tree

import (
	"slices"
	"time"
)

// Nobody leaves a parent, or pulls beside it, that is only as slow as the other source is (T3). A full link into
// a region delays every source alike, and each further stream would make its queue longer. So whatever
// holds up the other source's answers is added to the parent's time.

// handicap returns how much longer a parent gets, before the route turns to this source.
func (s *source) handicap() time.Duration { return 2 * s.peer.Queueing() }

// standbyHandicap is that for a pull from another region. Such a link's queue comes and goes between two pings.
func (b *Branch) standbyHandicap() time.Duration {
	cand := b.standby.source
	if cand == nil || !cand.outside {
		return 0
	}
	return max(cand.peer.Queueing(), cand.peer.Allowance()-cand.peer.RoundTrip())
}

// mayBeQueued reports that a silent parent's frames may only be waiting where those of another source do.
func (r *route) mayBeQueued(other *source) bool {
	if r.parent == nil || r.parent.peer.Leaving() || r.parent.peer.Down() {
		return false
	}
	silence := r.host.Now.Sub(r.parent.peer.HeardAt)
	return silence < other.handicap() || silence < leaveAfter && slices.ContainsFunc(r.branches, (*Branch).awaitsBacklog)
}

// awaitsBacklog reports that the copy is far behind, and has asked a far parent that it had just heard. The answer
// may fill the link before any ping of another source has met that queue.
func (b *Branch) awaitsBacklog() bool {
	return b.far() && b.parentBoot == 0 && b.attachedAt.Sub(b.copy.Proven()) > laggingAfter && b.attachedAt.Sub(b.parent.peer.HeardAt) <= parentPatience
}
