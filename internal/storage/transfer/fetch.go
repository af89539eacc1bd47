package transfer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/storage/volume"
)

const (
	maxFruitlessTries = 4 // Connections in a row that bring no chunk.
	maxOffers         = 3 // Each one after the first throws away what had come.
)

// Dial opens a connection to one donor's Serve.
type Dial func(context.Context) (net.Conn, error)

// sink takes the chunks of one offer.
type sink interface {
	Add(chunk []byte) error
	Cursor() state.Cursor
	Commit() error
	Close()
}

// fetcher is one Fetch or Read.
type fetcher struct {
	dial      Dial
	begin     func(offer) sink
	maxOffers int
	files     bool // It asks for a shipment.
	id        shard.ID
	after     shard.Position
	received  func(bytes int)
	allow     func(shard.Point) error
	silence   time.Duration

	offer     offer
	purged    time.Time
	offers    int
	install   sink // Nil before the first offer.
	fruitless int
}

// permanent is an error that another connection to this donor would not cure.
type permanent struct{ error }

func (p permanent) Unwrap() error { return p.error }

// Begin starts the install of a snapshot that a donor has offered, as state.Store.BeginInstall does.
type Begin func(shard.ID, shard.Point, shard.LogTime) *state.Install

// Fetch replaces a store's copy of a shard with a donor's, and returns the new
// applied point, which is at or above after. Each call of dial must reach the
// same donor's Serve. It is called again to resume after a broken connection.
// received, which may be nil, is told of each chunk's bytes. allow, which may be
// nil too, has the last word once the whole snapshot is staged.
//
// Nothing may be applied to the shard meanwhile. On an error the old copy is
// whole. A busy donor gives ErrBusy at once: try another, or wait with jitter.
func Fetch(ctx context.Context, dial Dial, install Begin,
	id shard.ID, after shard.Position, received func(bytes int), allow func(shard.Point) error,
) (shard.Point, error) {
	f := fetcher{dial: dial, id: id, after: after, received: received, allow: allow}
	return f.runInto(ctx, install)
}

// FetchFiles is Fetch for an empty copy, which takes most of the donor's files as they are. Its install
// must be state.Store.BeginShipment.
// The files may hold what was deleted since the time that it returns, unless that is zero.
func FetchFiles(ctx context.Context, dial Dial, install Begin,
	id shard.ID, after shard.Position, received func(bytes int), allow func(shard.Point) error,
) (shard.Point, time.Time, error) {
	f := fetcher{dial: dial, files: true, id: id, after: after, received: received, allow: allow}
	at, err := f.runInto(ctx, install)
	if err != nil {
		return at, time.Time{}, err
	}
	return at, f.purged, nil
}

func (f *fetcher) runInto(ctx context.Context, install Begin) (shard.Point, error) {
	f.begin = func(o offer) sink { return install(f.id, o.Point, o.Time) }
	f.maxOffers, f.silence = maxOffers, maxSilence
	return f.run(ctx)
}

func (f *fetcher) request() request {
	req := request{protocolVersion, state.Format, f.id, f.after, f.offer.Session}
	if f.files {
		req.Format = state.ShipmentFormat
	}
	return req
}

// Read visits every row of a donor's copy of a shard at one point, which is at or
// above after, and returns that point. It resumes as Fetch does, but never starts
// anew. A row lasts until visit returns. After an error, the rows are not a whole shard.
// elements is as in state.RowReader.
func Read(ctx context.Context, dial Dial,
	id shard.ID, after shard.Position, visit, elements func(shard.Row) error,
) (shard.Point, error) {
	begin := func(o offer) sink {
		reader := state.NewRowReader(id, o.Point.Position, visit)
		reader.Elements = elements
		return rowSink{reader}
	}
	f := fetcher{dial: dial, begin: begin, maxOffers: 1, id: id, after: after, silence: maxSilence}
	return f.run(ctx)
}

// rowSink stages nothing.
type rowSink struct{ *state.RowReader }

func (rowSink) Commit() error { return nil }
func (rowSink) Close()        {}

func (f *fetcher) run(ctx context.Context) (shard.Point, error) {
	defer f.discard()
	err := f.download(ctx)
	if ctx.Err() != nil {
		err = ctx.Err()
	} else if volume.NoRoom(err) {
		f.release(ctx)
	}
	if err == nil && f.allow != nil {
		err = f.allow(f.offer.Point)
	}
	if err == nil {
		err = f.install.Commit()
	}
	if err != nil {
		return shard.Point{}, fmt.Errorf("fetch a snapshot of shard %d: %w", f.id, err)
	}
	return f.offer.Point, nil
}

