package command

import (
	"math/bits"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has the commands on parts of a string. Each change logs the whole value.

// openString returns the row of the first key, and charges for going over its value.
func (r *Runner) openString() (shard.Row, *wire.Refusal) {
	row := r.source.Row(r.keys[0])
	if row.Type != shard.TypeString {
		return row, wire.ErrWrongType
	}
	r.spend(len(row.Value) / BytesPerVisit)
	return row, nil
}

// changeString gives the first key a value that nothing else refers to, and keeps its lifetime.
func (r *Runner) changeString(old shard.Row, value []byte) {
	if r.spend(max(len(value)-len(old.Value), 0) / BytesPerVisit) {
		r.store.Apply(shard.Effect{Kind: shard.Put, Key: r.keys[0], Value: value, ExpiresAt: old.ExpiresAt})
	}
}

// grown returns a copy of a value that has at least some length.
func grown(value []byte, length int) []byte {
	longer := make([]byte, max(len(value), length))
	copy(longer, value)
	return longer
}

// span is a range of bytes or bits as a user gives it. Both ends are included, and a negative one counts from the end.
type span struct{ first, last int64 }

func parseSpan(first, last []byte) (s span, _ *wire.Refusal) {
	var isFirst, isLast bool
	s.first, isFirst = ParseInteger(first)
	s.last, isLast = ParseInteger(last)
	if !isFirst || !isLast {
		return s, ErrNotInteger
	}
	return s, nil
}

func (s span) isBackward() bool { return s.first < 0 && s.last < 0 && s.first > s.last }

// within returns the span's start and its end, which is not included.
func (s span) within(length int) (from, to int) {
	place := func(n int64) int64 {
		if n < 0 {
			return max(n+int64(length), 0)
		}
		return min(n, int64(length))
	}
	from = int(place(s.first))
	return from, max(from, min(int(place(s.last))+1, length))
}

func getSubstring(r *Runner) *wire.Refusal {
	s, bad := parseSpan(r.args[0], r.args[1])
	if bad != nil {
		return bad
	}
	row, bad := r.openString()
	from, to := s.within(len(row.Value))
	if s.isBackward() {
		to = from
	}
	if bad == nil && r.hold(item{value: row.Value[from:to]}) {
		r.out.Bulk(row.Value[from:to])
	}
	return bad
}

func setSubstring(r *Runner) *wire.Refusal {
	offset, ok := ParseInteger(r.args[0])
	if !ok {
		return ErrNotInteger
	} else if offset < 0 {
		return invalid("offset is out of range")
	}
	row, bad := r.openString()
	switch part := r.args[1]; {
	case bad != nil:
		return bad
	case len(part) == 0:
		r.out.count(len(row.Value))
	case offset > int64(shard.MaxValueBytes-len(part)):
		return wire.Refuse(wire.TooLarge, "the value would pass the limit of %d bytes", shard.MaxValueBytes)
	default:
		value := grown(row.Value, int(offset)+len(part))
		copy(value[offset:], part)
		r.changeString(row, value)
		r.out.count(len(value))
	}
	return nil
}

// bitPlace counts from the highest bit of the first byte.
type bitPlace int

func (p bitPlace) mask() byte { return 0x80 >> (p % 8) }

func (p bitPlace) isSet(value []byte) bool { return int(p/8) < len(value) && value[p/8]&p.mask() != 0 }

// redisBits is the length of Redis's longest string.
const redisBits = 1 << 32

var errBitOffset = invalid("bit offset is not an integer or out of range")

func parseBitPlace(word []byte) (bitPlace, *wire.Refusal) {
	n, ok := ParseInteger(word)
	if !ok || n < 0 || n >= redisBits {
		return 0, errBitOffset
	}
	return bitPlace(n), nil
}

func getBit(r *Runner) *wire.Refusal {
	place, bad := parseBitPlace(r.args[0])
	if bad != nil {
		return bad
	}
	row, bad := r.openString()
	r.out.truth(place.isSet(row.Value))
	return bad
}

func setBit(r *Runner) *wire.Refusal {
	place, bad := parseBitPlace(r.args[0])
	bit, ok := ParseInteger(r.args[1])
	if bad != nil {
		return bad
	} else if !ok || bit&^1 != 0 {
		return invalid("bit is not an integer or out of range")
	}
	row, bad := r.openString()
	was, length := place.isSet(row.Value), int(place/8)+1
	switch {
	case bad != nil:
		return bad
	case length > shard.MaxValueBytes:
		return errValueSize(length)
	case was != (bit == 1) || length > len(row.Value):
		value := grown(row.Value, length)
		if was != (bit == 1) {
			value[place/8] ^= place.mask()
		}
		r.changeString(row, value)
	}
	r.out.truth(was)
	return nil
}

// bitSpan is the optional range of BITCOUNT and BITPOS.
type bitSpan struct {
	span
	inBits bool
}

func parseBitSpan(words [][]byte) (s bitSpan, bad *wire.Refusal) {
	ends := [][]byte{[]byte("0"), []byte("-1")}
	if len(words) > len(ends)+1 {
		return s, ErrSyntax
	}
	copy(ends, words)
	if s.span, bad = parseSpan(ends[0], ends[1]); bad != nil || len(words) <= len(ends) {
		return s, bad
	}
	if s.inBits = Is(words[2], "bit"); !s.inBits && !Is(words[2], "byte") {
		return s, ErrSyntax
	}
	return s, nil
}

func (s bitSpan) bitsOf(value []byte) (from, to bitPlace) {
	if s.inBits {
		first, end := s.within(8 * len(value))
		return bitPlace(first), bitPlace(end)
	}
	first, end := s.within(len(value))
	return bitPlace(8 * first), bitPlace(8 * end)
}

// maskAt returns the bits of a byte that lie in a range.
func maskAt(index int, from, to bitPlace) byte {
	start := bitPlace(8 * index)
	return 0xff >> max(from-start, 0) & (0xff << max(start+8-to, 0))
}

func countBits(r *Runner) *wire.Refusal {
	s, bad := parseBitSpan(r.args)
	if bad != nil {
		return bad
	}
	row, bad := r.openString()
	from, to := s.bitsOf(row.Value)
	count := 0
	for i := int(from / 8); bitPlace(8*i) < to && !s.isBackward(); i++ {
		count += bits.OnesCount8(row.Value[i] & maskAt(i, from, to))
	}
	r.out.count(count)
	return bad
}

func findBit(r *Runner) *wire.Refusal {
	bit, ok := ParseInteger(r.args[0])
	if !ok {
		return ErrNotInteger
	} else if bit&^1 != 0 {
		return invalid("The bit argument must be 1 or 0.")
	}
	s, bad := parseBitSpan(r.args[1:])
	if bad != nil {
		return bad
	}
	row, bad := r.openString()
	from, to := s.bitsOf(row.Value)
	for i := int(from / 8); bitPlace(8*i) < to; i++ {
		if hits := (row.Value[i] ^ byte(bit-1)) & maskAt(i, from, to); hits != 0 {
			r.out.count(8*i + bits.LeadingZeros8(hits))
			return bad
		}
	}
	if endless := len(r.args) < 3 && from < to; bit == 0 && (endless || !row.Exists()) { // Zeros follow the value.
		r.out.count(int(to))
	} else {
		r.out.count(-1)
	}
	return bad
}
