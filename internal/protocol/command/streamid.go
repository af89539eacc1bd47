package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"strconv"

	"github.com/cascade-kv/cascade/internal/wire"
)

// StreamID names an entry of a stream, and orders the entries.
type StreamID struct{ Time, Sequence uint64 }

// StreamIDBytes is the length of a stored one.
const StreamIDBytes = 16

var (
	greatestID = StreamID{math.MaxUint64, math.MaxUint64}
	errBadID   = invalid("Invalid stream ID specified as stream command argument")
)

func (id StreamID) compare(other StreamID) int {
	return cmp.Or(cmp.Compare(id.Time, other.Time), cmp.Compare(id.Sequence, other.Sequence))
}

func (id StreamID) before(other StreamID) bool { return id.compare(other) < 0 }
func (id StreamID) isZero() bool               { return id == StreamID{} }

// next wraps around at the greatest.
func (id StreamID) next() StreamID {
	if id.Sequence++; id.Sequence == 0 {
		id.Time++
	}
	return id
}

func (id StreamID) previous() StreamID {
	if id.Sequence--; id.Sequence == math.MaxUint64 {
		id.Time--
	}
	return id
}

func (id StreamID) appendText(dst []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(dst, id.Time, 10), '-'), id.Sequence, 10)
}

func (id StreamID) String() string { return string(id.appendText(nil)) }

// appendStored keeps the order.
func (id StreamID) appendStored(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, id.Time), id.Sequence)
}

// StoredStreamID takes the one at the end of some bytes, which are at least StreamIDBytes. Redis stores it alike.
func StoredStreamID(stored []byte) StreamID {
	stored = stored[len(stored)-StreamIDBytes:]
	return StreamID{binary.BigEndian.Uint64(stored), binary.BigEndian.Uint64(stored[StreamIDBytes/2:])}
}

// parseID takes a time, and perhaps a sequence, which is otherwise the one given.
func parseID(word []byte, sequence uint64) (StreamID, *wire.Refusal) {
	const longest = 127
	if len(word) > longest {
		return StreamID{}, errBadID
	}
	timeText, sequenceText, whole := bytes.Cut(word, []byte("-"))
	time, err := strconv.ParseUint(string(timeText), 10, 64)
	if whole && err == nil {
		sequence, err = strconv.ParseUint(string(sequenceText), 10, 64)
	}
	if err != nil {
		return StreamID{}, errBadID
	}
	return StreamID{time, sequence}, nil
}

func parseIDs(words [][]byte) ([]StreamID, *wire.Refusal) {
	ids := make([]StreamID, len(words))
	for i, word := range words {
		var bad *wire.Refusal
		if ids[i], bad = parseID(word, 0); bad != nil {
			return nil, bad
		}
	}
	return ids, nil
}

// parseLooseID also takes - and +.
func parseLooseID(word []byte, sequence uint64) (StreamID, *wire.Refusal) {
	switch string(word) {
	case "-":
		return StreamID{}, nil
	case "+":
		return greatestID, nil
	}
	return parseID(word, sequence)
}

// idRange includes both of its ends.
type idRange struct{ from, to StreamID }

var allIDs = idRange{to: greatestID}

// idsAfter is empty for the greatest id.
func idsAfter(id StreamID) idRange {
	if id == greatestID {
		return idRange{from: greatestID}
	}
	return idRange{id.next(), greatestID}
}

// parseIDRange takes two ends, each of which a ( before it leaves out.
func parseIDRange(from, to []byte) (ids idRange, _ *wire.Refusal) {
	parse := func(word []byte, sequence uint64) (id StreamID, open bool, bad *wire.Refusal) {
		if len(word) > 1 && word[0] == '(' {
			id, bad = parseID(word[1:], sequence)
			return id, true, bad
		}
		id, bad = parseLooseID(word, sequence)
		return id, false, bad
	}
	start, startOpen, badStart := parse(from, 0)
	end, endOpen, badEnd := parse(to, math.MaxUint64)
	switch {
	case badStart != nil:
		return ids, badStart
	case startOpen && start == greatestID:
		return ids, invalid("invalid start ID for the interval")
	case badEnd != nil:
		return ids, badEnd
	case endOpen && end.isZero():
		return ids, invalid("invalid end ID for the interval")
	}
	if ids = (idRange{start, end}); startOpen {
		ids.from = start.next()
	}
	if endOpen {
		ids.to = end.previous()
	}
	return ids, nil
}

func (o *reply) id(id StreamID) {
	var room [48]byte
	o.bulk(id.appendText(room[:0]))
}

// entry takes the fields as they are stored, or nil for an entry that has been deleted.
func (o *reply) entry(id StreamID, fields []byte) {
	o.Array(2)
	if o.id(id); fields == nil {
		o.Null('*')
	} else {
		o.Buf = append(doubled(o.Buf, len(fields)), fields...)
	}
}

// headerAt puts the header of an array or a map before the elements that have been written from an offset on.
func (o *reply) headerAt(start int, kind byte, n int) {
	var room [24]byte
	header := Writer{Buf: room[:0]}
	header.Header(kind, int64(n))
	o.Buf = append(o.Buf, header.Buf...)
	copy(o.Buf[start+len(header.Buf):], o.Buf[start:])
	copy(o.Buf[start:], header.Buf)
}
