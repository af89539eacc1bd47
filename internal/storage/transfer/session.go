package transfer

import (
	"math/rand/v2"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
)

// session is an open snapshot. It outlives a broken connection.
type session struct {
	id       sessionID
	shard    shard.ID
	began    time.Time
	snapshot *state.Snapshot
	purged   time.Time // Its files may hold what was deleted since then. Zero if it has none.

	// Guarded by Donor.mu.
	ready bool // The snapshot has been taken.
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
	if ses == nil || !ses.ready || ses.shard != req.Shard {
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
	ses := &session{id: sessionID(rand.Uint64() | 1), shard: id, began: time.Now(), streams: 1}
	d.sessions[ses.id] = ses
	return ses, nil
}

func (d *Donor) publish(ses *session) {
	d.mu.Lock()
	defer d.mu.Unlock()
	ses.ready = true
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
		_ = ses.snapshot.Close() // The store has told its owner of any error.
	}
}
