package script

import (
	"math"
	"strings"

	"github.com/cascade-kv/cascade/internal/server/script/lua"
)

// structLibrary packs values as C lays them out on a little-endian processor of 64 bits.
var structLibrary = natives{"pack": packStruct, "unpack": unpackStruct, "size": measureStruct}

type byteOrder bool

const (
	littleEndian byteOrder = false
	bigEndian    byteOrder = true
)

// shiftOf returns the bits below the ith byte of a number.
func (order byteOrder) shiftOf(i, size int) int {
	if order == bigEndian {
		i = size - 1 - i
	}
	return 8 * i
}

func (b *buffer) addInteger(n uint64, size int, order byteOrder) {
	for i := range size {
		b.addBytes(byte(n >> order.shiftOf(i, size)))
	}
}

func integerIn(bytes string, order byteOrder) (n uint64) {
	for i := range len(bytes) {
		n |= uint64(bytes[i]) << order.shiftOf(i, len(bytes))
	}
	return n
}

// signed extends the sign of an integer of some bytes.
func signed(n uint64, size int) int64 {
	unused := max(64-8*size, 0)
	return int64(n) << unused >> unused
}

// layout reads a format, one field at a time.
type layout struct {
	frame
	rest      string
	order     byteOrder
	alignment int

	// The present field.
	letter        byte
	size, padding int
}

const maxIntegerBytes, widestAlignment = 32, 8

var fieldSizes = [256]int{'b': 1, 'B': 1, 'x': 1, 'h': 2, 'H': 2, 'l': 8, 'L': 8, 'T': 8, 'f': 4, 'd': 8}

func (f frame) newLayout() *layout { return &layout{frame: f, rest: f.text(1), alignment: 1} }

func (l *layout) cutNumber(otherwise int) (n int) {
	if l.rest == "" || !isDigit(l.rest[0]) {
		return otherwise
	}
	for ; l.rest != "" && isDigit(l.rest[0]); l.rest = l.rest[1:] {
		l.Work(1)
		if n = 10*n + int(l.rest[0]-'0'); n > math.MaxInt32 {
			l.Fail("integral size overflow")
		}
	}
	return n
}

// advance goes to the field that follows some bytes, and reports whether there is one.
func (l *layout) advance(offset int) bool {
	for l.rest != "" && l.rest[0] != 0 {
		l.Work(4)
		l.letter, l.rest, l.padding = l.rest[0], l.rest[1:], 0
		switch l.letter {
		case ' ':
		case '<', '=', '>':
			l.order = l.letter == '>'
		case '!':
			if l.alignment = l.cutNumber(widestAlignment); l.alignment == 0 || l.alignment&(l.alignment-1) != 0 {
				l.Fail("alignment %d is not a power of 2", l.alignment)
			}
		case 'c':
			l.size = l.cutNumber(1)
			return true
		case 's':
			l.size = 0
			return true
		default:
			l.takeNumberField(offset)
			return true
		}
	}
	return false
}

func (l *layout) takeNumberField(offset int) {
	l.size = fieldSizes[l.letter]
	if l.letter == 'i' || l.letter == 'I' {
		l.size = l.cutNumber(4)
	} else if l.size == 0 {
		l.BadArgument(1, "invalid format option '"+string(l.letter)+"'")
	}
	if l.size > maxIntegerBytes {
		l.Fail("integral size %d is larger than limit of %d", l.size, maxIntegerBytes)
	}
	if step := min(l.size, l.alignment); step > 0 {
		l.padding = (step - offset&(step-1)) & (step - 1)
	}
}

func packStruct(f frame) int {
	l, out := f.newLayout(), buffer{frame: f}
	for n := 2; l.advance(len(out.bytes)); n++ {
		out.addInteger(0, l.padding, l.order)
		switch l.letter {
		case 'x':
			out.addBytes(0)
			n--
		case 'f':
			out.addInteger(uint64(math.Float32bits(float32(f.number(n)))), l.size, l.order)
		case 'd':
			out.addInteger(math.Float64bits(f.number(n)), l.size, l.order)
		case 's':
			out.add(f.text(n))
			out.addBytes(0)
		case 'c':
			text := f.text(n)
			if len(text) < l.size {
				f.BadArgument(n+1, "string too short") // Redis counts one too far.
			} else if l.size > 0 {
				text = text[:l.size]
			}
			out.add(text)
		default:
			out.addInteger(lua.ToUnsigned(f.number(n)), l.size, l.order)
		}
	}
	return f.result(out.value())
}

func unpackStruct(f frame) int {
	l, data, offset := f.newLayout(), f.text(2), f.integerOr(3, 1)-1
	if offset < 0 {
		f.BadArgument(3, "offset must be 1 or greater")
	}
	f.SetTop(0)
	for ; l.advance(offset); offset += l.size {
		offset += l.padding
		if l.letter == 'c' && l.size == 0 {
			l.size = l.popSize()
		}
		if l.size < 0 || offset+l.size > len(data) {
			f.BadArgument(2, "data string too short")
		}
		if f.Top() == maxResults {
			f.Fail("stack overflow (too many results)")
		}
		if l.letter != 'x' {
			f.Push(l.unpackField(data[offset:]))
		}
	}
	f.resultCount(offset + 1)
	return f.Top()
}

// popSize takes the last result as the length of a string.
func (l *layout) popSize() int {
	if _, ok := l.ToNumber(l.At(l.Top())); !ok {
		l.Fail("format 'c0' needs a previous size")
	}
	defer l.SetTop(l.Top() - 1)
	return l.integer(l.Top())
}

func (l *layout) unpackField(data string) lua.Value {
	switch l.letter {
	case 'c':
		return lua.String(data[:l.size])
	case 's':
		text, _, ended := strings.Cut(data, "\x00")
		l.Scan(len(text))
		if !ended {
			l.Fail("unfinished string in data")
		}
		l.size = len(text) + 1
		return lua.String(text)
	}
	n := integerIn(data[:l.size], l.order)
	switch {
	case l.letter == 'f':
		return lua.Number(math.Float32frombits(uint32(n)))
	case l.letter == 'd':
		return lua.Number(math.Float64frombits(n))
	case isLower(l.letter):
		return lua.Number(signed(n, l.size))
	}
	return lua.Number(n)
}

func measureStruct(f frame) int {
	l, size := f.newLayout(), 0
	for ; l.advance(size); size += l.padding + l.size {
		if l.letter == 's' {
			f.BadArgument(1, "option 's' has no fixed size")
		} else if l.letter == 'c' && l.size == 0 {
			f.BadArgument(1, "option 'c0' has no fixed size")
		}
	}
	return f.resultCount(size)
}
