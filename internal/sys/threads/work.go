package threads

import "time"

const (
	// workPeriod is the shortest time over which work is judged.
	workPeriod = time.Second
	// fairShare is the part of a processor from which a process does not count as starved. Members that
	// filled small machines got 0.3 to 0.7. journal/one-rule-for-slow-members.md has the readings.
	fairShare = 0.2
)

// Work follows how much processor time the process gets, and how much it wants. The zero value is ready for use.
type Work struct {
	last       workReading
	overworked bool
}

// workReading has totals since the process started.
type workReading struct {
	lived, ran time.Duration
	queued     time.Duration // Zero if it was not read. That takes a file for each thread, which idle processes are spared.
}

// Overworked reports that the process has lately had a fair share of a processor,
// and that on average at least one of its threads was running or waiting to.
func (w *Work) Overworked() bool {
	if lived := time.Since(started); lived-w.last.lived >= workPeriod {
		w.note(workReading{lived: lived, ran: CPU()}, queued)
	}
	return w.overworked
}

func (w *Work) note(now workReading, queued func() time.Duration) {
	period, ran := now.lived-w.last.lived, now.ran-w.last.ran
	fair := ran.Seconds() >= fairShare*period.Seconds()
	wanted := ran
	if fair {
		now.queued = queued()
	}
	if w.last.queued != 0 {
		wanted += max(0, now.queued-w.last.queued)
	}
	w.last, w.overworked = now, fair && wanted >= period
}
