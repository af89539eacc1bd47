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

var dozers dozing

type dozing struct {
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
	dozers.add(d, now)
	select {
	case <-d.woken:
		return nil
	case <-ctx.Done():
		dozers.wake(func(other *dozer) bool { return other == d })
		return ctx.Err()
	}
}

// Stir says that the process is awake anyway. Mostly it only loads one number.
// It leaves the alarm as it is, since a chore that it wakes soon dozes again.
func Stir(now shard.Instant) {
	if from := shard.Instant(dozers.from.Load()); from != 0 && now >= from && !system.virtual() {
		dozers.wake(func(d *dozer) bool { return now >= d.from })
	}
}

func (z *dozing) add(d *dozer, now shard.Instant) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.alarm == nil {
		z.alarm = NewAlarm()
		go z.watch()
	}
	z.all = append(z.all, d)
	z.noteEarliest()
	z.setAlarm(now)
}

func (z *dozing) wake(due func(*dozer) bool) {
	z.mu.Lock()
	defer z.mu.Unlock()
	z.all = slices.DeleteFunc(z.all, func(d *dozer) bool {
		woken := due(d)
		if woken {
			close(d.woken)
		}
		return woken
	})
	z.noteEarliest()
}

func (z *dozing) watch() {
	for z.alarm.Wait() {
		Stir(Now())
		z.mu.Lock()
		z.alarmAt = 0 // By this clock, which a fault can stop, its time may not have come.
		z.setAlarm(Now())
		z.mu.Unlock()
	}
}

// noteEarliest needs mu.
func (z *dozing) noteEarliest() {
	from := shard.Instant(math.MaxInt64)
	for _, d := range z.all {
		from = min(from, d.from)
	}
	z.from.Store(int64(from))
}

// setAlarm needs mu.
func (z *dozing) setAlarm(now shard.Instant) {
	until := now.Add(time.Hour)
	for _, d := range z.all {
		until = min(until, d.until)
	}
	if until != z.alarmAt {
		z.alarmAt = until
		z.alarm.Set(until.Sub(now))
	}
}
