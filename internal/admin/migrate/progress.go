package migrate

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// lag remembers when the source reached the offsets that Cascade has yet to.
type lag struct {
	mu    sync.Mutex
	looks []look
}

type look struct {
	at   offset
	when time.Time
}

func (l *lag) note(at offset) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.looks = append(l.looks, look{at, time.Now()})
}

// behind returns how far the source is past an offset, and for how long that may have been so. It grows while the source is silent.
func (l *lag) behind(applied offset) (offset, time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.looks) > 1 && l.looks[1].at <= applied {
		l.looks = l.looks[1:]
	}
	return max(0, l.looks[len(l.looks)-1].at-applied), time.Since(l.looks[0].when)
}

// report prints a line now and then, until stop is called.
func (j *job) report(followers []*follower) (stop func()) {
	return j.reportBy(func() string { return j.describe(followers) })
}

func (j *job) reportBy(line func() string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var reporting sync.WaitGroup
	reporting.Go(func() {
		for clock.Sleep(ctx, reportEvery) == nil {
			fmt.Fprintln(j.Progress, line())
		}
	})
	return func() { cancel(); reporting.Wait() }
}

func (j *job) describe(followers []*follower) string {
	switch {
	case j.loading.Load() > 0 && j.found.Load() == 0:
		return "reading the snapshot"
	case j.loading.Load() > 0:
		return fmt.Sprintf("of %d keys, %d copied and %d checked; %d left out", j.found.Load(), j.read.Load(), j.checked.Load(), j.omissions.count())
	}
	var bytes offset
	var longest time.Duration
	for _, f := range followers {
		behind, lag := f.lag.behind(offset(f.replica.applied.Load()))
		bytes, longest = bytes+behind, max(longest, lag)
	}
	return fmt.Sprintf("following: lag %.1f s, %s behind, %d changes; %d left out", longest.Seconds(), humanize.IBytes(uint64(bytes)), j.changes.Load(), j.omissions.count())
}
