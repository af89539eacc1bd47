package resp

import (
	"cmp"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/server/tracking"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// This file has the rule behind all ways of sending invalidations. Each must be in the socket by the time that package tracking
// names, or else the connection is closed, on which a client drops its cache. The rule needs neither the connection's goroutine
// nor the table's lock, so it holds whatever those are busy with. See journal/late-invalidations.md.

const (
	// A client counts as not reading if one write has waited for it ever since an invalidation came, or since fillTime after that.
	// Closing would tell such a client nothing sooner. So it is excused, and for deafGrace after it has begun to read again.
	fillTime, deafGrace = tracking.LeastNotice / 2, 2 * time.Second
)

// deadlines has the times by which an inbox's invalidations must have been sent. Zero means none.
type deadlines struct {
	mu        sync.Mutex
	waiting   shard.Instant // Of those that are still in the table.
	sending   shard.Instant // Of those that are being taken and written.
	since     shard.Instant // When the oldest of them came.
	excusedTo shard.Instant
	missed    bool        // The connection has been closed for that.
	alarm     *time.Timer // It is left to run out, which costs less than one for each invalidation.
	alarmAt   shard.Instant
}

func earlier(a, b shard.Instant) shard.Instant { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// readyBy is ready for invalidations. The inbox may be nil.
func (in *inbox) readyBy(due shard.Instant) {
	if in == nil {
		return
	}
	d, now := &in.deadlines, clock.Now()
	d.mu.Lock()
	if d.waiting == 0 && d.sending == 0 {
		d.since = now
	}
	d.waiting = earlier(d.waiting, max(due, now.Add(tracking.LeastNotice)))
	in.setAlarm(d.waiting)
	d.mu.Unlock()
	in.ready()
}

// setAlarm has checkDeadlines called by a time. It needs their lock.
func (in *inbox) setAlarm(at shard.Instant) {
	d := &in.deadlines
	switch {
	case d.missed, d.alarmAt != 0 && d.alarmAt <= at:
		return
	case d.alarm == nil:
		d.alarm = time.AfterFunc(at.Sub(clock.Now()), in.checkDeadlines)
	default:
		d.alarm.Reset(at.Sub(clock.Now()))
	}
	d.alarmAt = at
}

// anyWaiting reports that some source may have invalidations.
func (d *deadlines) anyWaiting() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.waiting != 0
}

// beginSending comes before the sources' invalidations are taken, and endSending once those are in the socket.
func (d *deadlines) beginSending() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting, d.sending = 0, d.waiting
}

func (d *deadlines) endSending() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sending, d.since = 0, clock.Now()
}

func (in *inbox) checkDeadlines() {
	if s := in.reader.Load(); in.isOverdue(s) {
		s.server.opts.Logger.Warn("closed a connection that was too busy to be sent its invalidations in time", "from", s.socket.RemoteAddr())
		_ = s.socket.Close()
	}
}

// isOverdue takes the inbox's reader, which may be nil. If it reports false, it has set the alarm again if need be.
func (in *inbox) isOverdue(s *subscriber) bool {
	d, now := &in.deadlines, clock.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.alarmAt = 0
	switch due := earlier(d.waiting, d.sending); {
	case due == 0:
	case s == nil: // The client has asked not to be sent anything.
		d.waiting = 0
	case now < due:
		in.setAlarm(due)
	case s.stream.writesSince(d.since.Add(fillTime)):
		d.excusedTo = now.Add(deafGrace)
		in.setAlarm(now.Add(tracking.LeastNotice))
	case now < d.excusedTo, len(s.floor) == 0: // In the second case, a sender is about to run.
		in.setAlarm(now.Add(tracking.LeastNotice))
	default:
		d.missed = true
	}
	return d.missed
}
