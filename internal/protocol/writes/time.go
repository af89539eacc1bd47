package writes

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A machine that has been paused cannot tell so from its own clocks. So a write whose
// effects depend on the time of day is held until a member on another host has answered
// a ping that was sent after the write came (W3). A pause before that ping shows in the
// answer. One after it does no harm, since the time is then still past the write's arrival.
// A primary that was away holds every write, until it is sure of its log (S19).

// TimeCheck is how many of the members on other hosts have answered such a ping.
type TimeCheck uint8

// The checks, from the weakest.
const (
	Unchecked TimeCheck = iota
	OneMember
	EveryMember // Also if there is none.
)

// usualDoubt is the milliseconds by which rounding alone sets a primary's bounds on the time apart.
const usualDoubt = 2

// checkDeadline stops an evaluation that may not yet decide whether a key with a lifetime is alive.
func (e *evaluation) checkDeadline(row shard.Row) {
	needs := OneMember
	// Only one clock has shown this deadline. After a short pause that clock is the right one, and the other member's answer confirms it.
	if e.now.Latest-e.now.Earliest > usualDoubt && row.Due(e.now.Latest) && !row.Due(e.now.Earliest) {
		needs = EveryMember
	}
	if e.disputes(row) {
		e.stop(disputedKey)
	} else if e.checked < needs {
		e.needs = needs
		e.stop(uncheckedTime)
	}
}

// ErrNoTime refuses a write to a shard whose primary is in doubt about the time.
func ErrNoTime(id shard.ID) *wire.Refusal {
	return wire.Refuse(wire.Unavailable, "the primary of shard %d has yet to hear the time from its members", id)
}
