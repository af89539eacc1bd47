package command

import (
	"bytes"
	"math/big"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has BITOP and BITFIELD.

// combineBits is BITOP. Its first key is the destination.
func combineBits(r *Runner) *wire.Refusal {
	combine := map[string]func(a, b byte) byte{
		"and": func(a, b byte) byte { return a & b },
		"or":  func(a, b byte) byte { return a | b },
		"xor": func(a, b byte) byte { return a ^ b },
		"not": func(_, b byte) byte { return ^b },
	}[string(AppendLower(nil, r.args[0][:min(len(r.args[0]), MaxNameBytes)]))]
	negates := Is(r.args[0], "not")
	if combine == nil {
		return ErrSyntax
	} else if negates && len(r.keys) != 2 {
		return invalid("BITOP NOT must be called with a single source key.")
	}
	var result []byte
	for i, key := range r.keys[1:] {
		row := r.source.Row(key)
		if row.Type != shard.TypeString {
			return wire.ErrWrongType
		}
		if !r.spend(1 + max(len(result), len(row.Value))/BytesPerVisit) {
			return nil
		}
		if i == 0 && !negates {
			result = bytes.Clone(row.Value)
			continue
		}
		result = append(result, make([]byte, max(len(row.Value)-len(result), 0))...)
		for at := range result {
			var source byte // Zeros follow the value.
			if at < len(row.Value) {
				source = row.Value[at]
			}
			result[at] = combine(result[at], source)
		}
	}
	op := shard.Op{Kind: shard.OpPut, Key: r.keys[0], Value: result}
	if len(result) == 0 {
		op.Kind = shard.OpDelete
	}
	r.store.run(&op)
	r.out.count(len(result))
	return nil
}

// overflow says what becomes of a number that does not fit its bits.
type overflow uint8

const (
	wraps overflow = iota
	saturates
	fails
)

// bitAccess is one GET, SET or INCRBY of BITFIELD.
type bitAccess struct {
	place        bitPlace
	width        int
	signed       bool
	writes, adds bool
	operand      int64
	overflow     overflow
}

func parseBitAccesses(words [][]byte) (accesses []bitAccess, _ *wire.Refusal) {
	mode := wraps
	for len(words) > 0 {
		a := bitAccess{overflow: mode, adds: Is(words[0], "incrby")}
		a.writes = a.adds || Is(words[0], "set")
		var bad *wire.Refusal
		switch {
		case Is(words[0], "overflow") && len(words) >= 2:
			mode, bad = parseOverflow(words[1])
			words = words[2:]
		case Is(words[0], "get") && len(words) >= 3:
			bad = a.parse(words[1:3])
			accesses, words = append(accesses, a), words[3:]
		case a.writes && len(words) >= 4:
			bad = a.parse(words[1:4])
			accesses, words = append(accesses, a), words[4:]
		default:
			bad = ErrSyntax
		}
		if bad != nil {
			return nil, bad
		}
	}
	return accesses, nil
}

func parseOverflow(word []byte) (overflow, *wire.Refusal) {
	for mode, name := range [...]string{wraps: "wrap", saturates: "sat", fails: "fail"} {
		if Is(word, name) {
			return overflow(mode), nil
		}
	}
	return 0, invalid("Invalid OVERFLOW type specified")
}

// parse takes a type, an offset, and the operand of one that writes.
func (a *bitAccess) parse(words [][]byte) *wire.Refusal {
	digits, signed := bytes.CutPrefix(words[0], []byte("i"))
	unsigned := !signed && bytes.HasPrefix(digits, []byte("u"))
	if unsigned {
		digits = digits[1:]
	}
	width, ok := parseCount(digits, 1)
	if fits := signed && width <= 64 || unsigned && width < 64; !ok || !fits {
		return invalid("Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.")
	}
	offset, inWidths := bytes.CutPrefix(words[1], []byte("#"))
	place, bad := parseBitPlace(offset)
	if inWidths {
		place *= bitPlace(width)
	}
	if bad != nil || place >= redisBits {
		return errBitOffset
	}
	a.place, a.width, a.signed = place, width, signed
	if a.writes {
		if a.operand, ok = ParseInteger(words[2]); !ok {
			return ErrNotInteger
		}
	}
	return nil
}

func (a *bitAccess) read(value []byte) int64 {
	var bits uint64
	for p := a.place; p < a.place+bitPlace(a.width); p++ {
		bits <<= 1
		if p.isSet(value) {
			bits |= 1
		}
	}
	return a.wrap(bits)
}

// wrap returns the number that the lowest bits stand for.
func (a *bitAccess) wrap(bits uint64) int64 {
	unused := 64 - a.width
	if a.signed {
		return int64(bits<<unused) >> unused
	}
	return int64(bits << unused >> unused)
}

func (a *bitAccess) write(value []byte, n int64) {
	for p := a.place + bitPlace(a.width) - 1; p >= a.place; p-- {
		if p.isSet(value) != (n&1 == 1) {
			value[p/8] ^= p.mask()
		}
		n >>= 1
	}
}

// next returns the number that takes the place of an old one, or false if the access fails.
func (a *bitAccess) next(old int64) (_ int64, ok bool) {
	if !a.adds {
		old = 0
	}
	least, most := int64(0), a.wrap(1<<64-1)
	if a.signed {
		least = -1 << (a.width - 1)
		most = ^least
	}
	exact := new(big.Int).Add(big.NewInt(old), big.NewInt(a.operand))
	if !a.adds && !a.signed { // Redis takes a negative number for a very large one.
		exact.SetUint64(uint64(a.operand))
	}
	switch fits := exact.IsInt64() && least <= exact.Int64() && exact.Int64() <= most; {
	case fits || a.overflow == wraps:
		return a.wrap(uint64(old + a.operand)), true
	case exact.Sign() < 0:
		return least, a.overflow == saturates
	default:
		return most, a.overflow == saturates
	}
}

// accessBits is BITFIELD and BITFIELD_RO.
func accessBits(r *Runner) *wire.Refusal {
	accesses, bad := parseBitAccesses(r.args)
	if bad != nil {
		return bad
	}
	length := 0 // That its writes need.
	for _, a := range accesses {
		if a.writes {
			length = max(length, (int(a.place)+a.width+7)/8)
		}
	}
	if length > 0 && r.command.Has(Reads) {
		return invalid("BITFIELD_RO only supports the GET subcommand")
	}
	row, bad := r.openString()
	if bad != nil {
		return bad
	} else if length > shard.MaxValueBytes {
		return errValueSize(length)
	}
	value := row.Value
	if length > 0 {
		value = grown(value, length)
	}
	r.out.Array(len(accesses))
	for _, a := range accesses {
		a.carryOut(&r.out, value)
	}
	if r.spend(len(accesses)) && !bytes.Equal(value, row.Value) {
		r.changeString(row, value)
	}
	return nil
}

func (a *bitAccess) carryOut(o *reply, value []byte) {
	shown := a.read(value)
	if a.writes {
		n, ok := a.next(shown)
		if !ok {
			o.Null('$')
			return
		}
		a.write(value, n)
		if a.adds {
			shown = n
		}
	}
	o.Integer(shown)
}
