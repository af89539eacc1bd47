package script

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/cascade-kv/cascade/internal/server/script/lua"
)

// This file is cjson. Go's own JSON would replace bytes that are not UTF-8, which cjson passes on.

var jsonLibrary = natives{
	"encode": encodeJSON,
	"decode": decodeJSON,
	"encode_number_precision": func(f frame) int {
		digits := f.integerOr(1, f.json.digits)
		if digits < 1 || digits > lua.Digits {
			f.BadArgument(1, "expected integer between 1 and 14")
		}
		f.json.digits = digits
		return f.resultCount(digits)
	},
	"encode_sparse_array": func(f frame) int {
		if f.has(1) {
			f.json.sparseAsObject = lua.IsTrue(f.At(1)) && f.At(1) != lua.String("off")
		}
		f.json.sparseRatio, f.json.safeLength = f.integerOr(2, f.json.sparseRatio), f.integerOr(3, f.json.safeLength)
		return f.results(lua.Bool(f.json.sparseAsObject), lua.Number(f.json.sparseRatio), lua.Number(f.json.safeLength))
	},
}

// jsonSettings last for one script.
type jsonSettings struct {
	digits int
	// An array is sparse if it is longer than safeLength, and than sparseRatio times its items.
	sparseRatio, safeLength int
	sparseAsObject          bool
}

var defaultJSONSettings = jsonSettings{digits: lua.Digits, sparseRatio: 2, safeLength: 10}

const maxJSONDepth = 1000

