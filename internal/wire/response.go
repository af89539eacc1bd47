package wire

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Code says what happened to one attempt at a request.
type Code uint8

// The codes. Only after Unknown may a refused write still commit.
const (
	OK          Code = iota
	Stale            // No proof young enough.
	Behind           // The position has not been applied here.
	NoCopy           // The node does not hold the shard.
	Conflict         // A condition failed. As a refusal of a write, it is that of its shard.Postmark.
	Unavailable      // The shard takes no writes here now.
	Overloaded       // A queue is full.
	Unknown          // The write may or may not commit.
	TooLarge         // Past a stated limit.
	Invalid          // Bad input.
	NoAuth           // No valid token.
	NoPerm           // The token does not allow this.
	Trimmed          // The log no longer holds the position.
	WrongType        // The key holds another type. It is never sent.
)

var words = [...]string{
	"OK", "STALE", "BEHIND", "NOCOPY", "CONFLICT", "UNAVAILABLE", "OVERLOADED",
	"UNKNOWN", "TOOLARGE", "ERR", "NOAUTH", "NOPERM", "TRIMMED", "WRONGTYPE",
}

// String returns the first word of an error with this code.
func (c Code) String() string {
	if int(c) < len(words) {
		return words[c]
	}
	return words[Invalid]
}

// Response answers one Request. Verb says which fields it fills.
type Response struct {
	Call CallID
	Verb Verb
	Refusal
	Position shard.Position
	Rows     []shard.Row
	Outcome  shard.PackedOutcome
	Parts    []Answer
	Entries  []shard.Entry
	Config   shard.Config // Also comes with any refusal, if the node knows one.
	Document []byte
	Count    int
	// Age, unless it is zero, says that Position is past all that had committed so long before the request arrived.
	Age time.Duration
	// Unswept comes with an Age. Position is past the delete of every key and field that had expired so long before the request arrived.
	Unswept time.Duration
	Clock   shard.Instant
	Wall    shard.WallTime
	Outlook Outlook
	Credits Credits
	Via     shard.NodeID // Comes with CutOff: a follower that has just heard from the primary, or empty.
	// Uncommitted comes with Behind. The copy has proved that the position had not
	// committed when the read arrived, so no other copy need be asked.
	Uncommitted bool
	// Forwarded says that another node took the write: the primary of Config.
	Forwarded bool
	// Reached has further deadlines that a read must check: of the keys that its scripts have read, and of fields. It is not sent.
	Reached []shard.Row
}

// Answer is what came of one write of a series.
type Answer struct {
	Position shard.Position
	Outcome  shard.PackedOutcome
}

// Append encodes r at the end of frame.
func (r *Response) Append(frame []byte) []byte {
	if r.isPlain() {
		return AppendPlainAnswer(frame, r.Call, r.Verb, r.Position, r.Rows...)
	}
	c := codec{buf: frame}
	r.walk(&c)
	return c.buf
}

// Decode takes the first response from frame and returns the rest. It reuses r's
// slices, and sets only the fields that the response's verb and code have.
func (r *Response) Decode(frame []byte) ([]byte, error) {
	if rest, plain := r.decodePlain(frame); plain {
		return rest, nil
	}
	c := codec{buf: frame, decoding: true}
	r.walk(&c)
	return c.buf, c.err()
}

// These stand on the wire for a code and the field that comes with it.
const (
	forwardedOK Code = 0x7e // Config.
	refusedFor  Code = 0x7f // The true code, and Wait.
)

func (c *codec) code(r *Response) {
	code := r.Code
	switch {
	case code == OK && r.Forwarded:
		code = forwardedOK
	case code != OK && r.Wait > 0:
		code = refusedFor
	}
	if number(c, &code); c.decoding {
		r.Code, r.Wait, r.Forwarded = code, 0, false
	}
	switch code {
	case forwardedOK:
		if c.config(&r.Config); c.decoding {
			r.Code, r.Forwarded = OK, true
		}
	case refusedFor:
		number(c, &r.Code)
		if number(c, &r.Wait); r.Code == OK || r.Code >= forwardedOK || r.Wait <= 0 {
			c.fail()
		}
	}
}

