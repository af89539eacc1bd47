package transfer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
)

// DefaultMaxConcurrent is the default of Options.MaxConcurrent.
const DefaultMaxConcurrent = 4

const (
	// minWritesPerSecond keeps a donor with a small budget from seeming silent.
	minWritesPerSecond = 10
	chunksPerWrite     = 2
)

// Options configures a Donor. Only Store is required. The functions are called
// from Serve's goroutine, with no lock held.
type Options struct {
	Store *state.Store
	// Log is for FetchPast, which is refused without one.
	Log Log
	// Hold keeps the shard's log after position for ttl from now. It is called
	// before a snapshot is taken, and again while it is sent.
	Hold func(id shard.ID, position shard.Position, ttl time.Duration)
	// Budget limits the bytes a second that all snapshots send together.
	Budget *rate.Limiter
	// MaxConcurrent caps the snapshots that are open. Others get ErrBusy.
	MaxConcurrent int
	// Allow reports whether this node has a copy of the shard that is fit to give.
	// It is asked again before the end of a snapshot is sent.
	Allow func(shard.ID) bool
	// MaxAge, unless it is zero, ends a snapshot that has been open for so long, since that keeps deleted rows on the disk.
	MaxAge time.Duration
	// MaxShipmentAge takes its place for whole files, whose deleted rows the receiver has yet to purge.
	MaxShipmentAge time.Duration
	// Renews lets a snapshot of rows go on past MaxAge, from the present files, while its shard has not changed.
	Renews bool
	// Keeps is called as a snapshot begins to keep the present files, and what it returns once that has ended.
	Keeps func() (ended func())
	// Purged returns the time before which all that was deleted has left the store's files, and
	// whether that is so long ago that they must not travel.
	Purged func() (until time.Time, overdue bool)
}

// Donor sends snapshots. It is safe from any goroutine. It needs no closing:
// the store closes the snapshots that wait for a receiver to come back.
type Donor struct {
	opts    Options
	silence time.Duration

	mu       sync.Mutex
	sessions map[sessionID]*session
}

// NewDonor returns a donor of opts.Store's shards.
func NewDonor(opts Options) *Donor {
	opts.MaxConcurrent = cmp.Or(opts.MaxConcurrent, DefaultMaxConcurrent)
	if opts.Hold == nil {
		opts.Hold = func(shard.ID, shard.Position, time.Duration) {}
	}
	if opts.Allow == nil {
		opts.Allow = func(shard.ID) bool { return true }
	}
	if opts.Purged == nil {
		opts.Purged = func() (time.Time, bool) { return time.Time{}, false }
	}
	if opts.Keeps == nil {
		opts.Keeps = func() func() { return func() {} }
	}
	if opts.Budget == nil {
		opts.Budget = unlimited()
	}
	return &Donor{opts: opts, silence: maxSilence, sessions: map[sessionID]*session{}}
}

func unlimited() *rate.Limiter { return rate.NewLimiter(rate.Inf, 0) }

// Serve answers one receiver at its pace, which may be nil, and closes conn. Its error
// is only for the log.
func (d *Donor) Serve(ctx context.Context, conn net.Conn, pace Pace) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	s := &stream{conn: conn, silence: d.silence}
	kind, payload, err := s.receive(maxRequestFrameBytes)
	if err != nil {
		return err
	}
	if kind == pastFrame {
		return d.givePast(ctx, s, payload, NewThrottle(pace))
	}
	if kind != requestFrame {
		return unexpected(kind)
	}
	req, cursor, err := decode[request](payload)
	if err != nil {
		return err
	}
	throttle := NewThrottle(pace)
	ses, err := d.admit(req, throttle)
	if err != nil {
		return errors.Join(err, refuse(s, err))
	}
	if ses.id != req.Session {
		cursor = nil
	}
	err = d.give(ctx, s, ses, cursor, throttle)
	d.leave(ses, err == nil || errors.Is(err, ErrRefused))
	return err
}

func refuse(s *stream, reason error) error {
	code := refusedShard
	for _, known := range [...]refusal{refusedBusy, refusedBehind, refusedSlow} {
		if errors.Is(reason, known.err()) {
			code = known
		}
	}
	text := []byte(reason.Error())
	return s.send(encode(refusalFrame, code, text[:min(len(text), maxControlFrameBytes/2)]))
}

