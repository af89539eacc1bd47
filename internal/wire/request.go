package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// CallID pairs a response with its request on one connection. Responses may
// come in any order. Zero marks an error about the connection itself.
type CallID uint64

// Verb says what a Request asks for. A node answers from its own copy or
// refuses; it passes on only a write that is marked Forward.
type Verb uint8

// The verbs, with the fields that each uses and the fields of its answer.
const (
	// Get reads Keys at one position, under After and MaxAge. The answer has
	// Position and one Row for each key, without its Key. That of a collection has no Value.
	Get Verb = iota + 1
	// Scan reads one page of Range, under After and MaxAge. The answer has
	// Position and Rows.
	Scan
	// Change applies Write on the primary. The answer has Position and Outcome,
	// also when the outcome is a failure. A node that is not the primary
	// answers Unavailable, with the newest Config that it knows. A series is
	// answered with Parts and the highest of their positions.
	Change
	// Follow returns committed Entries directly after After, from a copy that is
	// at most MaxAge old. It waits up to a second for one. With a Tag, entries
	// that do not touch the tag are left out. Position is where to go on from.
	Follow
	// Locate returns the newest Config that the node knows for Shard, with
	// epoch zero if it knows none.
	Locate
	// Describe returns the cluster's placement.Layout as JSON in Document.
	Describe
	// Inspect returns the node's NodeStatus as JSON in Document.
	Inspect
	// Examine is Inspect with only the copy of Shard, and that copy's Trail.
	Examine
	// Measure returns the node's Pulse as JSON in Document, with the events after Since.
	Measure
	// Revise returns the placement.Changes after the layout of Version as JSON in
	// Document. A node that no longer has them answers Trimmed.
	Revise
	// Weigh returns the node's Pulse as JSON in Document, with only its Copies, its
	// Sizes, and each shard's Traffic since it started.
	Weigh
	// Time returns a reading of the node's Clock, and the cluster's time of day in Wall.
	Time
	// Renew asks a primary to go on in Generation (S14), and answers at once. Any other node
	// ignores it. It needs the admin token.
	Renew
	// Reach asks a node how the writes that it forwards to Shard fare. It answers at once, with
	// its Outlook and the newest Config that it knows.
	Reach
	// Holdouts returns what keeps the feature level from rising, as a JSON list of Holdout in Document.
	Holdouts
	// AdoptHomes asks a holder of Shard, which a restore must have locked, to give the cluster Homes. It needs the admin
	// token. It returns the version of a layout that has them, as JSON in Document.
	AdoptHomes
	// ReviseAfresh is Revise for a gateway, which first brings its own layout up to a node's.
	ReviseAfresh
	// Cut asks the primary of several shards for their commit positions at one instant after the request's arrival. Keys
	// has a key of each shard, and the answer's Parts a position for each. Any other node refuses.
	Cut
	// WeighGroup has a node ask its group to Weigh, and returns the Pulses of those that answer as JSON in Document.
	// It needs the admin token.
	WeighGroup
	// Outline asks a gateway whose welcome offers it for a layouts.Outline, as JSON in Document. That is empty
	// unless the gateway's layout is newer than Version, or that is zero.
	Outline
	// OutlineAfresh is to Outline what ReviseAfresh is to Revise.
	OutlineAfresh
)

// IsOutline reports that only a gateway which offers outlines knows the verb.
func (v Verb) IsOutline() bool { return v == Outline || v == OutlineAfresh }

// IsAfresh reports that a gateway answers the verb only once it has asked a node.
func (v Verb) IsAfresh() bool { return v == ReviseAfresh || v == OutlineAfresh }

// Request is one call from a client.
type Request struct {
	Call    CallID
	Verb    Verb
	Shard   shard.ID
	After   shard.Position // The least position that a read may reflect (R1).
	MaxAge  time.Duration  // The greatest age, counted back from arrival (R1).
	Keys    [][]byte
	Range   shard.Range
	Tag     []byte
	Write   shard.Write
	Since   Micros
	Version shard.LayoutVersion
	Homes   shard.Homes
	// Queries has, for the first keys of a Get, a Command that only reads or else nothing. A query's further keys
	// are the next of Keys. Its reply comes as the Value of its first key's row.
	Queries []shard.Command
	// Listing is for List, and Interest for Listen.
	Listing  *Listing
	Interest *Interest
	// Generation is one that a renewal may start.
	Generation shard.Generation
	// Deadline, if not zero, is the last moment at which a write may start, on the clock
	// of the node that gets it (W4). A node that passes the request to a Router keeps it.
	// A gateway is also told that of any other request which it passes on.
	Deadline shard.Instant
	// Sent comes with a frame's first read, and holds for the reads that follow.
	Sent Sent
	// Forward, if not zero, asks the node to pass a write on to the primary. It is the
	// newest reading of the node's clock that Deadline rests on.
	Forward shard.Instant
	// Late tells a forwarder that the caller has already waited for over a second, and a primary that the write is of a backlog.
	Late bool
	// Values is for Trace.
	Values bool
	// Restoring lets a write put or test a shard.Reserved key. It is not sent: a node sets it for an admin.
	Restoring bool
}