func (r *Response) walk(c *codec) {
	number(c, &r.Call)
	typed := c.responseVerb(r)
	c.code(r)
	if r.Verb == Time || r.Verb == AgreedTime {
		number(c, &r.Wall)
	} else {
		number(c, &r.Position)
	}
	if r.Code != OK {
		text(c, &r.Reason)
		c.config(&r.Config)
		if r.Code == Behind {
			c.flag(&r.Uncommitted)
		}
		return
	}
	switch r.Verb {
	case Get, Scan:
		list(c, &r.Rows, shard.MaxPageRows)
		for i := range r.Rows {
			row := &r.Rows[i]
			if r.Verb == Scan {
				c.bytes(&row.Key)
			}
			c.bytes(&row.Value)
			number(c, &row.Version)
			if number(c, &row.ExpiresAt); typed {
				number(c, &row.Type)
			}
		}
	case Change, Cut:
		c.bytes((*[]byte)(&r.Outcome))
		list(c, &r.Parts, shard.MaxBatchKeys)
		for i := range r.Parts {
			number(c, &r.Parts[i].Position)
			c.bytes((*[]byte)(&r.Parts[i].Outcome))
		}
	case Follow, ListenWidely, Listen, ListenKeys, Trace:
		c.entries(&r.Entries)
	case ListenChanges:
		c.entries(&r.Entries)
		c.ages(r)
	case List:
		c.listed(r)
	case Renew, AgreedTime:
	case Time:
		number(c, &r.Clock)
	case Grant, GrantRate:
		c.credits(r.Verb, &r.Credits)
	case Reach:
		number(c, &r.Outlook)
		text(c, &r.Via)
		c.config(&r.Config)
	case Locate:
		c.config(&r.Config)
	case Describe, CountListeners, Inspect, Examine, Measure, Revise, Weigh, Holdouts, AdoptHomes, ReviseAfresh, WeighGroup, Outline, OutlineAfresh:
		c.bytes(&r.Document)
	default:
		c.fail()
	}
}

// Explain returns the error that a caller sees for a write's outcome, or nil if
// the write succeeded.
func Explain(o shard.Outcome) *Refusal {
	switch o.Failure {
	case shard.NoFailure:
		return nil
	case shard.ConditionFailed:
		return Refuse(Conflict, "the condition failed, and nothing was written")
	case shard.NotAnInteger:
		return Refuse(Invalid, "value is not an integer or out of range")
	case shard.IntegerOverflow:
		return Refuse(Invalid, "increment or decrement would overflow")
	case shard.RequestReused:
		return Refuse(Invalid, "this ID was used for a different write, so nothing was written; give each write its own")
	case shard.OutcomeDropped:
		return Refuse(Unknown, "the write had its turn earlier, and its outcome is no longer kept")
	case shard.WrongType:
		return new(*ErrWrongType)
	case shard.CommandFailed:
		return RefusalIn(bytes.Join(o.Replies, nil))
	default:
		return Refuse(TooLarge, "the write would store more than %d bytes, or delete or test values of more than %d, "+
			"or visit more than %d members, or have replies of more than %d bytes (%d on a primary that is short of memory), "+
			"or a script needs more time or memory than it may have",
			shard.MaxBatchBytes, shard.MaxLookupBytes, shard.MaxWriteVisits, shard.MaxReplyBytes, shard.MaxSparingReplyBytes)
	}
}

// RefusalIn returns the refusal that an error of RESP states.
func RefusalIn(reply []byte) *Refusal {
	word, reason, _ := strings.Cut(strings.Trim(string(reply), "-\r\n"), " ")
	if code := slices.Index(words[:], word); code > 0 {
		return &Refusal{Code: Code(code), Reason: reason}
	}
	return &Refusal{Code: Invalid, Reason: reason}
}
