package script

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cascade-kv/cascade/internal/server/script/lua"
)

var stringLibrary = natives{
	"len":     func(f frame) int { return f.resultCount(len(f.text(1))) },
	"sub":     func(f frame) int { return f.resultText(span(f.text(1), f.integer(2), f.integerOr(3, -1))) },
	"byte":    toBytes,
	"char":    fromBytes,
	"rep":     repeatText,
	"lower":   changeText(func(b []byte) { shiftLetters(b, 'A', 'a') }),
	"upper":   changeText(func(b []byte) { shiftLetters(b, 'a', 'A') }),
	"reverse": changeText(slices.Reverse[[]byte]),
	"format":  format,
	"find":    findText,
	"match":   matchText,
	"gmatch":  matchEach,
	"gfind":   matchEach,
	"gsub":    replaceEach,
}

// fromStart turns a place that may count from the end into one that counts from 1. It may be zero.
func fromStart(place, length int) int {
	if place < 0 {
		return max(place+length+1, 0)
	}
	return place
}

func span(text string, first, last int) string {
	first, last = max(fromStart(first, len(text)), 1), min(fromStart(last, len(text)), len(text))
	if first > last {
		return ""
	}
	return text[first-1 : last]
}

func toBytes(f frame) int {
	text, first := f.text(1), f.integerOr(2, 1)
	part := span(text, first, f.integerOr(3, first))
	f.expectResults(len(part), "stack overflow (string slice too long)")
	for i := range len(part) {
		f.resultCount(int(part[i]))
	}
	return len(part)
}

func fromBytes(f frame) int {
	f.Allocate(f.Top() + lua.StringBytes)
	text := make([]byte, f.Top())
	for i := range text {
		code := f.integer(i + 1)
		if text[i] = byte(code); int(text[i]) != code {
			f.BadArgument(i+1, "invalid value")
		}
	}
	return f.result(stringOf(text))
}

func repeatText(f frame) int {
	const tooMany = 1 << 31 // No budget has so many bytes, and the product cannot overflow.
	text, times := f.text(1), min(max(f.integer(2), 0), tooMany)
	f.Allocate(len(text)*times + lua.StringBytes)
	return f.resultText(strings.Repeat(text, times))
}

func changeText(change func([]byte)) native {
	return func(f frame) int {
		text := f.text(1)
		f.Allocate(len(text) + lua.StringBytes)
		changed := []byte(text)
		change(changed)
		return f.result(stringOf(changed))
	}
}

func shiftLetters(text []byte, from, to byte) {
	for i, c := range text {
		if c-from <= 'z'-'a' {
			text[i] = c - from + to
		}
	}
}

// conversion is what follows a % in a format.
type conversion struct {
	flags     string
	width     int
	precision int // Negative if there is none.
	verb      byte
}

func (c conversion) has(flag byte) bool { return strings.IndexByte(c.flags, flag) >= 0 }

func (f frame) cutConversion(text string) (c conversion, rest string) {
	const mostFlags, mostDigits = 5, 2
	cutNumber := func() int {
		after := strings.TrimLeft(rest, "0123456789")
		f.Scan(len(rest) - len(after))
		if len(rest)-len(after) > mostDigits {
			f.Fail("invalid format (width or precision too long)")
		}
		n, _ := strconv.Atoi("0" + rest[:len(rest)-len(after)])
		rest = after
		return n
	}
	rest = strings.TrimLeft(text, "-+ #0")
	f.Scan(len(text) - len(rest))
	if c.flags = text[:len(text)-len(rest)]; len(c.flags) > mostFlags {
		f.Fail("invalid format (repeated flags)")
	}
	c.width, c.precision = cutNumber(), -1
	if strings.HasPrefix(rest, ".") {
		rest = rest[1:]
		c.precision = cutNumber()
	}
	if rest == "" {
		f.Fail("invalid option '%%' to 'format'")
	}
	c.verb = rest[0]
	return c, rest[1:]
}

// format is string.format. Go's fmt differs from C's in too many corners to serve.
func format(f frame) int {
	out, rest, given := buffer{frame: f}, f.text(1), f.Top()
	for n := 2; ; {
		plain, after, found := strings.Cut(rest, "%")
		out.add(plain)
		if !found {
			return f.result(out.value())
		}
		f.Work(lua.ConversionSteps)
		if rest, found = strings.CutPrefix(after, "%"); found {
			out.add("%")
			continue
		}
		if n > given {
			f.BadArgument(n, "no value")
		}
		var c conversion
		c, rest = f.cutConversion(after)
		f.convert(&out, c, n)
		n++
	}
}

