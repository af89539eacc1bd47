package clock

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Presence stays the same for as long as a machine runs on, also from one process to the next.
// A machine whose Presence changes may have been resumed from a snapshot of its memory (S19).
type Presence struct {
	// WallLead is how far the wall clock is ahead of the time for which the kernel has been awake.
	WallLead time.Duration
	Resumes  Resumes
}

// Present returns the machine's Presence.
func Present() Presence {
	system.now()
	return LastPresent()
}

// LastPresent is Present as of the last call of Now. It reads no clock.
func LastPresent() Presence {
	return Presence{WallLead: system.last.Load().skew - awakeAtStart, Resumes: hypervisor.resumes()}
}

// Continues reports that the machine shows no sign of an absence since an earlier Presence. The zero one has no sequel.
func (p Presence) Continues(earlier Presence) bool {
	return earlier != Presence{} && p.Resumes == earlier.Resumes && p.WallLead-earlier.WallLead < shard.AwayAfter
}

// awakeAtStart is for how long the kernel had been awake when this process's count began.
var awakeAtStart = func() time.Duration {
	var best time.Duration
	for range maxSamples { // A pause between the readings makes one too low.
		kernel := sinceBootAwake()
		own, _ := system.cheap()
		best = max(best, kernel-own)
	}
	return best
}()
