package command

import (
	"strconv"
	"strings"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// SpillBytes is how much a Writer collects before it calls Spill.
const SpillBytes = 64 << 10

// Writer collects replies in RESP.
type Writer struct {
	Buf     []byte
	Dialect shard.Dialect
	// Spill, if set, sends and empties Buf. A short command can ask for one large
	// value many times, so even a single reply is not collected whole.
	Spill func()
}

// smallNumbers has the digits and the line's end of each.
var smallNumbers = func() (table [1000]struct {
	text   [len("999\r\n")]byte
	length uint8
}) {
	for n := range table {
		table[n].length = uint8(copy(table[n].text[:], strconv.Itoa(n)+"\r\n"))
	}
	return table
}()

// Header writes a line that has a kind and a number.
func (o *Writer) Header(kind byte, n int64) {
	if 0 <= n && n < int64(len(smallNumbers)) {
		small := &smallNumbers[n]
		o.Buf = append(o.Buf, kind, small.text[0], small.text[1], small.text[2], small.text[3], small.text[4])[:len(o.Buf)+1+int(small.length)]
		return
	}
	o.Buf = append(strconv.AppendInt(append(o.Buf, kind), n, 10), '\r', '\n')
}

// Status writes a simple string.
func (o *Writer) Status(word string) { o.Buf = append(append(append(o.Buf, '+'), word...), '\r', '\n') }

// OK writes that status.
func (o *Writer) OK() { o.Status("OK") }

// Integer writes one.
func (o *Writer) Integer(n int64) { o.Header(':', n) }

// Array starts one of n elements.
func (o *Writer) Array(n int) { o.Header('*', int64(n)) }

// Map starts one, which RESP2 spells as a flat array.
func (o *Writer) Map(pairs int) {
	if o.Dialect == shard.RESP3 {
		o.Header('%', int64(pairs))
	} else {
		o.Array(2 * pairs)
	}
}

// Bulk writes a string of any bytes.
func (o *Writer) Bulk(b []byte) {
	o.Header('$', int64(len(b)))
	o.Buf = append(append(o.Buf, b...), '\r', '\n')
}

// Text is Bulk for a string.
func (o *Writer) Text(s string) { o.Bulk([]byte(s)) }

// Null writes "no string" for the kind '$', and "no array" for '*'.
func (o *Writer) Null(kind byte) {
	if o.Dialect == shard.RESP3 {
		o.Buf = append(o.Buf, "_\r\n"...)
	} else {
		o.Header(kind, -1)
	}
}

// Failure writes an error. The text may quote a user's bytes, so it is kept to one line of valid UTF-8.
func (o *Writer) Failure(text string) {
	text = strings.Map(func(r rune) rune { return max(r, ' ') }, text)
	o.Buf = append(append(append(o.Buf, '-'), text...), '\r', '\n')
}

// Ready writes a reply that is already in RESP.
func (o *Writer) Ready(reply []byte) {
	o.Buf = append(o.Buf, reply...)
	o.spillIfFull()
}

// StringValue writes the string that a key holds, as GET does.
func (o *Writer) StringValue(row *shard.Row) {
	switch {
	case row.Type != shard.TypeString:
		o.Failure(wire.ErrWrongType.Error())
	case !row.Exists():
		o.Null('$')
	default:
		o.Bulk(row.Value)
		o.spillIfFull()
	}
}

// Value is StringValue with "no string" for any other type, as MGET has.
func (o *Writer) Value(row *shard.Row) {
	if row.Type != shard.TypeString {
		o.Null('$')
	} else {
		o.StringValue(row)
	}
}

func (o *Writer) spillIfFull() {
	if len(o.Buf) >= SpillBytes && o.Spill != nil {
		o.Spill()
	}
}