// release frees the donor's place, which would otherwise wait for this receiver to come back. It resumes past the last key.
func (f *fetcher) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxGoodbyeWait)
	defer cancel()
	conn, err := f.dial(ctx)
	if err != nil {
		return
	}
	defer conn.Close()
	s := &stream{conn: conn, silence: maxGoodbyeWait}
	if s.send(encode(requestFrame, f.request(), state.EndCursor(f.id))) != nil {
		return
	}
	if _, err := expect(s, offerFrame, maxControlFrameBytes); err != nil {
		return
	}
	if kind, _, err := s.receive(0); err == nil && kind == endFrame {
		sayGoodbye(s)
	}
}

func (f *fetcher) discard() {
	if f.install != nil {
		f.install.Close()
	}
}

// download stages the whole snapshot, over as many connections as it takes.
func (f *fetcher) download(ctx context.Context) error {
	for {
		err := f.try(ctx)
		f.fruitless++
		_, hopeless := errors.AsType[permanent](err)
		if err == nil || hopeless || errors.Is(err, ErrSilent) || f.install == nil || f.fruitless > maxFruitlessTries {
			return err
		}
		backoff := firstBackoff << (f.fruitless - 1)
		select {
		case <-time.After(backoff/2 + rand.N(backoff)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (f *fetcher) try(ctx context.Context) error {
	dialing, cancel := context.WithTimeout(ctx, f.silence)
	defer cancel()
	conn, err := f.dial(dialing)
	if err != nil {
		return explain(err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	s := &stream{conn: conn, silence: f.silence}
	var cursor state.Cursor
	if f.install != nil {
		cursor = f.install.Cursor()
	}
	if err := s.send(encode(requestFrame, f.request(), cursor)); err != nil {
		return err
	}
	for offered := false; ; offered = true {
		kind, payload, err := s.receive(maxChunkFrameBytes)
		switch {
		case err != nil:
		case kind == refusalFrame:
			err = refused(payload)
		case kind == offerFrame && !offered:
			err = f.accept(payload)
		case kind == chunkFrame && offered && len(payload) > 0:
			err = f.add(payload)
		case kind == endFrame && offered:
			sayGoodbye(s)
			return nil
		default:
			err = permanent{unexpected(kind)}
		}
		if err != nil {
			return err
		}
	}
}

// donorError is a refusal in the donor's own words.
type donorError struct {
	code   refusal
	reason string
}

func (e donorError) Error() string { return e.reason }
func (e donorError) Unwrap() error { return e.code.err() }

func refused(payload []byte) error {
	code, reason, err := decode[refusal](payload)
	if err != nil {
		return err
	}
	return permanent{donorError{code, string(reason[:min(len(reason), maxControlFrameBytes)])}}
}

func (f *fetcher) accept(payload []byte) error {
	o, tail, err := decode[offer](payload)
	switch {
	case err != nil:
		return err
	case o.Point.Position < f.after:
		return permanent{fmt.Errorf("%w: it is at %d", ErrBehind, o.Point.Position)}
	case f.install != nil && o == f.offer:
		return nil
	case f.install != nil && o.Session == f.offer.Session:
		return permanent{fmt.Errorf("%w: a resumed snapshot changed its point", ErrBadFrame)}
	case f.offers == f.maxOffers:
		return permanent{fmt.Errorf("%w: it started anew %d times", ErrRefused, f.offers)}
	}
	f.discard()
	f.offer, f.install, f.purged = o, f.begin(o), time.Time{}
	if age, _, err := decode[unpurged](tail); err == nil {
		f.purged = time.Now().Add(-time.Duration(age))
	}
	f.offers++
	return nil
}

func (f *fetcher) add(chunk []byte) error {
	if f.received != nil {
		f.received(len(chunk))
	}
	if err := f.install.Add(chunk); err != nil {
		return permanent{err}
	}
	f.fruitless = 0
	return nil
}

// sayGoodbye lets the donor close its snapshot. If that fails, it times out there.
func sayGoodbye(s *stream) {
	s.silence = min(s.silence, maxGoodbyeWait)
	if s.send(beginFrame(nil, endFrame)) == nil {
		_, _, _ = s.receive(0)
	}
}
