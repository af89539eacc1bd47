package script

import (
	"errors"
	"math"
	"math/big"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// This file converts numbers as Lua does on the C library of Linux.

// What a conversion costs. A number near the ends of the range takes strconv up to 30 µs.
const (
	conversionSteps        steps = 8
	extremeConversionSteps steps = 1500
)

// smallNumbers spare an allocation each.
var smallNumbers = func() (numbers [256]lua.LValue) {
	for n := range numbers {
		numbers[n] = lua.LNumber(n)
	}
	return numbers
}()

func numberOf(n float64) lua.LValue {
	if n > 0 && n < float64(len(smallNumbers)) && n == float64(int(n)) {
		return smallNumbers[int(n)]
	}
	return lua.LNumber(n)
}

// truncate converts as an x86 does, on any processor.
func truncate(n float64) int64 {
	if n >= -0x1p63 && n < 0x1p63 {
		return int64(n)
	}
	return math.MinInt64
}

// isInteger reports that an int64 holds a number exactly.
func isInteger(n float64) bool { return float64(truncate(n)) == n }

// toText takes a string or a number.
func (f frame) toText(value lua.LValue) (lua.LString, bool) {
	if n, is := value.(lua.LNumber); is {
		f.work(conversionSteps)
		return lua.LString(formatNumber(float64(n))), true
	}
	text, is := value.(lua.LString)
	return text, is
}

// toNumber takes a number, or a string that holds one.
func (f frame) toNumber(value lua.LValue) (float64, bool) {
	if text, is := value.(lua.LString); is {
		return f.parse(string(text))
	}
	n, is := value.(lua.LNumber)
	return float64(n), is
}

func (f frame) parse(text string) (float64, bool) {
	const exactDigits = 19
	f.work(conversionSteps + steps(len(text)))
	n, ok := parseNumber(text)
	if size := math.Abs(n); ok && (size > 1e300 || size < 1e-300 && len(text) > len("0.00") || len(text) > 2*exactDigits) {
		f.work(extremeConversionSteps)
	}
	return n, ok
}

const spaces = " \t\n\v\f\r"

// parseNumber is strtod for a whole string, which may have spaces around it.
func parseNumber(text string) (float64, bool) {
	text, _, _ = strings.Cut(text, "\x00")
	text = strings.Trim(text, spaces)
	unsigned := strings.TrimLeft(text, "+-")
	switch {
	case len(text)-len(unsigned) > 1 || strings.Contains(text, "_"):
		return 0, false
	case strings.EqualFold(unsigned, "nan"):
		return math.Copysign(math.NaN(), float64(1-2*strings.Count(text, "-"))), true
	case len(unsigned) > 2 && strings.EqualFold(unsigned[:2], "0x") && !strings.ContainsAny(text, "pP"):
		text += "p0"
	}
	n, err := strconv.ParseFloat(text, 64)
	return n, err == nil || errors.Is(err, strconv.ErrRange)
}

// luaDigits is the precision of tostring.
const luaDigits = 14

func formatNumber(n float64) string { return formatFloat(n, 'g', luaDigits) }

// formatFloat is printf for the verbs e, f and g.
func formatFloat(n float64, verb byte, precision int) string {
	switch {
	case math.IsNaN(n) && math.Signbit(n):
		return "-nan"
	case math.IsNaN(n):
		return "nan"
	case math.IsInf(n, 1):
		return "inf"
	case math.IsInf(n, -1):
		return "-inf"
	case verb == 'g' && precision >= luaDigits && n != 0 && math.Abs(n) < 1e14 && isInteger(n):
		return strconv.FormatInt(int64(n), 10)
	case verb == 'g':
		precision = max(precision, 1)
	}
	return strconv.FormatFloat(n, verb, precision, 64)
}

// power rounds correctly for whole exponents, as C's pow does and Go's does not: 10^23 must be 1e23.
func (f frame) power(base, exponent float64) float64 {
	const mostExponent, bits, exactSteps = 1100, 128, 128
	rough := math.Pow(base, exponent)
	exact := exponent >= 0 && isInteger(base) && math.Abs(rough) < 0x1p53
	if exact || !isInteger(exponent) || math.Abs(exponent) > mostExponent || rough == 0 || math.IsInf(rough, 0) || math.IsNaN(rough) {
		return rough
	}
	f.work(exactSteps)
	product, square := big.NewFloat(1).SetPrec(bits), big.NewFloat(base).SetPrec(bits)
	for n := int(math.Abs(exponent)); n > 0; n >>= 1 {
		if n&1 != 0 {
			product.Mul(product, square)
		}
		square.Mul(square, square)
	}
	if exponent < 0 {
		product.Quo(big.NewFloat(1), product)
	}
	result, _ := product.Float64()
	return result
}

// toUnsigned is truncate for an unsigned long.
func toUnsigned(n float64) uint64 {
	if n >= 0x1p63 {
		return uint64(truncate(n-0x1p63)) ^ 1<<63
	}
	return uint64(truncate(n))
}
