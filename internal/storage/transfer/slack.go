package transfer

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	// A period says something of a pace only if copies asked for it this often.
	busyPeriodAsks = 32
	// stepsPerLeast is how many calm periods add the least pace once more.
	stepsPerLeast = 2
	// idlePeriods without a copy end the probing, and the next copy starts at the least pace.
	idlePeriods = 20
)

// Slack finds the pace at which a node's copying does not delay its readers. While copies ask for that
// pace, it does what a read does, and times it: it wakes up, and reads from the device. The pace
// rises step by step while those probes are prompt, and halves when they are not.
type Slack struct {
	least, most int64
	read        func()

	pace  atomic.Int64
	asks  atomic.Int64
	asked chan struct{}
}

// NewSlack returns a Slack between two paces, in bytes a second. Its probes call read.
func NewSlack(least, most int64, read func()) *Slack {
	s := &Slack{least: least, most: most, read: read, asked: make(chan struct{}, 1)}
	s.pace.Store(least)
	return s
}

// Pace returns the bytes a second that a copy may take now.
func (s *Slack) Pace() int64 {
	if s.asks.Add(1) == busyPeriodAsks {
		select {
		case s.asked <- struct{}{}:
		default:
		}
	}
	return s.pace.Load()
}

// Run adjusts the pace until ctx ends. No timer runs while nothing is copied.
func (s *Slack) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.asked:
		}
		for idle := 0; idle < idlePeriods && ctx.Err() == nil; idle++ {
			if s.asks.Swap(0) == 0 {
				_ = clock.Sleep(ctx, periodProbes*probeEvery)
				continue
			}
			if idle = 0; !s.calm(ctx) {
				s.pace.Store(max(s.pace.Load()/2, s.least))
			} else if s.asks.Load() >= busyPeriodAsks {
				s.pace.Store(min(s.pace.Load()+s.least/stepsPerLeast, s.most))
			}
		}
		s.pace.Store(s.least)
	}
}

// calm probes for one period.
func (s *Slack) calm(ctx context.Context) bool {
	late := 0
	for i := 0; i < periodProbes && ctx.Err() == nil; i++ {
		began := time.Now()
		time.Sleep(probeEvery)
		if s.read(); time.Since(began) >= probeEvery+lateProbe {
			late++
		}
	}
	return late <= 1
}
