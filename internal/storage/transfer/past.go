package transfer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A shard's past is the log that leads up to a snapshot. No copy needs it, but a change
// feed that is behind does, once the nodes that had it have given the shard up.
//
// The receiver sends a span. The donor answers with a refusal, or with an offer that
// names where its log starts, and then chunks of entries, each after its length.

// maxPastFrameBytes allows for a chunk that ends with the largest entry.
const maxPastFrameBytes = chunkBytes + 4*shard.MaxBatchBytes

// span asks for the entries after one position, through another.
type span struct {
	Version        uint8
	Shard          shard.ID
	After, Through shard.Position
}

// Log is what a donor reads the past from, and a receiver writes it to.
type Log interface {
	Extent(shard.ID) replica.Extent
	Read(id shard.ID, from, to shard.Position, maxBytes int) ([]shard.Entry, error)
	Reset(shard.ID, shard.Point)
	Append(shard.ID, []shard.Entry)
	Commit(shard.ID, shard.Position)
}

// FetchPast puts into log what some sources still have of the entries up to a snapshot that
// was just installed. The copy must still be frozen. received is told of each chunk's bytes.
// It takes the longest past, and if that source fails goes on from another. It returns an error once all have failed.
//
// The log never starts below its present end, so nothing that the frozen copy reads
// changes. After an error it does not reach the snapshot, and so restarts there (T7).
// It also starts after the last entry that keep refuses, which is never written.
func FetchPast(ctx context.Context, sources []Dial, log Log,
	id shard.ID, snapshot shard.Point, keep func(shard.Entry) bool, received func(bytes int),
) (err error) {
	p := past{log: log, id: id, snapshot: snapshot, keep: keep, received: received}
	for sources = slices.Clone(sources); len(sources) > 0; {
		best := longestPast(ctx, sources, log, id, snapshot)
		if err = p.fetch(ctx, sources[best]); err == nil || ctx.Err() != nil {
			break
		}
		sources = slices.Delete(sources, best, best+1)
	}
	return err
}

// past is one call of FetchPast.
type past struct {
	log      Log
	id       shard.ID
	snapshot shard.Point
	keep     func(shard.Entry) bool
	received func(bytes int)
	begun    bool // The log holds only what this call has put there.
}

func (p *past) fetch(ctx context.Context, dial Dial) error {
	log, id, snapshot, end := p.log, p.id, p.snapshot, p.log.Extent(p.id).Last
	want := span{protocolVersion, id, end.Position, snapshot.Position}
	if want.After >= want.Through {
		return nil
	}
	s, last, hangUp, err := openPast(ctx, dial, want)
	if err != nil {
		return err
	}
	defer hangUp()
	if !p.begun || last != end {
		log.Reset(id, last)
	}
	for p.begun = true; last.Position < snapshot.Position; {
		payload, err := expect(s, chunkFrame, maxPastFrameBytes)
		if err != nil {
			return err
		}
		entries, err := parseEntries(payload, last, snapshot)
		if err != nil {
			return err
		}
		last = entries[len(entries)-1].Point
		for i, e := range slices.Backward(entries) {
			if !p.keep(e) {
				log.Reset(id, e.Point)
				entries = entries[i+1:]
				break
			}
		}
		if len(entries) > 0 {
			log.Append(id, entries)
			log.Commit(id, last.Position)
		}
		p.received(len(payload))
	}
	return nil
}