func (f frame) convert(out *buffer, c conversion, n int) {
	var prefix, body string
	zeros := false
	switch c.verb {
	case 'c':
		body = string([]byte{byte(f.integer(n))})
		if body == "\x00" { // C ends the text there, so only padding on the left remains.
			body, c.width = "", c.width-1
			if c.has('-') {
				return
			}
		}
	case 's':
		const passedWhole = 100 // Lua hands a shorter string to C, which ends it at a zero byte.
		body = f.text(n)
		if c.precision >= 0 || len(body) < passedWhole {
			body, _, _ = strings.Cut(body[:min(len(body), passedWhole)], "\x00")
		}
		if c.precision >= 0 {
			body = body[:min(len(body), c.precision)]
		}
	case 'q':
		quote(out, f.text(n))
		return
	case 'd', 'i', 'u', 'o', 'x', 'X':
		prefix, body = c.integer(f.number(n))
		zeros = c.precision < 0
	case 'e', 'E', 'f', 'g', 'G':
		prefix, body = c.float(f.number(n))
		zeros = body[0] <= '9'
		f.Work(lua.ConversionSteps * lua.Steps(len(body)))
	default:
		f.Fail("invalid option '%%%c' to 'format'", c.verb)
	}
	padding := max(c.width-len(prefix)-len(body), 0)
	switch {
	case c.has('-'):
		out.add(prefix)
		out.add(body)
		out.add(strings.Repeat(" ", padding))
	case zeros && c.has('0'):
		out.add(prefix + strings.Repeat("0", padding) + body)
	default:
		out.add(strings.Repeat(" ", padding) + prefix)
		out.add(body)
	}
}

// cutSign returns what stands before the digits of a signed number.
func (c conversion) cutSign(text string) (sign, digits string) {
	digits, negative := strings.CutPrefix(text, "-")
	switch {
	case negative:
		sign = "-"
	case c.has('+'):
		sign = "+"
	case c.has(' '):
		sign = " "
	}
	return sign, digits
}

func (c conversion) integer(n float64) (prefix, digits string) {
	unsigned := lua.ToUnsigned(n)
	switch c.verb {
	case 'd', 'i':
		prefix, digits = c.cutSign(strconv.FormatInt(lua.Truncate(n), 10))
	case 'u':
		digits = strconv.FormatUint(unsigned, 10)
	case 'o':
		digits = strconv.FormatUint(unsigned, 8)
		if c.has('#') && unsigned != 0 {
			digits = "0" + digits
		}
	default:
		digits = c.inCase(strconv.FormatUint(unsigned, 16))
		if c.has('#') && unsigned != 0 {
			prefix = c.inCase("0x")
		}
	}
	keepsZero := c.verb == 'o' && c.has('#')
	if c.precision == 0 && digits == "0" && !keepsZero {
		digits = ""
	}
	return prefix, strings.Repeat("0", max(c.precision-len(digits), 0)) + digits
}

func (c conversion) float(n float64) (sign, digits string) {
	const usualPrecision, lowerCase = 6, 'a' - 'A'
	precision := c.precision
	if precision < 0 {
		precision = usualPrecision
	}
	text := lua.FormatFloat(n, c.verb|lowerCase, precision)
	if c.has('#') && !math.IsNaN(n) && !math.IsInf(n, 0) {
		text = withPoint(n, c.verb|lowerCase, precision)
	}
	return c.cutSign(c.inCase(text))
}

// withPoint is for the flag #, which keeps the decimal point, and for the verb g the zeros behind it.
func withPoint(n float64, verb byte, precision int) string {
	if verb == 'g' {
		verb, precision = 'e', max(precision, 1)-1
		_, power, _ := strings.Cut(lua.FormatFloat(n, verb, precision), "e")
		if exponent, _ := strconv.Atoi(power); exponent >= -4 && exponent <= precision {
			verb, precision = 'f', precision-exponent
		}
	}
	digits, power, hasPower := strings.Cut(lua.FormatFloat(n, verb, precision), "e")
	if precision == 0 {
		digits += "."
	}
	if hasPower {
		digits += "e" + power
	}
	return digits
}

func (c conversion) inCase(text string) string {
	if c.verb < 'a' {
		return strings.ToUpper(text)
	}
	return text
}

var luaEscapes = [256]string{'"': `\"`, '\\': `\\`, '\n': "\\\n", '\r': `\r`, 0: `\000`}

func quote(out *buffer, text string) { out.addQuoted(text, &luaEscapes) }

// addQuoted adds a string between double quotes, and replaces each byte that has an escape.
func (b *buffer) addQuoted(text string, escapes *[256]string) {
	b.bytes = append(b.room(len(text)+2), '"')
	plain := 0
	for i := range len(text) {
		if escape := escapes[text[i]]; escape != "" {
			b.add(text[plain:i])
			b.add(escape)
			plain = i + 1
		}
	}
	b.add(text[plain:])
	b.addBytes('"')
}
