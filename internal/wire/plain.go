package wire

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Most requests are a Get of one string. This file codes just that, and answers of strings, to the
// same bytes as the walks do, in about half their time. Whatever it does not take is left to them.

// PlainGet is a Get of one key.
type PlainGet struct {
	Call   CallID
	Key    shard.Key
	After  shard.Position
	MaxAge time.Duration
}

// IsPlainGet reports whether a PlainGet says all that r does, but for its times.
func (r *Request) IsPlainGet() bool { return r.Verb == Get && len(r.Keys) == 1 && len(r.Queries) == 0 }

// Decode takes the first request from frame if it is a PlainGet, and then updates sent if it brings one.
func (g *PlainGet) Decode(frame []byte, sent *Sent) (rest []byte, plain bool) {
	var reading, latest uint64
	at := 0
	if len(frame) > 2 && frame[0] == 0 && frame[1] == sentTag {
		reading, at = numberAt(frame, 2)
		latest, at = numberAt(frame, at)
	}
	call, at := numberAt(frame, at)
	if at >= len(frame) || Verb(frame[at]) != Get {
		return nil, false
	}
	id, at := numberAt(frame, at+1)
	after, at := numberAt(frame, at)
	age, at := numberAt(frame, at)
	keys, at := numberAt(frame, at)
	key, at := bytesAt(frame, at)
	if at > len(frame) || keys != 1 || id >= shard.MaxShards {
		return nil, false
	}
	if reading != 0 || latest != 0 {
		*sent = Sent{shard.Instant(reading), shard.Instant(latest)}
	}
	*g = PlainGet{CallID(call), shard.Key{Shard: shard.ID(id), Key: key}, shard.Position(after), time.Duration(age)}
	return frame[at:], true
}

// Append encodes g at the end of frame.
func (g *PlainGet) Append(frame []byte) []byte {
	const numbers = 7
	room, at := withRoom(frame, numbers, len(g.Key.Key))
	at = putNumber(room, at, uint64(g.Call))
	at = putNumber(room, at, uint64(Get))
	at = putNumber(room, at, uint64(g.Key.Shard))
	at = putNumber(room, at, uint64(g.After))
	at = putNumber(room, at, uint64(g.MaxAge))
	at = putNumber(room, at, 1)
	return room[:putBytes(room, at, g.Key.Key)]
}

// Fill makes r the same request. Like Request.Decode, it reuses r's slices.
func (g *PlainGet) Fill(r *Request, sent Sent) {
	*r = Request{
		Call: g.Call, Verb: Get, Shard: g.Key.Shard, After: g.After, MaxAge: g.MaxAge, Sent: sent,
		Keys: append(r.Keys[:0], g.Key.Key), Queries: r.Queries[:0], Write: r.Write,
	}
}

// AppendPlainAnswer encodes the answer to a Get or Scan whose rows are strings, or absent.
func AppendPlainAnswer(frame []byte, call CallID, verb Verb, position shard.Position, rows ...shard.Row) []byte {
	const headNumbers, rowNumbers = 5, 4
	room, at := withRoom(frame, headNumbers, 0)
	at = putNumber(room, at, uint64(call))
	at = putNumber(room, at, uint64(verb))
	at = putNumber(room, at, uint64(OK))
	at = putNumber(room, at, uint64(position))
	at = putNumber(room, at, uint64(len(rows)))
	for i := range rows {
		row := &rows[i]
		if room, at = withRoom(room[:at], rowNumbers, len(row.Key)+len(row.Value)); verb == Scan {
			at = putBytes(room, at, row.Key)
		}
		at = putBytes(room, at, row.Value)
		at = putNumber(room, at, uint64(row.Version))
		at = putNumber(room, at, uint64(row.ExpiresAt))
	}
	return room[:at]
}

func (r *Response) isPlain() bool {
	return (r.Verb == Get || r.Verb == Scan) && r.Code == OK && !r.Forwarded && !r.hasCollections()
}

// decodePlain is Decode for what AppendPlainAnswer writes. It may change r.Rows even if the answer is another.
func (r *Response) decodePlain(frame []byte) (rest []byte, plain bool) {
	call, at := numberAt(frame, 0)
	if at+1 >= len(frame) || Verb(frame[at]) != Get && Verb(frame[at]) != Scan || Code(frame[at+1]) != OK {
		return nil, false
	}
	verb := Verb(frame[at])
	position, at := numberAt(frame, at+2)
	rows, at := numberAt(frame, at)
	if rows > shard.MaxPageRows {
		return nil, false
	}
	for r.Rows = r.Rows[:0]; rows > 0 && at <= len(frame); rows-- {
		var key, value []byte
		var version, expiresAt uint64
		if verb == Scan {
			key, at = bytesAt(frame, at)
		}
		value, at = bytesAt(frame, at)
		version, at = numberAt(frame, at)
		expiresAt, at = numberAt(frame, at)
		r.Rows = append(r.Rows, shard.Row{Key: key, Value: value, Version: shard.Position(version), ExpiresAt: shard.WallTime(expiresAt)})
	}
	if at > len(frame) {
		return nil, false
	}
	r.Call, r.Verb, r.Code, r.Wait, r.Forwarded, r.Position = CallID(call), verb, OK, 0, false, shard.Position(position)
	return frame[at:], true
}

// numberAt returns the varint at an offset, and the offset behind it. That is past the frame's
// end if the number is cut short or has more than 63 bits, or if the first offset was.
func numberAt(frame []byte, at int) (n uint64, next int) {
	for shift := uint(0); at < len(frame) && shift < 63; shift += 7 {
		b := frame[at]
		n |= uint64(b&0x7f) << (shift & 63)
		if at++; b < 0x80 {
			return n, at
		}
	}
	return 0, len(frame) + 1
}

// bytesAt is numberAt for a length and its bytes.
func bytesAt(frame []byte, at int) (_ []byte, next int) {
	n, at := numberAt(frame, at)
	if at > len(frame) || n > uint64(len(frame)-at) {
		return nil, len(frame) + 1
	}
	end := at + int(n)
	return frame[at:end:end], end
}

// withRoom lengthens frame for some numbers and bytes, and returns where they start.
func withRoom(frame []byte, numbers, bytes int) (room []byte, at int) {
	size := numbers*binary.MaxVarintLen64 + bytes
	return slices.Grow(frame, size)[:len(frame)+size], len(frame)
}

func putNumber(room []byte, at int, n uint64) (next int) {
	for ; n >= 0x80; n >>= 7 {
		room[at] = byte(n) | 0x80
		at++
	}
	room[at] = byte(n)
	return at + 1
}

func putBytes(room []byte, at int, b []byte) (next int) {
	at = putNumber(room, at, uint64(len(b)))
	return at + copy(room[at:], b)
}