// openPast returns a stream of a donor's entries, and the point that they follow.
func openPast(ctx context.Context, dial Dial, want span) (s *stream, base shard.Point, hangUp func(), err error) {
	dialing, cancel := context.WithTimeout(ctx, maxSilence)
	defer cancel()
	conn, err := dial(dialing)
	if err != nil {
		return nil, base, nil, explain(err)
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	s, hangUp = &stream{conn: conn, silence: maxSilence}, func() { stop(); _ = conn.Close() }
	if base, err = askForPast(s, want); err != nil {
		hangUp()
	}
	return s, base, hangUp, err
}

// longestPast returns the index of the source whose log reaches furthest back from a snapshot. It
// prefers the earlier ones, and passes over those that do not answer within a moment.
func longestPast(ctx context.Context, sources []Dial, log Log, id shard.ID, snapshot shard.Point) (best int) {
	want := span{protocolVersion, id, log.Extent(id).Last.Position, snapshot.Position}
	for i, reach := 0, want.Through; len(sources) > 1 && i < len(sources) && reach > want.After; i++ {
		asking, cancel := context.WithTimeout(ctx, pastPatience)
		if _, base, hangUp, err := openPast(asking, sources[i], want); err == nil {
			if hangUp(); base.Position < reach {
				best, reach = i, base.Position
			}
		}
		cancel()
	}
	return best
}

// askForPast returns the point that the donor's entries follow.
func askForPast(s *stream, want span) (shard.Point, error) {
	if err := s.send(encode(pastFrame, want, nil)); err != nil {
		return shard.Point{}, err
	}
	payload, err := expect(s, offerFrame, maxControlFrameBytes)
	if err != nil {
		return shard.Point{}, err
	}
	o, _, err := decode[offer](payload)
	if err == nil && (o.Point.Position < want.After || o.Point.Position > want.Through) {
		err = fmt.Errorf("%w: the log that it offers starts at %d", ErrBadFrame, o.Point.Position)
	}
	return o.Point, err
}

func expect(s *stream, want frameKind, maxBytes uint32) ([]byte, error) {
	switch kind, payload, err := s.receive(maxBytes); {
	case err != nil:
		return nil, err
	case kind == refusalFrame:
		return nil, refused(payload)
	case kind != want || len(payload) == 0:
		return nil, unexpected(kind)
	default:
		return payload, nil
	}
}

// parseEntries takes only entries that chain from prev, and do not pass the snapshot.
func parseEntries(chunk []byte, prev, snapshot shard.Point) (entries []shard.Entry, err error) {
	for len(chunk) > 0 {
		size, n := binary.Uvarint(chunk)
		if n <= 0 || size > uint64(len(chunk)-n) {
			return nil, fmt.Errorf("%w: an entry is cut short", ErrBadFrame)
		}
		e, err := shard.ParseEntry(chunk[n : n+int(size)])
		if err != nil || !e.Follows(prev) || e.Position >= snapshot.Position && e.Point != snapshot {
			return nil, fmt.Errorf("%w: the entry after %d does not lead to the snapshot", ErrBadFrame, prev.Position)
		}
		entries, prev, chunk = append(entries, e), e.Point, chunk[n+int(size):]
	}
	return entries, nil
}

// givePast answers a span.
func (d *Donor) givePast(ctx context.Context, s *stream, payload []byte, throttle *Throttle) error {
	want, _, err := decode[span](payload)
	if err != nil {
		return err
	}
	last, err := d.startOfPast(want)
	if err != nil {
		return errors.Join(err, refuse(s, err))
	}
	if err := s.send(encode(offerFrame, offer{Point: last}, nil)); err != nil {
		return err
	}
	began, hold := time.Now(), d.holder(want.Shard, last.Position, d.heldFor(pastHoldTime))
	send := d.sender(s, want.Shard, throttle, func() {
		if time.Since(began) < d.heldFor(math.MaxInt64) { // Then it takes its chance with the purges.
			hold()
		}
	})
	for frame := []byte(nil); last.Position < want.Through; {
		entries, err := d.opts.Log.Read(want.Shard, last.Position+1, want.Through, throttle.chunkBytes(want.Shard))
		if len(entries) == 0 {
			return errors.Join(err, refuse(s, ErrRefused))
		}
		frame = beginFrame(frame, chunkFrame)
		for _, e := range entries {
			frame = append(binary.AppendUvarint(frame, uint64(len(e.Bytes()))), e.Bytes()...)
		}
		if last = entries[len(entries)-1].Point; last.Position == want.Through {
			d.opts.Hold(want.Shard, want.Through, d.heldFor(holdTime)) // The receiver asks for those entries next, and the snapshot's hold may have run out.
		}
		if err := send(ctx, s.seal(frame)); err != nil {
			return err
		}
	}
	return nil
}

// startOfPast holds the log, and returns the first point of a span that it has.
func (d *Donor) startOfPast(want span) (shard.Point, error) {
	if d.opts.Log == nil || want.Version != protocolVersion || want.Shard >= shard.MaxShards || !d.opts.Allow(want.Shard) {
		return shard.Point{}, ErrRefused
	}
	d.opts.Hold(want.Shard, want.After, d.heldFor(pastHoldTime))
	base := d.opts.Log.Extent(want.Shard).Base
	switch {
	case base.Position > want.Through || d.opts.Store.Position(want.Shard) < want.Through:
		return shard.Point{}, ErrRefused
	case base.Position >= want.After:
		return base, nil
	}
	entries, err := d.opts.Log.Read(want.Shard, want.After, want.After, 1)
	if len(entries) == 0 {
		return shard.Point{}, errors.Join(ErrRefused, err)
	}
	return entries[0].Point, nil
}