var jsonEscapes = func() (escapes [256]string) {
	for c := range ' ' {
		escapes[c] = fmt.Sprintf(`\u%04x`, c)
	}
	for i, c := range []byte(jsonEscaped) {
		escapes[c] = `\` + jsonEscapeLetters[i:i+1]
	}
	escapes[0x7f] = `\u007f`
	return escapes
}()

const jsonEscaped, jsonEscapeLetters = "\"\\/\b\f\n\r\t", `"\/bfnrt`

type jsonEncoder struct {
	frame
	out buffer
}

func encodeJSON(f frame) int {
	if f.Top() != 1 {
		f.BadArgument(1, "expected 1 argument")
	}
	e := jsonEncoder{f, buffer{frame: f}}
	e.encode(f.At(1), 1)
	return f.result(e.out.value())
}

func (e *jsonEncoder) encode(value lua.Value, depth int) {
	e.Work(2)
	switch v := value.(type) {
	case lua.String:
		e.out.addQuoted(string(v), &jsonEscapes)
	case lua.Number:
		e.out.add(e.digits(float64(v)))
	case lua.Bool:
		e.out.add(lua.Describe(v))
	case nil, lua.Null:
		e.out.add("null")
	case *lua.Table:
		if depth > maxJSONDepth {
			e.Fail("Cannot serialise, excessive nesting (%d)", depth)
		}
		if length := e.arrayLength(v); length > 0 {
			e.encodeArray(v, length, depth+1)
		} else {
			e.encodeObject(v, depth+1)
		}
	default:
		e.Fail("Cannot serialise %s: type not supported", lua.TypeOf(value))
	}
}

func (e *jsonEncoder) digits(n float64) string {
	if math.IsNaN(n) || math.IsInf(n, 0) {
		e.Fail("Cannot serialise number: must not be NaN or Inf")
	}
	e.Work(lua.ConversionSteps)
	return lua.FormatFloat(n, 'g', e.json.digits)
}

// arrayShape returns a table's largest key and the number of its keys, or false unless all are positive integers.
func (f frame) arrayShape(table *lua.Table) (largest, count int, isArray bool) {
	for key := range f.All(table) {
		place := lua.PlaceOf(key)
		if place == 0 {
			return 0, 0, false
		}
		largest, count = max(largest, place), count+1
	}
	return largest, count, true
}

// arrayLength returns zero for a table that is to be an object.
func (e *jsonEncoder) arrayLength(table *lua.Table) int {
	length, count, _ := e.arrayShape(table)
	sparse := e.json.sparseRatio > 0 && length > count*e.json.sparseRatio && length > e.json.safeLength
	if !sparse {
		return length
	}
	if !e.json.sparseAsObject {
		e.Fail("Cannot serialise table: excessively sparse array")
	}
	return 0
}

func (e *jsonEncoder) encodeArray(table *lua.Table, length, depth int) {
	e.out.add("[")
	for i := 1; i <= length; i++ {
		if i > 1 {
			e.out.add(",")
		}
		e.encode(table.Item(i), depth)
	}
	e.out.add("]")
}

func (e *jsonEncoder) encodeObject(table *lua.Table, depth int) {
	e.out.add("{")
	separator := ""
	for key, value := range e.All(table) {
		e.out.add(separator)
		switch k := key.(type) {
		case lua.String:
			e.out.addQuoted(string(k), &jsonEscapes)
		case lua.Number:
			e.out.addQuoted(e.digits(float64(k)), &jsonEscapes)
		default:
			e.Fail("Cannot serialise %s: table key must be a number or string", lua.TypeOf(key))
		}
		e.out.add(":")
		e.encode(value, depth)
		separator = ","
	}
	e.out.add("}")
}

// jsonToken is a kind of token, by the name that cjson's errors give it.
type jsonToken string

const (
	objectBegin jsonToken = "T_OBJ_BEGIN"
	objectEnd   jsonToken = "T_OBJ_END"
	arrayBegin  jsonToken = "T_ARR_BEGIN"
	arrayEnd    jsonToken = "T_ARR_END"
	comma       jsonToken = "T_COMMA"
	colon       jsonToken = "T_COLON"
	textEnd     jsonToken = "T_END"
	jsonString  jsonToken = "T_STRING"
	jsonNumber  jsonToken = "T_NUMBER"
	jsonBoolean jsonToken = "T_BOOLEAN"
	jsonNull    jsonToken = "T_NULL"
)

var punctuation = [256]jsonToken{'{': objectBegin, '}': objectEnd, '[': arrayBegin, ']': arrayEnd, ',': comma, ':': colon, 0: textEnd}

type jsonDecoder struct {
	frame
	source, rest string

	// The present token. One that is malformed has the problem as its kind.
	kind   jsonToken
	start  int
	scalar lua.Value // Or nil.
}

func decodeJSON(f frame) int {
	if f.Top() != 1 {
		f.BadArgument(1, "expected 1 argument")
	}
	d := jsonDecoder{frame: f, source: f.text(1)}
	d.rest = d.source
	f.Work(lua.Steps(len(d.source) / 4))
	d.advance()
	value := d.decode(1)
	d.advance()
	d.expect(textEnd, "the end")
	return f.result(value)
}

func (d *jsonDecoder) expect(kind jsonToken, wanted string) {
	if d.kind != kind {
		d.Fail("Expected %s but found %s at character %d", wanted, d.kind, d.start+1)
	}
}

// decode takes the value that starts with the present token, and stops at its last.
func (d *jsonDecoder) decode(depth int) lua.Value {
	if d.scalar != nil {
		return d.scalar
	}
	if d.kind != objectBegin {
		d.expect(arrayBegin, "value")
	}
	if depth > maxJSONDepth {
		d.Fail("Found too many nested data structures (%d) at character %d", depth, d.start+1)
	}
	table, end, wanted := d.NewTable(0, 0), arrayEnd, "comma or array end"
	if d.kind == objectBegin {
		end, wanted = objectEnd, "comma or object end"
	}
	d.advance()
	for count := 1; d.kind != end || count > 1; count++ {
		key := lua.NumberOf(float64(count))
		if end == objectEnd {
			key = d.decodeKey()
		}
		d.RawSet(table, key, d.decode(depth+1))
		d.advance()
		if d.kind == end {
			break
		}
		d.expect(comma, wanted)
		d.advance()
	}
	return table
}

func (d *jsonDecoder) decodeKey() lua.Value {
	d.expect(jsonString, "object key string")
	key := d.scalar
	d.advance()
	d.expect(colon, "colon")
	d.advance()
	return key
}

func (d *jsonDecoder) advance() {
	d.Work(2)
	d.rest = strings.TrimLeft(d.rest, " \t\r\n")
	d.start, d.scalar = len(d.source)-len(d.rest), nil
	switch {
	case d.rest == "":
		d.kind = textEnd
	case punctuation[d.rest[0]] != "":
		d.kind, d.rest = punctuation[d.rest[0]], d.rest[1:]
	case d.rest[0] == '"':
		d.readString()
	case d.readWord("true", jsonBoolean, lua.Bool(true)), d.readWord("false", jsonBoolean, lua.Bool(false)), d.readWord("null", jsonNull, lua.Null{}):
	default:
		d.readNumber()
	}
}

func (d *jsonDecoder) readWord(word string, kind jsonToken, value lua.Value) (found bool) {
	if d.rest, found = strings.CutPrefix(d.rest, word); found {
		d.kind, d.scalar = kind, value
	}
	return found
}

// readNumber takes whatever strtod does, as cjson has it by default.
func (d *jsonDecoder) readNumber() {
	end := strings.IndexAny(d.rest, ",:]}[{\" \t\r\n\x00")
	if end < 0 {
		end = len(d.rest)
	}
	n, ok := d.Parse(d.rest[:end])
	switch first := d.rest[0]; {
	case ok && first != '.':
		d.kind, d.scalar, d.rest = jsonNumber, lua.NumberOf(n), d.rest[end:]
	case first == '-' || first == '+' || isDigit(first):
		d.kind = "invalid number"
	default:
		d.kind = "invalid token"
	}
}

func (d *jsonDecoder) readString() {
	out := buffer{frame: d.frame}
	for d.rest = d.rest[1:]; ; {
		end := strings.IndexAny(d.rest, "\"\\\x00")
		if end < 0 {
			end = len(d.rest)
		}
		plain := d.rest[:end]
		d.rest = d.rest[end:]
		if strings.HasPrefix(d.rest, `"`) {
			d.kind, d.scalar, d.rest = jsonString, lua.String(plain), d.rest[1:]
			if out.bytes != nil {
				out.add(plain)
				d.scalar = out.value()
			}
			return
		}
		out.add(plain)
		if problem := d.readEscape(&out); problem != "" {
			d.kind, d.start = problem, len(d.source)-len(d.rest)
			return
		}
	}
}

func (d *jsonDecoder) readEscape(out *buffer) (problem jsonToken) {
	const unitBytes = len(`\u0000`)
	d.Work(2)
	switch {
	case !strings.HasPrefix(d.rest, `\`):
		return "unexpected end of string"
	case len(d.rest) > 1 && strings.Contains(jsonEscapeLetters, d.rest[1:2]):
		out.addBytes(jsonEscaped[strings.Index(jsonEscapeLetters, d.rest[1:2])])
		d.rest = d.rest[2:]
		return ""
	case !strings.HasPrefix(d.rest, `\u`):
		return "invalid escape code"
	}
	unit := func(text string) rune {
		n, err := strconv.ParseUint(span(text, 3, unitBytes), 16, 16)
		if err != nil || len(text) < unitBytes || !strings.HasPrefix(text, `\u`) {
			return -1
		}
		return rune(n)
	}
	code, taken := unit(d.rest), unitBytes
	if utf16.IsSurrogate(code) {
		code, taken = utf16.DecodeRune(code, unit(d.rest[unitBytes:])), 2*unitBytes
	}
	if code < 0 || taken > unitBytes && code == utf8.RuneError {
		return "invalid unicode escape code"
	}
	out.bytes, d.rest = utf8.AppendRune(out.room(utf8.UTFMax), code), d.rest[taken:]
	return ""
}
