package resp

import (
	"strconv"
	"strings"

	"github.com/cascade-kv/cascade/internal/net/pubsub"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// protocol is a version of RESP.
type protocol int64

const (
	resp2 protocol = 2
	resp3 protocol = 3
)

// output collects encoded replies.
type output struct {
	buf      []byte
	protocol protocol
	now      func(shard.ID) (shard.WallTime, *wire.Refusal) // For replies that say how long a key has left.
	hub      *pubsub.Hub                                    // For those that count subscribers.
	// spill, if set, sends and empties buf. A short command can ask for one large
	// value many times, so even a single reply is not collected whole.
	spill func()
	// marksOutages says that the batch is one command of a cluster client that may be phpredis.
	marksOutages bool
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

func (o *output) header(kind byte, n int64) {
	if 0 <= n && n < int64(len(smallNumbers)) {
		small := &smallNumbers[n]
		o.buf = append(o.buf, kind, small.text[0], small.text[1], small.text[2], small.text[3], small.text[4])[:len(o.buf)+1+int(small.length)]
		return
	}
	o.buf = append(strconv.AppendInt(append(o.buf, kind), n, 10), '\r', '\n')
}

func (o *output) status(word string) { o.buf = append(append(append(o.buf, '+'), word...), '\r', '\n') }
func (o *output) ok()                { o.status("OK") }
func (o *output) integer(n int64)    { o.header(':', n) }
func (o *output) array(n int)        { o.header('*', int64(n)) }
func (o *output) text(s string)      { o.bulk([]byte(s)) }

func (o *output) bulk(b []byte) {
	o.header('$', int64(len(b)))
	o.buf = append(append(o.buf, b...), '\r', '\n')
}

// pairs starts a map, which RESP2 spells as a flat array.
func (o *output) pairs(n int) {
	if o.protocol == resp3 {
		o.header('%', int64(n))
	} else {
		o.array(2 * n)
	}
}

// null writes "no string" for the kind '$', and "no array" for '*'.
func (o *output) null(kind byte) {
	if o.protocol == resp3 {
		o.buf = append(o.buf, "_\r\n"...)
	} else {
		o.header(kind, -1)
	}
}

// isString writes an error if a key holds a collection.
func (o *output) isString(row *shard.Row) bool {
	if row.Type != shard.TypeString {
		o.refusal(wire.ErrWrongType)
	}
	return row.Type == shard.TypeString
}

func (o *output) stringValue(row *shard.Row) {
	if o.isString(row) {
		o.value(row)
	}
}

// value writes no string for a collection, as MGET does.
func (o *output) value(row *shard.Row) {
	if !row.Exists() || row.Type != shard.TypeString {
		o.null('$')
		return
	}
	if o.bulk(row.Value); len(o.buf) >= flushBytes && o.spill != nil {
		o.spill()
	}
}

// place writes a shard and a position as two elements of an array.
func (o *output) place(id shard.ID, position shard.Position) {
	o.integer(int64(id))
	o.integer(int64(position))
}

// outagePrefix makes the cluster client of phpredis throw, where it would return false as for an absent key.
// The bare word would make redis-py, go-redis and ioredis send commands again, which they do not for this longer one.
// Some other client may, so UNKNOWN has it only in RESP2, which is all that phpredis speaks.
// See journal/bugs/phpredis-takes-errors-for-absent-keys.md.
const outagePrefix = "CLUSTERDOWN-"

func (o *output) refusal(r *wire.Refusal) {
	if o.marksOutages && passing(r) && (r.Code != wire.Unknown || o.protocol == resp2) {
		o.failure(outagePrefix + r.Error())
	} else {
		o.failure(r.Error())
	}
}

// failure writes an error. The text may quote a user's bytes, so it is kept to
// one line of valid UTF-8.
func (o *output) failure(text string) {
	text = strings.Map(func(r rune) rune { return max(r, ' ') }, text)
	o.buf = append(append(append(o.buf, '-'), text...), '\r', '\n')
}
