package lua

import (
	"errors"
	"math"
	"strconv"
	"strings"
)

// This file converts numbers as Lua does on the C library of Linux.

// What a conversion costs. A number near the ends of the range takes strconv up to 30 µs.
const (
	ConversionSteps        Steps = 8
	extremeConversionSteps Steps = 1500
)

// smallNumbers spare an allocation each.
var smallNumbers = func() (numbers [1024]Value) {
	for n := range numbers {
		numbers[n] = Number(n)
	}
	return numbers
}()

// NumberOf is Number, but allocates nothing for a small integer.
func NumberOf(n float64) Value {
	if n >= 1 && n < float64(len(smallNumbers)) && n == float64(int(n)) {
		return smallNumbers[int(n)]
	}
	return Number(n)
}

// Truncate converts as an x86 does, on any processor.
func Truncate(n float64) int64 {
	if n >= -0x1p63 && n < 0x1p63 {
		return int64(n)
	}
	return math.MinInt64
}

// IsInteger reports that an int64 holds a number exactly.
func IsInteger(n float64) bool { return float64(Truncate(n)) == n }

// ToText takes a string or a number.
func (m *Machine) ToText(value Value) (String, bool) {
	if n, is := value.(Number); is {
		m.Work(ConversionSteps)
		return String(FormatNumber(float64(n))), true
	}
	text, is := value.(String)
	return text, is
}

// ToNumber takes a number, or a string that holds one.
func (m *Machine) ToNumber(value Value) (float64, bool) {
	if text, is := value.(String); is {
		return m.Parse(string(text))
	}
	n, is := value.(Number)
	return float64(n), is
}

// Parse is ParseNumber, and charges for that.
func (m *Machine) Parse(text string) (float64, bool) {
	m.Work(ConversionSteps + Steps(len(text)))
	n, ok := ParseNumber(text)
	m.Work(parsingSteps(text, n))
	return n, ok
}

// parsingSteps returns what strconv may have taken for a number, beyond reading its text.
func parsingSteps(text string, n float64) Steps {
	const exactDigits = 19
	size := math.Abs(n)
	isTiny := size < 1e-300 && size != 0 || size == 0 && strings.ContainsAny(text, "eE") && isDigit(text[len(text)-1])
	if size > 1e300 || isTiny || len(text) > 2*exactDigits && size != 0 {
		return extremeConversionSteps
	}
	return 0
}

// Spaces are those of C.
const Spaces = " \t\n\v\f\r"

// ParseNumber is strtod for a whole string, which may have spaces around it.
func ParseNumber(text string) (float64, bool) {
	text, _, _ = strings.Cut(text, "\x00")
	text = strings.Trim(text, Spaces)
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

// Digits is the precision of tostring.
const Digits = 14

// FormatNumber is tostring for a number.
func FormatNumber(n float64) string { return FormatFloat(n, 'g', Digits) }

// FormatFloat is printf for the verbs e, f and g.
func FormatFloat(n float64, verb byte, precision int) string {
	switch {
	case math.IsNaN(n) && math.Signbit(n):
		return "-nan"
	case math.IsNaN(n):
		return "nan"
	case math.IsInf(n, 1):
		return "inf"
	case math.IsInf(n, -1):
		return "-inf"
	case verb == 'g' && precision >= Digits && n != 0 && math.Abs(n) < 1e14 && IsInteger(n):
		return strconv.FormatInt(int64(n), 10)
	case verb == 'g':
		precision = max(precision, 1)
	}
	return strconv.FormatFloat(n, verb, precision, 64)
}

// ToUnsigned is Truncate for an unsigned long.
func ToUnsigned(n float64) uint64 {
	if n >= 0x1p63 {
		return uint64(Truncate(n-0x1p63)) ^ 1<<63
	}
	return uint64(Truncate(n))
}
