package script

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/cascade-kv/cascade/internal/server/script/lua"
)

// bitLibrary is LuaBitOp. It works on 32 bits, and its results have a sign.
var bitLibrary = natives{
	"tobit":   func(f frame) int { return f.resultBits(f.bits(1)) },
	"bnot":    func(f frame) int { return f.resultBits(^f.bits(1)) },
	"bswap":   func(f frame) int { return f.resultBits(bits.ReverseBytes32(f.bits(1))) },
	"band":    foldBits(func(a, b uint32) uint32 { return a & b }),
	"bor":     foldBits(func(a, b uint32) uint32 { return a | b }),
	"bxor":    foldBits(func(a, b uint32) uint32 { return a ^ b }),
	"lshift":  shiftBits(func(a uint32, by int) uint32 { return a << by }),
	"rshift":  shiftBits(func(a uint32, by int) uint32 { return a >> by }),
	"arshift": shiftBits(func(a uint32, by int) uint32 { return uint32(int32(a) >> by) }),
	"rol":     shiftBits(bits.RotateLeft32),
	"ror":     shiftBits(func(a uint32, by int) uint32 { return bits.RotateLeft32(a, -by) }),
	"tohex":   toHex,
}

// bits rounds an argument as LuaBitOp does, by an addition that leaves the integer in the mantissa's low bits.
func (f frame) bits(n int) uint32 { return uint32(math.Float64bits(f.number(n) + (0x1p52 + 0x1p51))) }

func (f frame) resultBits(b uint32) int { return f.resultCount(int(int32(b))) }

func foldBits(join func(a, b uint32) uint32) native {
	return func(f frame) int {
		all := f.bits(1)
		for i := 2; i <= f.Top(); i++ {
			all = join(all, f.bits(i))
		}
		return f.resultBits(all)
	}
}

func shiftBits(shift func(a uint32, by int) uint32) native {
	return func(f frame) int { return f.resultBits(shift(f.bits(1), int(f.bits(2)%32))) }
}

func toHex(f frame) int {
	const allDigits = 8
	digits, format := allDigits, "%08x"
	if f.Top() > 1 {
		digits = int(int32(f.bits(2)))
	}
	if digits < 0 {
		digits, format = -digits, "%08X"
	}
	f.Work(lua.ConversionSteps)
	return f.resultText(fmt.Sprintf(format, f.bits(1))[allDigits-min(digits, allDigits):])
}