// Append encodes r at the end of frame.
func (r *Request) Append(frame []byte) []byte {
	c := codec{buf: frame}
	r.walk(&c)
	return c.buf
}

// Decode takes the first request from frame and returns the rest. It reuses r's
// slices, and sets only the fields of the request's verb.
func (r *Request) Decode(frame []byte) ([]byte, error) {
	c := codec{buf: frame, decoding: true}
	r.walk(&c)
	return c.buf, c.err()
}

func (r *Request) walk(c *codec) {
	c.times(r)
	number(c, &r.Call)
	queries := c.requestVerb(r)
	number(c, &r.Shard)
	if r.IsRead() {
		number(c, &r.After)
		number(c, &r.MaxAge)
	}
	switch r.Verb {
	case Get, Cut, Trace:
		list(c, &r.Keys, r.mostKeys(queries))
		for i := range r.Keys {
			c.bytes(&r.Keys[i])
		}
		if queries {
			c.queries(&r.Queries)
		}
		if r.Verb == Trace {
			c.flag(&r.Values)
		}
	case Scan:
		c.bytes(&r.Range.Prefix)
		c.bytes(&r.Range.From)
		number(c, &r.Range.Limit)
		c.flag(&r.Range.Reverse)
	case Follow:
		c.bytes(&r.Tag)
	case Change:
		c.write(&r.Write)
	case List:
		c.listing(detail(c, &r.Listing))
	case Listen, ListenKeys, CountListeners:
		c.interest(detail(c, &r.Interest))
	case ListenWidely, ListenChanges:
		c.wideInterest(detail(c, &r.Interest))
	case Measure:
		number(c, &r.Since)
	case Revise, ReviseAfresh, Outline, OutlineAfresh:
		number(c, &r.Version)
	case Renew:
		number(c, &r.Generation)
	case AdoptHomes:
		list(c, &r.Homes, shard.MaxShards)
		for i := range r.Homes {
			home := &r.Homes[i]
			text(c, &home.Name)
			number(c, &home.First)
			number(c, &home.Last)
			text(c, &home.Region)
		}
	case Locate, Describe, Inspect, Examine, Weigh, Time, AgreedTime, Reach, Holdouts, WeighGroup, Withdraw:
	default:
		c.fail()
	}
}

// requestID walks a string of bytes that has the id, and behind it any Answered. Release 6e8a7280 passes over that.
func (c *codec) requestID(id *shard.RequestID, answered *shard.Answered) {
	if !c.decoding {
		var room [len(id) + binary.MaxVarintLen64]byte
		field := append(room[:0], id[:]...)
		if *answered != 0 {
			field = binary.AppendUvarint(field, uint64(*answered))
		}
		c.buf = append(append(c.buf, byte(len(field))), field...)
		return
	}
	var field []byte
	c.bytes(&field)
	*id = shard.RequestID{}
	n, _ := binary.Uvarint(field[copy(id[:], field):])
	*answered = shard.Answered(n)
}

func (c *codec) write(w *shard.Write) {
	c.requestID(&w.ID, &w.Answered)
	c.flag(&w.Repeat)
	c.flag(&w.Urgent)
	list(c, &w.Parts, shard.MaxBatchKeys)
	for i := range w.Parts {
		c.requestID(&w.Parts[i].ID, &w.Parts[i].Answered)
		number(c, &w.Parts[i].Ops)
	}
	list(c, &w.Ops, shard.MaxBatchKeys)
	if !c.decoding {
		c.buf = slices.Grow(c.buf, opsBytes(w.Ops))
	}
	for i := range w.Ops {
		op := &w.Ops[i]
		number(c, &op.Kind)
		c.bytes(&op.Key)
		c.bytes(&op.Value)
		number(c, &op.Number)
		number(c, &op.Expiry)
		number(c, &op.If)
		number(c, &op.Version)
		c.flag(&op.Optional)
	}
}

// opsBytes estimates the encoded size of ops. A buffer that grew op by op would
// leave several times its size in garbage.
func opsBytes(ops []shard.Op) (size int) {
	const usualFields = 12
	for i := range ops {
		size += len(ops[i].Key) + len(ops[i].Value) + usualFields
	}
	return size
}

// IsRead reports whether the read rule (R1) governs r.
func (r *Request) IsRead() bool {
	return r.Verb == Get || r.Verb == Scan || r.Verb == List || r.Verb.IsFeed()
}

// Refusal is a request's error: a code that says what happened, and a reason.
type Refusal struct {
	Code   Code
	Reason string
	// Wait is how long the caller should rest before it asks again. In the answer to a
	// Forward, it says that the primary is only slow, so no other way would help.
	Wait time.Duration
}

// Refuse returns a Refusal with a formatted reason.
func Refuse(code Code, format string, args ...any) *Refusal {
	return &Refusal{Code: code, Reason: fmt.Sprintf(format, args...)}
}

// Error returns the code's word, then the reason.
func (r *Refusal) Error() string { return r.Code.String() + " " + r.Reason }
