package transfer

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
)

// session is an open snapshot. It outlives a broken connection.
type session struct {
	id     sessionID
	shard  shard.ID
	renews bool
	purged time.Time // Its files may hold what was deleted since then. Zero if it has none.

	// Guarded by Donor.mu.
	snapshot *state.Snapshot // Nil until it has been taken.
	release  func()          // Closes it.
	lapse    *time.Timer     // Closes the snapshot at its greatest age, even if nobody is reading.
	lapsed   bool
	// streams counts the connections on it. A receiver may be back before the
	// donor has noticed that its last one broke.
	streams int
	left    time.Time
	expiry  *time.Timer
}

func (s *session) idleFor(d time.Duration) bool { return s.streams == 0 && time.Since(s.left) >= d }

// resume joins the session that req names, if it is still open.
func (d *Donor) resume(req request) *session {
	d.mu.Lock()
	defer d.mu.Unlock()
	ses := d.sessions[req.Session]
	if ses == nil || ses.snapshot == nil || ses.shard != req.Shard {
		return nil
	}
	ses.streams++
	return ses
}

// reserve takes one of the donor's places for a new session. An urgent one needs none.
func (d *Donor) reserve(id shard.ID, urgent bool) (*session, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, ses := range d.sessions {
		if len(d.sessions) >= d.opts.MaxConcurrent && ses.idleFor(minResumeWait) {
			d.end(ses)
		}
	}
	if len(d.sessions) >= d.opts.MaxConcurrent && !urgent {
		return nil, ErrBusy
	}
	// Drawn at random, so that no other donor or boot takes it for its own.
	ses := &session{id: sessionID(rand.Uint64() | 1), shard: id, streams: 1}
	d.sessions[ses.id] = ses
	return ses, nil
}

func (d *Donor) maxAge(ses *session) time.Duration {
	if ses.purged.IsZero() {
		return cmp.Or(d.opts.MaxAge, math.MaxInt64)
	}
	return cmp.Or(d.opts.MaxShipmentAge, d.opts.MaxAge, math.MaxInt64)
}

// publish gives a session a snapshot in place of old, unless another of its streams has. It reports that the session is still open.
func (d *Donor) publish(ses *session, old, snap *state.Snapshot) (open bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if open = d.sessions[ses.id] == ses; !open || ses.snapshot != old {
		_ = snap.Close()
		return open
	}
	ended := d.opts.Keeps()
	release := sync.OnceFunc(func() {
		_ = snap.Close() // The store has told its owner of any error.
		ended()
	})
	ses.snapshot, ses.release = snap, release
	ses.lapse = time.AfterFunc(d.maxAge(ses), func() {
		d.mu.Lock()
		ses.lapsed = true
		d.mu.Unlock()
		release()
	})
	return true
}

func (d *Donor) snapshotOf(ses *session) *state.Snapshot {
	d.mu.Lock()
	defer d.mu.Unlock()
	return ses.snapshot
}

func (d *Donor) lapsed(ses *session) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return ses.lapsed
}

// renew returns a snapshot with the same rows as one that has lapsed, or an ErrRefused.
func (d *Donor) renew(ses *session, old *state.Snapshot) (*state.Snapshot, error) {
	tooSlow := fmt.Errorf("%w: it has been read for over %v, and --erase-within allows no more; raise that, or use a faster link",
		ErrTooSlow, d.maxAge(ses).Round(time.Second))
	if !ses.renews {
		return nil, tooSlow
	}
	snap, err := d.opts.Store.Snapshot(ses.shard)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	case snap.Point != old.Point:
		_ = snap.Close()
		return nil, tooSlow
	case !d.publish(ses, old, snap):
		return nil, ErrRefused
	}
	return d.snapshotOf(ses), nil
}

// leave notes that a connection has ended. Unless the session is over too, it
// waits to be resumed.
func (d *Donor) leave(ses *session, over bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	ses.streams--
	ses.left = time.Now()
	switch {
	case over:
		d.end(ses)
	case ses.expiry != nil:
		ses.expiry.Reset(maxResumeWait)
	default:
		ses.expiry = time.AfterFunc(maxResumeWait, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			if ses.idleFor(maxResumeWait) {
				d.end(ses)
			}
		})
	}
}

// end closes a session. The caller holds d.mu.
func (d *Donor) end(ses *session) {
	delete(d.sessions, ses.id)
	if ses.expiry != nil {
		ses.expiry.Stop()
	}
	if ses.snapshot != nil {
		ses.lapse.Stop()
		ses.release()
	}
}
