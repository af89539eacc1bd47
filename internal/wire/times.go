package wire

import (
	"math"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A request's times belong to one attempt and to the clock of one node. So they travel
// as prefixes, which a client puts before a request that it has encoded only once. A
// prefix is a zero, a tag that is no verb, and its fields. Another prefix
// asks a node to forward this attempt.
const (
	modestTag   = 0x7a
	postmarkTag = 0x7b
	lateTag     = 0x7c
	forwardTag  = 0x7d
	deadlineTag = 0x7e
	sentTag     = 0x7f
)

// Sent says when a client sent a frame, in terms of the node's clock (R4). The client's
// clock ran on if the node's stopped, so the node then finds Latest in its own future.
type Sent struct {
	// Reading is one that the node gave this client earlier. It is zero if nothing is said.
	Reading shard.Instant
	// Latest is Reading, plus the most time that can have passed since.
	Latest shard.Instant
}

// Untold is the Sent of a read whose sender has no clock that runs while the node is paused.
// The node then asks another host (R6). No proof is from after its Reading.
var Untold = Sent{Reading: math.MaxInt64}

// AppendDeadline gives the next request in a frame its Deadline.
func AppendDeadline(frame []byte, deadline shard.Instant) []byte {
	c := codec{buf: append(frame, 0, deadlineTag)}
	number(&c, &deadline)
	return c.buf
}

// AppendForward gives the next request in a frame its Forward. It follows the deadline.
func AppendForward(frame []byte, reading shard.Instant) []byte {
	c := codec{buf: append(frame, 0, forwardTag)}
	number(&c, &reading)
	return c.buf
}

// AppendLate makes the next request in a frame Late. It follows the Forward.
func AppendLate(frame []byte) []byte { return append(frame, 0, lateTag) }

// AppendModest makes the next write in a frame Modest. It follows the Late.
func AppendModest(frame []byte) []byte { return append(frame, 0, modestTag) }

// AppendPostmark gives the next write in a frame its Postmark. It follows all other prefixes.
func AppendPostmark(frame []byte, mark shard.Postmark) []byte {
	c := codec{buf: append(frame, 0, postmarkTag)}
	c.postmark(&mark)
	return c.buf
}

func (c *codec) postmark(mark *shard.Postmark) {
	number(c, &mark.Sent)
	number(c, &mark.Yields)
}

// Append gives the next request in a frame its Sent.
func (s Sent) Append(frame []byte) []byte {
	c := codec{buf: append(frame, 0, sentTag)}
	s.walk(&c)
	return c.buf
}

func (s *Sent) walk(c *codec) {
	number(c, &s.Reading)
	number(c, &s.Latest)
}

// times walks a request's prefixes.
func (c *codec) times(r *Request) {
	if !c.decoding {
		if r.Sent != (Sent{}) {
			c.buf = r.Sent.Append(c.buf)
		}
		if r.Deadline != 0 {
			c.buf = AppendDeadline(c.buf, r.Deadline)
		}
		if r.Forward != 0 {
			c.buf = AppendForward(c.buf, r.Forward)
		}
		if r.Late {
			c.buf = AppendLate(c.buf)
		}
		if r.Write.Modest {
			c.buf = AppendModest(c.buf)
		}
		if r.Write.Postmark != (shard.Postmark{}) {
			c.buf = AppendPostmark(c.buf, r.Write.Postmark)
		}
		return
	}
	r.Sent, r.Deadline, r.Forward, r.Write.Postmark = Sent{}, 0, 0, shard.Postmark{}
	if c.prefix(sentTag) {
		r.Sent.walk(c)
	}
	if c.prefix(deadlineTag) {
		number(c, &r.Deadline)
	}
	if c.prefix(forwardTag) {
		number(c, &r.Forward)
	}
	r.Late = c.prefix(lateTag)
	r.Write.Modest = c.prefix(modestTag)
	if c.prefix(postmarkTag) {
		c.postmark(&r.Write.Postmark)
	}
}

// prefix takes the head of a prefix, if one with this tag comes next.
func (c *codec) prefix(tag byte) bool {
	found := len(c.buf) >= 2 && c.buf[0] == 0 && c.buf[1] == tag
	if found {
		c.buf = c.buf[2:]
	}
	return found
}