// admit returns the session that a request resumes, or else a new one.
func (d *Donor) admit(req request, throttle *Throttle) (*session, error) {
	if req.Version != protocolVersion || req.Format != state.Format && req.Format != state.ShipmentFormat {
		return nil, fmt.Errorf("%w: it has protocol %d and format %d, not %d and %d",
			ErrRefused, protocolVersion, state.Format, req.Version, req.Format)
	}
	if req.Shard >= shard.MaxShards || !d.opts.Allow(req.Shard) {
		return nil, ErrRefused
	}
	if ses := d.resume(req); ses != nil {
		return ses, nil
	}
	applied := d.opts.Store.Position(req.Shard)
	if applied < req.After {
		return nil, fmt.Errorf("%w: it is at %d", ErrBehind, applied)
	}
	ses, err := d.reserve(req.Shard, throttle.urgent(req.Shard))
	if err != nil {
		return nil, err
	}
	// Taking the snapshot flushes the shard, which would let its log be trimmed.
	d.opts.Hold(req.Shard, applied, d.heldFor(holdTime))
	capture := d.opts.Store.Snapshot
	if req.Format == state.ShipmentFormat {
		capture = d.opts.Store.ShipRows
		if until, overdue := d.opts.Purged(); !overdue {
			capture, ses.purged = d.opts.Store.Ship, until
		}
	}
	snap, err := capture(req.Shard)
	if err != nil {
		d.leave(ses, true)
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	ses.renews = d.opts.Renews && req.Format == state.Format
	d.publish(ses, nil, snap)
	return ses, nil
}

// heldFor shortens a hold where deleted data must go soon, since a held log keeps that too.
func (d *Donor) heldFor(wanted time.Duration) time.Duration {
	const holdsPerMaxAge = 8
	return min(wanted, cmp.Or(d.opts.MaxAge/holdsPerMaxAge, wanted))
}

// give sends a session's snapshot from cursor on, and waits to hear that it came.
func (d *Donor) give(ctx context.Context, s *stream, ses *session, cursor state.Cursor, throttle *Throttle) error {
	snap := d.snapshotOf(ses)
	var age []byte
	if !ses.purged.IsZero() {
		age, _ = binary.Append(nil, binary.LittleEndian, unpurged(time.Since(ses.purged)))
	}
	if err := s.send(encode(offerFrame, offer{ses.id, snap.Point, snap.Time}, age)); err != nil {
		return err
	}
	send := d.sender(s, ses.shard, throttle, d.holder(ses.shard, snap.Point.Position, d.heldFor(holdTime)))
	var frame []byte
	for {
		var err error
		frame, cursor, err = snap.Read(beginFrame(frame, chunkFrame), cursor, throttle.chunkBytes(ses.shard))
		if errors.Is(err, state.ErrClosed) && d.lapsed(ses) {
			if snap, err = d.renew(ses, snap); err != nil {
				return errors.Join(err, refuse(s, err))
			}
			continue
		}
		if err == nil && len(frame) == headerBytes {
			if d.opts.Allow(ses.shard) {
				break
			}
			err = errors.New("its copy is no longer fit to give")
		}
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrRefused, err)
			return errors.Join(err, refuse(s, err))
		}
		frame = s.seal(frame)
		if err := send(ctx, frame); err != nil {
			return err
		}
	}
	d.opts.Hold(ses.shard, snap.Point.Position, d.heldFor(holdTime))
	if err := s.send(beginFrame(frame, endFrame)); err != nil {
		return err
	}
	_, _, err := s.receive(0)
	return err
}

// holder returns a function that keeps the shard's log after a position, for as long as it is called.
func (d *Donor) holder(id shard.ID, after shard.Position, ttl time.Duration) func() {
	var held time.Time
	return func() {
		if time.Since(held) > ttl/4 {
			held = time.Now()
			d.opts.Hold(id, after, ttl)
		}
	}
}

// sender returns a function that writes a frame as fast as the budget and the throttle allow, and calls hold as it goes.
func (d *Donor) sender(s *stream, id shard.ID, throttle *Throttle, hold func()) func(context.Context, []byte) error {
	return func(ctx context.Context, b []byte) error {
		budget := d.opts.Budget
		if throttle.urgent(id) {
			budget = unlimited()
		}
		for len(b) > 0 {
			n := min(len(b), chunksPerWrite*throttle.chunkBytes(id))
			if limit := budget.Limit(); limit != rate.Inf {
				n = max(1, min(budget.Burst(), int(min(limit/minWritesPerSecond, rate.Limit(n)))))
			}
			if err := errors.Join(throttle.Wait(ctx, id, n), budget.WaitN(ctx, n)); err != nil {
				return err
			}
			hold()
			if err := s.write(b[:n]); err != nil {
				return err
			}
			b = b[n:]
		}
		return nil
	}
}
