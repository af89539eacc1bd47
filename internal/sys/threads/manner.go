package threads

import "time"

// manner is how a process's threads share processors with others.
type manner bool

const (
	// promptly lets a thread that wakes for a frame take the core from one that has been running
	// for long, such as a compaction's. It would otherwise wait up to 3 ms.
	promptly manner = false
	// inTurns is for a full machine. There, threads that interrupt each other mostly refill caches and hold up
	// locks. So each waits for its turn, and then does all that has gathered. See journal/full-machines.md.
	inTurns manner = true
)

func (m manner) slice() time.Duration {
	if m == inTurns {
		return 10 * time.Millisecond
	}
	return 300 * time.Microsecond
}

// lasts returns how long a manner is kept before it is judged again.
func (m manner) lasts() time.Duration {
	if m == inTurns {
		return 3 * time.Second
	}
	return 500 * time.Millisecond
}

// A machine is full once a process's threads wait for a processor fullFrom times as long as they run, and for
// one part in leastWaitShare of the time. It stays so down to fullUntil times.
const (
	fullFrom, fullUntil = 4, 2
	leastWaitShare      = 4
)

// usage is what a process's threads have done, between them.
type usage struct{ lived, ran, queued time.Duration }

// after returns the manner that suits the time between two readings.
func (m manner) after(before, now usage) manner {
	lived, ran, queued := now.lived-before.lived, now.ran-before.ran, now.queued-before.queued
	if m == inTurns {
		return queued > fullUntil*ran && queued > lived/(4*leastWaitShare)
	}
	return queued > fullFrom*ran && queued > lived/leastWaitShare
}

// sharing keeps a process in the manner that suits its machine.
type sharing struct {
	manner manner
	judged usage
}

// review takes how long the process has lived and run.
func (s *sharing) review(lived, ran time.Duration) {
	const worthALook = 40 * time.Millisecond // Of work. A look takes about a fiftieth of that.
	if s.judged.lived != 0 && lived-s.judged.lived < s.manner.lasts() || ran-s.judged.ran < worthALook {
		return
	}
	now := usage{lived, ran, queued()}
	if next := s.manner.after(s.judged, now); next != s.manner {
		schedule(s.manner, next)
		s.manner = next
	}
	s.judged = now
}
