// Package clock reads the clocks that Cascade relies on, and waits.
package clock

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// origin keeps every reading far above zero, which means "never".
	origin = 30 * 24 * time.Hour
	// maxSkew is how far the wall clock may move against the monotonic one
	// before a suspend is suspected. A shorter suspend counts late.
	maxSkew = time.Millisecond
	// recheckAfter bounds how long a suspend can go unnoticed if the wall clock
	// was also set back by the same amount.
	recheckAfter = 100 * time.Millisecond
	// maxSamples bounds the attempts to read two clocks with no pause between.
	maxSamples = 8
	// virtualStart is where testing/synctest starts the wall clock: at the year 2000.
	virtualStart = 946684800 * time.Second
)

var system = newClock(runtimeClocks(time.Now()), sinceBoot)

// Now returns a monotonic reading that counts through suspend (F2).
func Now() shard.Instant { return system.now() }

// Wall returns the time of day. It may jump either way.
func Wall() shard.WallTime { return shard.WallTime(time.Now().Add(-system.wallLoss()).UnixMilli()) }

// WallLead returns about how far the wall clock was ahead of Now at its last call. It reads no clock.
func WallLead() time.Duration { return system.wallLead() }

// StopInPauses makes Now leave out the time for which the process is frozen, as a paused
// virtual machine's clock does. It is a fault for tests, and relies on Now being called often.
// With wallToo, Wall leaves out the same time.
func StopInPauses(on, wallToo bool) {
	system.stopsInPauses.Store(on)
	system.wallStops.Store(wallToo)
}

func runtimeClocks(start time.Time) func() (awake, wall time.Duration) {
	return func() (awake, wall time.Duration) {
		t := time.Now()
		return t.Sub(start), time.Duration(t.UnixNano())
	}
}

// clock adds the time spent suspended to Go's monotonic clock, which is cheap
// but stops during a suspend. The kernel's count costs a system call, so it is
// read only when the wall clock hints at a suspend, or has not been read for a
// while. The wall clock is never part of a reading.
type clock struct {
	cheap func() (awake, wall time.Duration)
	boot  func() time.Duration

	stopsInPauses, wallStops atomic.Bool

	mu   sync.Mutex // Serializes calibrate.
	last atomic.Pointer[calibration]
}

type calibration struct {
	at     time.Duration // By the awake clock.
	skew   time.Duration // The wall clock less the awake clock.
	offset time.Duration // The boot clock less the awake clock. It never falls.
	lost   time.Duration // In pauses that were left out.
}

func newClock(cheap func() (awake, wall time.Duration), boot func() time.Duration) *clock {
	c := &clock{cheap: cheap, boot: boot}
	c.last.Store(&calibration{})
	c.calibrate()
	return c
}

func (c *clock) now() shard.Instant {
	awake, wall := c.cheap()
	if awake < 0 { // Only the virtual time of testing/synctest lies before the process began.
		return shard.Instant(origin + wall - virtualStart)
	}
	cal := c.last.Load()
	if awake-cal.at > recheckAfter || (wall-awake-cal.skew).Abs() > maxSkew {
		cal = c.calibrate()
	}
	return shard.Instant(origin + max(awake, cal.at) + cal.offset - cal.lost)
}

// virtual reports that the caller is in the virtual time of testing/synctest.
func (c *clock) virtual() bool {
	awake, _ := c.cheap()
	return awake < 0
}

func (c *clock) wallLead() time.Duration {
	cal := c.last.Load()
	if c.wallStops.Load() {
		return cal.skew - cal.offset
	}
	return cal.skew - cal.offset + cal.lost
}

// wallLoss returns how much time the wall clock is to leave out.
func (c *clock) wallLoss() time.Duration {
	if !c.wallStops.Load() {
		return 0
	}
	c.now() // It notices a pause that has just ended.
	return c.last.Load().lost
}

func (c *clock) calibrate() *calibration {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.last.Load()
	cal := *old
	for range maxSamples {
		// The skew is taken first, so a suspend in the middle is noticed again.
		before, wall := c.cheap()
		boot := c.boot()
		after, _ := c.cheap()
		cal = calibration{at: after, skew: wall - before, offset: max(cal.offset, boot-after), lost: old.lost}
		if after-before < maxSkew/10 {
			break
		}
	}
	// No reading under the old calibration was later than recheckAfter.
	if gap := cal.at - old.at; gap > 2*recheckAfter && c.stopsInPauses.Load() {
		cal.lost += gap - recheckAfter
	}
	c.last.Store(&cal)
	return &cal
}
