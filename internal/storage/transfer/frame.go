// Package transfer moves one shard's snapshot from a donor to a receiver (T5).
//
// The receiver sends a request. The donor answers with a refusal, or with an
// offer, chunks and an end, which the receiver acknowledges. After a broken
// connection the receiver names the same session and the last key that it has.
package transfer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Errors that Fetch may wrap. After any of them, another donor may do better.
var (
	ErrBusy    = errors.New("the donor is sending too many snapshots")
	ErrBehind  = errors.New("the donor has not reached the position")
	ErrRefused = errors.New("the donor cannot give that shard")
	// ErrTooSlow is an ErrRefused that any other donor would repeat.
	ErrTooSlow  = fmt.Errorf("%w at this pace", ErrRefused)
	ErrSilent   = errors.New("the other end went silent")
	ErrBadFrame = errors.New("corrupt snapshot stream")
)

const (
	protocolVersion = 1
	chunkBytes      = 256 << 10
	// A chunk ends after the record that passes chunkBytes.
	maxChunkFrameBytes   = chunkBytes + 2*shard.MaxValueBytes
	maxControlFrameBytes = 8 * shard.MaxKeyBytes
	// A request's cursor is a stored key, which may hold a member.
	maxRequestFrameBytes = maxControlFrameBytes + shard.MaxMemberBytes
	headerBytes          = 5
	checksumBytes        = 8
)

type frameKind uint8

const (
	requestFrame frameKind = iota + 1 // A request, then the cursor.
	refusalFrame                      // A refusal, then the reason in words.
	offerFrame                        // An offer, then the unpurged of a shipment.
	chunkFrame
	endFrame  // From the donor, and then back.
	pastFrame // A span, in place of a request.
)

// sessionID names one snapshot at one donor. Zero asks for a new one.
type sessionID uint64

type request struct {
	Version uint8
	Format  uint8 // Of the state's keys.
	Shard   shard.ID
	After   shard.Position
	Session sessionID
}

type offer struct {
	Session sessionID // If it is not the one asked for, the chunks start anew.
	Point   shard.Point
	Time    shard.LogTime
}

// unpurged is how long ago the oldest deletion was made whose rows a shipment's files may still hold.
// Donors before level 4 send none.
type unpurged time.Duration

type refusal uint8

const (
	refusedShard refusal = iota
	refusedBusy
	refusedBehind
	refusedSlow
)

func (r refusal) err() error {
	switch r {
	case refusedBusy:
		return ErrBusy
	case refusedBehind:
		return ErrBehind
	case refusedSlow:
		return ErrTooSlow
	}
	return ErrRefused
}

type message interface {
	request | span | offer | unpurged | refusal
}

// encode returns a frame that holds m, and then tail.
func encode[M message](kind frameKind, m M, tail []byte) []byte {
	frame, _ := binary.Append(beginFrame(nil, kind), binary.LittleEndian, m) // Every message has a fixed size.
	return append(frame, tail...)
}

func decode[M message](payload []byte) (m M, tail []byte, err error) {
	n, err := binary.Decode(payload, binary.LittleEndian, &m)
	if err != nil {
		return m, nil, fmt.Errorf("%w: a message is cut short", ErrBadFrame)
	}
	return m, payload[n:], nil
}

// stream carries frames: kind:1 length:4 payload checksum:8. The ends take turns,
// and each checksum is seeded with the one before it in either direction. So a
// frame that is lost, repeated or meant for another request is caught too.
type stream struct {
	conn     net.Conn
	silence  time.Duration
	checksum uint64
	buf      bytes.Buffer
}

// beginFrame empties buf and starts a frame in it. The caller appends the payload.
func beginFrame(buf []byte, kind frameKind) []byte { return append(buf[:0], byte(kind), 0, 0, 0, 0) }

// seal completes a frame, which must be the next one written.
func (s *stream) seal(frame []byte) []byte {
	binary.LittleEndian.PutUint32(frame[1:], uint32(len(frame)-headerBytes))
	s.checksum = xxh3.HashSeed(frame, s.checksum)
	return binary.LittleEndian.AppendUint64(frame, s.checksum)
}

func (s *stream) send(frame []byte) error { return s.write(s.seal(frame)) }

func (s *stream) write(b []byte) error {
	_ = s.conn.SetWriteDeadline(time.Now().Add(s.silence)) // Write reports a closed connection.
	_, err := s.conn.Write(b)
	return explain(err)
}

// Read lets a frame take any time, as long as its bytes keep coming.
func (s *stream) Read(b []byte) (int, error) {
	_ = s.conn.SetReadDeadline(time.Now().Add(s.silence))
	n, err := s.conn.Read(b)
	return n, explain(err)
}

func explain(err error) error {
	if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() {
		return ErrSilent
	}
	return err
}

// receive returns the next frame. Its payload is valid until the next call.
func (s *stream) receive(maxBytes uint32) (frameKind, []byte, error) {
	s.buf.Reset()
	if _, err := io.CopyN(&s.buf, s, headerBytes); err != nil {
		return 0, nil, err
	}
	length := binary.LittleEndian.Uint32(s.buf.Bytes()[1:])
	if length > maxBytes {
		return 0, nil, fmt.Errorf("%w: a frame of %d bytes", ErrBadFrame, length)
	}
	if _, err := io.CopyN(&s.buf, s, int64(length)+checksumBytes); err != nil {
		return 0, nil, err
	}
	frame, sum := s.buf.Bytes()[:headerBytes+length], s.buf.Bytes()[headerBytes+length:]
	if s.checksum = xxh3.HashSeed(frame, s.checksum); s.checksum != binary.LittleEndian.Uint64(sum) {
		return 0, nil, fmt.Errorf("%w: wrong checksum", ErrBadFrame)
	}
	return frameKind(frame[0]), frame[headerBytes:], nil
}

func unexpected(kind frameKind) error {
	return fmt.Errorf("%w: a frame of kind %d is out of place", ErrBadFrame, kind)
}
