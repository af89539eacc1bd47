package script

import (
	"math"

	"github.com/cascade-kv/cascade/internal/server/script/lua"
)

var mathConstants = constants{"pi": lua.Number(math.Pi), "huge": lua.Number(math.Inf(1))}

var mathLibrary = natives{
	"abs": ofOne(math.Abs), "ceil": ofOne(math.Ceil), "floor": ofOne(math.Floor), "sqrt": ofOne(math.Sqrt),
	"exp": ofOne(math.Exp), "log": ofOne(math.Log), "log10": ofOne(log10),
	"sin": ofOne(math.Sin), "cos": ofOne(math.Cos), "tan": ofOne(math.Tan),
	"asin": ofOne(math.Asin), "acos": ofOne(math.Acos), "atan": ofOne(math.Atan), "atan2": ofTwo(math.Atan2),
	"sinh": ofOne(math.Sinh), "cosh": ofOne(math.Cosh), "tanh": ofOne(math.Tanh),
	"deg": ofOne(func(n float64) float64 { return n / (math.Pi / 180) }),
	"rad": ofOne(func(n float64) float64 { return n * (math.Pi / 180) }),
	"pow": func(f frame) int { return f.resultNumber(f.Power(f.number(1), f.number(2))) },
	"mod": remainder, "fmod": remainder,
	"min":   extreme(func(n, best float64) bool { return n < best }),
	"max":   extreme(func(n, best float64) bool { return n > best }),
	"ldexp": func(f frame) int { return f.resultNumber(math.Ldexp(f.number(1), f.integer(2))) },
	"frexp": func(f frame) int {
		fraction, exponent := math.Frexp(f.number(1))
		return f.results(lua.Number(fraction), lua.Number(exponent))
	},
	"modf": func(f frame) int {
		whole, fraction := math.Modf(f.number(1))
		if math.IsInf(whole, 0) {
			fraction = 0
		}
		return f.results(lua.Number(whole), lua.Number(fraction))
	},
	"random": drawNumber,
	"randomseed": func(f frame) int {
		f.random.seed(uint32(f.integer(1)))
		return 0
	},
}

func ofOne(do func(float64) float64) native {
	return func(f frame) int { return f.resultNumber(do(f.number(1))) }
}

func ofTwo(do func(a, b float64) float64) native {
	return func(f frame) int { return f.resultNumber(do(f.number(1), f.number(2))) }
}

// log10 is exact for the powers of ten, as C's is. Scripts count digits with it.
func log10(n float64) float64 {
	rough := math.Log10(n)
	if whole := math.Round(rough); math.Abs(whole) < 300 && math.Pow10(int(whole)) == n {
		return whole
	}
	return rough
}

// remainder takes a round for each bit by which its arguments' exponents differ.
func remainder(f frame) int {
	a, b := f.number(1), f.number(2)
	_, high := math.Frexp(a)
	_, low := math.Frexp(b)
	f.Work(lua.Steps(max(high-low, 0)))
	return f.resultNumber(math.Mod(a, b))
}

func extreme(better func(n, best float64) bool) native {
	return func(f frame) int {
		best := f.number(1)
		for i := 2; i <= f.Top(); i++ {
			if n := f.number(i); better(n, best) {
				best = n
			}
		}
		return f.resultNumber(best)
	}
}

// rand48 is the generator of Redis, so that a seed gives the same numbers as there.
type rand48 struct {
	state  uint64
	seeded bool
}

func (r *rand48) seed(n uint32) { r.state, r.seeded = uint64(n)<<16|0x330e, true }

func (r *rand48) fraction() float64 {
	r.state = (r.state*0x5deece66d + 0xb) & (1<<48 - 1)
	return float64(r.state>>17%math.MaxInt32) / math.MaxInt32
}

func drawNumber(f frame) int {
	if !f.random.seeded {
		f.random = rand48{f.request.Random(), true}
	}
	fraction, low, high := f.random.fraction(), 1, 0
	switch f.Top() {
	case 0:
		return f.resultNumber(fraction)
	case 1:
		high = f.integer(1)
	case 2:
		low, high = f.integer(1), f.integer(2)
	default:
		f.Fail("wrong number of arguments")
	}
	if low > high {
		f.BadArgument(f.Top(), "interval is empty")
	}
	return f.resultNumber(math.Floor(fraction*float64(high-low+1)) + float64(low))
}
