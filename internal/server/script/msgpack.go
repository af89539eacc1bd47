package script

import (
	"math"

	"github.com/cascade-kv/cascade/internal/server/script/lua"
)

// This file is cmsgpack, which knows the first version of MessagePack.

var msgpackLibrary = natives{
	"pack":         packMessages,
	"unpack":       func(f frame) int { return f.unpackMessages(0, 0) },
	"unpack_one":   func(f frame) int { return f.unpackMessages(1, f.integerOr(2, 0)) },
	"unpack_limit": func(f frame) int { return f.unpackMessages(f.integer(2), f.integerOr(3, 0)) },
}

// The first bytes of values. Each of the later ones is followed by those for twice as many bytes.
const (
	packedShortMap   = 0x80
	packedShortArray = 0x90
	packedShortText  = 0xa0
	packedNil        = 0xc0
	packedFalse      = 0xc2
	packedTrue       = 0xc3
	packedFloat32    = 0xca
	packedFloat64    = 0xcb
	packedUint8      = 0xcc
	packedInt8       = 0xd0
	packedText8      = 0xd9
	packedArray16    = 0xdc
	packedMap16      = 0xde
	packedNegative   = 0xe0

	maxPackedDepth   = 16 // A deeper table becomes nil.
	maxUnpackedDepth = 1000
)

func packMessages(f frame) int {
	if f.Top() == 0 {
		f.BadArgument(0, "MessagePack pack needs input.")
	}
	out := buffer{frame: f}
	for i := range f.Top() {
		f.pack(&out, f.At(i+1), 0)
	}
	return f.result(out.value())
}

// addSized writes a number in the fewest bytes, of at least so many, behind the first byte for that size.
func (b *buffer) addSized(first byte, size int, fits func(bits int) bool, n uint64) {
	for ; size < 8 && !fits(8*size); size *= 2 {
		first++
	}
	b.addBytes(first)
	b.addInteger(n, size, bigEndian)
}

func (b *buffer) addCount(short byte, shortBelow uint64, first byte, size int, n uint64) {
	if n < shortBelow {
		b.addBytes(short | byte(n))
	} else {
		b.addSized(first, size, func(bits int) bool { return n>>bits == 0 }, n)
	}
}

func (f frame) pack(out *buffer, value lua.Value, depth int) {
	f.Work(2)
	switch v := value.(type) {
	case lua.String:
		out.addCount(packedShortText, 32, packedText8, 1, uint64(len(v)))
		out.add(string(v))
	case lua.Number:
		packNumber(out, float64(v))
	case lua.Bool:
		if v {
			out.addBytes(packedTrue)
		} else {
			out.addBytes(packedFalse)
		}
	case *lua.Table:
		f.packTable(out, v, depth)
	default:
		out.addBytes(packedNil)
	}
}

func packNumber(out *buffer, n float64) {
	switch whole := lua.Truncate(n); {
	case lua.IsInteger(n) && whole >= 0:
		out.addCount(0, packedShortMap, packedUint8, 1, uint64(whole))
	case lua.IsInteger(n) && whole >= -32:
		out.addBytes(byte(whole))
	case lua.IsInteger(n):
		out.addSized(packedInt8, 1, func(bits int) bool { return whole >= -1<<(bits-1) }, uint64(whole))
	case float64(float32(n)) == n:
		out.addBytes(packedFloat32)
		out.addInteger(uint64(math.Float32bits(float32(n))), 4, bigEndian)
	default:
		out.addBytes(packedFloat64)
		out.addInteger(math.Float64bits(n), 8, bigEndian)
	}
}

func (f frame) packTable(out *buffer, table *lua.Table, depth int) {
	switch length, count, isArray := f.arrayShape(table); {
	case depth == maxPackedDepth:
		out.addBytes(packedNil)
	case isArray && length == count:
		out.addCount(packedShortArray, 16, packedArray16, 2, uint64(length))
		for i := range length {
			f.pack(out, table.Item(i+1), depth+1)
		}
	default:
		out.addCount(packedShortMap, 16, packedMap16, 2, uint64(f.countFields(table)))
		for key, value := range f.All(table) {
			f.pack(out, key, depth+1)
			f.pack(out, value, depth+1)
		}
	}
}

// unpackMessages takes all for a limit and an offset of zero. Otherwise its first result is the offset of the next message, or -1 at the end.
func (f frame) unpackMessages(most, offset int) int {
	all := f.text(1)
	if offset < 0 || most < 0 {
		f.Fail("Invalid request to unpack with offset of %d and limit of %d.", offset, most)
	}
	if offset > len(all) {
		f.Fail("Start offset %d greater than input length %d.", offset, len(all))
	}
	tellsOffset := most != 0 || offset != 0
	if !tellsOffset {
		most = math.MaxInt
	}
	u := unpacker{f, all[offset:]}
	f.SetTop(0)
	for u.rest != "" && f.Top() < most {
		if f.Top() == maxResults {
			f.Fail("stack overflow (too many return values at once)")
		}
		f.Push(u.unpack(0))
	}
	if tellsOffset && u.rest == "" {
		f.Prepend(lua.Number(-1))
	} else if tellsOffset {
		f.Prepend(lua.Number(len(all) - len(u.rest)))
	}
	return f.Top()
}

type unpacker struct {
	frame
	rest string
}

func (u *unpacker) take(bytes uint64) (taken string) {
	if bytes > uint64(len(u.rest)) {
		u.Fail("Missing bytes in input.")
	}
	taken, u.rest = u.rest[:bytes], u.rest[bytes:]
	return taken
}

func (u *unpacker) unsigned(bytes uint64) uint64 { return integerIn(u.take(bytes), bigEndian) }

func (u *unpacker) unpack(depth int) lua.Value {
	u.Work(3)
	switch first := u.unsigned(1); {
	case first < packedShortMap || first >= packedNegative:
		return lua.NumberOf(float64(int8(first)))
	case first < packedShortArray:
		return u.unpackTable(first-packedShortMap, true, depth)
	case first < packedShortText:
		return u.unpackTable(first-packedShortArray, false, depth)
	case first < packedNil:
		return lua.String(u.take(first - packedShortText))
	case first == packedNil:
		return nil
	case first == packedFalse || first == packedTrue:
		return lua.Bool(first == packedTrue)
	case first == packedFloat32:
		return lua.Number(math.Float32frombits(uint32(u.unsigned(4))))
	case first == packedFloat64:
		return lua.Number(math.Float64frombits(u.unsigned(8)))
	case first-packedUint8 < 4:
		return lua.Number(u.unsigned(1 << (first - packedUint8)))
	case first-packedInt8 < 4:
		size := 1 << (first - packedInt8)
		return lua.Number(signed(u.unsigned(uint64(size)), size))
	case first-packedText8 < 3:
		return lua.String(u.take(u.unsigned(1 << (first - packedText8))))
	case first >= packedMap16:
		return u.unpackTable(u.unsigned(2<<(first-packedMap16)), true, depth)
	case first >= packedArray16:
		return u.unpackTable(u.unsigned(2<<(first-packedArray16)), false, depth)
	}
	u.Fail("Bad data format in input.")
	return nil
}

func (u *unpacker) unpackTable(count uint64, hasKeys bool, depth int) lua.Value {
	if depth == maxUnpackedDepth {
		u.Fail("stack overflow (the input is nested too deeply)")
	}
	table := u.NewTable(0, 0)
	for i := range count {
		key := lua.NumberOf(float64(i + 1))
		if hasKeys {
			key = u.unpack(depth + 1)
		}
		u.RawSet(table, key, u.unpack(depth+1))
	}
	return table
}
