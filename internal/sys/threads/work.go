package threads

import (
	"runtime"
	"time"
)

const (
	// workPeriod is the shortest time over which work is judged.
	workPeriod = time.Second
	// fairShare is the part of a processor from which a process does not count as starved. Members that
	// filled small machines got 0.3 to 0.7. journal/one-rule-for-slow-members.md has the readings.
	fairShare = 0.2
	// A process lacks room if its threads wait for crowdedShare of the time that they run, if it uses
	// filledShare of all its processors, or if it spends serialShare of its time on work that cannot be spread.
	crowdedShare = 0.5
	filledShare  = 0.8
	serialShare  = 0.5
)

// processors is how many the process may use. A Governor changes GOMAXPROCS later.
var processors = runtime.GOMAXPROCS(0)

// Work follows how much processor time the process gets, and how much it wants. The zero value is ready for use.
type Work struct {
	last       workReading
	overworked bool
}

// workReading has totals since the process started.
type workReading struct {
	lived, ran time.Duration
	serial     time.Duration
	queued     time.Duration // Zero if it was not read. That takes a file for each thread, which idle processes are spared.
}

// Overworked reports that the process has lately had a fair share of a processor, and no room for more work.
// serial is its time so far in work that only one thread can do at once.
func (w *Work) Overworked(serial time.Duration) bool {
	if lived := time.Since(started); lived-w.last.lived >= workPeriod {
		w.note(workReading{lived: lived, ran: CPU(), serial: serial}, queued, processors)
	}
	return w.overworked
}

func (w *Work) note(now workReading, queued func() time.Duration, processors int) {
	share := func(d time.Duration) float64 { return d.Seconds() / (now.lived - w.last.lived).Seconds() }
	ran, waited := share(now.ran-w.last.ran), 0.0
	fair := ran >= fairShare
	if fair {
		now.queued = queued()
	}
	if w.last.queued != 0 {
		waited = share(max(0, now.queued-w.last.queued))
	}
	crowded := ran+waited >= 1 && waited >= crowdedShare*ran
	filled := ran >= filledShare*float64(processors)
	bound := share(now.serial-w.last.serial) >= serialShare
	w.last, w.overworked = now, fair && (crowded || filled || bound)
}
