package clock

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Waking costs a mostly idle process more than any of its chores does. So chores name a span of time in which they may
// run, and share a wake-up with each other, or with work that the process does anyway. See journal/cheap-followers.md.

// dozer is a call of Doze.
type dozer struct {
	from, until shard.Instant
	woken       chan struct{}
}

var dozers struct {
	from atomic.Int64 // The earliest of all.

	mu      sync.Mutex
	all     []*dozer
	alarm   Alarm // Nil until the first Doze.
	alarmAt shard.Instant
}

// Doze is Sleep for a chore that need not be punctual. It returns at the first Stir after least, and otherwise after most.
func Doze(ctx context.Context, least, most time.Duration) error {
	if system.virtual() {
		return Sleep(ctx, (least+most)/2)
	}
	now := Now()
	d := &dozer{now.Add(least), now.Add(most), make(chan struct{})}
	changeDozers(now, func(all []*dozer) []*dozer { return append(all, d) })
	select {
	case <-d.woken:
		return nil
	case <-ctx.Done():
		changeDozers(Now(), func(all []*dozer) []*dozer {
			return slices.DeleteFunc(all, func(other *dozer) bool { return other == d })
		})
		return ctx.Err()
	}
}

// Stir says that the process is awake anyway. Mostly it only loads one number.
func Stir(now shard.Instant) {
	if from := shard.Instant(dozers.from.Load()); from != 0 && now >= from && !system.virtual() {
		wakeDozers(now)
	}
}

func wakeDozers(now shard.Instant) {
	changeDozers(now, func(all []*dozer) []*dozer {
		return slices.DeleteFunc(all, func(d *dozer) bool {
			if now >= d.from {
				close(d.woken)
			}
			return now >= d.from
		})
	})
}

// changeDozers also sets the alarm for the first whose time is up.
func changeDozers(now shard.Instant, change func([]*dozer) []*dozer) {
	z := &dozers
	z.mu.Lock()
	defer z.mu.Unlock()
	z.all = change(z.all)
	from, until := shard.Instant(math.MaxInt64), now.Add(time.Hour)
	for _, d := range z.all {
		from, until = min(from, d.from), min(until, d.until)
	}
	z.from.Store(int64(from))
	if z.alarm == nil {
		z.alarm = NewAlarm()
		go func() {
			for z.alarm.Wait() {
				z.mu.Lock()
				z.alarmAt = 0 // By this clock, which a fault can stop, its time may not have come.
				z.mu.Unlock()
				wakeDozers(Now())
			}
		}()
	}
	if until != z.alarmAt {
		z.alarmAt = until
		z.alarm.Set(until.Sub(now))
	}
}
