package wire

import (
	"bytes"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// The shards of a cohort claim, answer and announce in the same words, and a failover sends each of those
// between a member and its whole group. So a frame has those words once. Each further
// shard adds a repeat: the kind with repeatBit set, the shard, and only the few numbers that are its own.
// A repeat stands where its message would have, and is decoded into that message.

// repeatBit marks a repeat of the frame's last whole message of the same kind.
const repeatBit kind = maxKinds

// repeatable is a message of which a frame may have repeats.
type repeatable interface {
	Message
	// walkOwn walks the fields for which walk calls ownNumber.
	walkOwn(c *codec)
}

// ownNumber walks a number that a repeat gives anew.
func ownNumber[T integer](c *codec, v *T) {
	if !c.skipsOwn {
		number(c, v)
	}
}

var repeatableKinds = func() (all [maxKinds]bool) {
	for k, construct := range constructors {
		_, all[k] = construct().next().(repeatable)
	}
	return all
}()

// AddOrRepeat is Add for a receiver that understands repeats. Within a frame, it may follow Add, but Add may not follow it.
func (e *Encoder) AddOrRepeat(from shard.BootID, id shard.ID, m Message) {
	k := e.kindOf(m)
	if repeatableKinds[k] && e.sent.repeats(k, m) {
		e.address(from, k|repeatBit, id)
		m.(repeatable).walkOwn(&e.c)
		return
	}
	e.address(from, k, id)
	m.walk(&e.c)
}

// sentWords holds the last whole message of each repeatable kind in the frame being built, without its own numbers.
type sentWords struct {
	last    []wording
	scratch codec
}

type wording struct {
	kind kind
	text []byte
}

// repeats reports that m has the same words as the last of its kind. If not, it becomes the last.
func (s *sentWords) repeats(k kind, m Message) bool {
	s.scratch = codec{buf: s.scratch.buf[:0], skipsOwn: true}
	m.walk(&s.scratch)
	i := slices.IndexFunc(s.last, func(w wording) bool { return w.kind == k })
	if i < 0 {
		i, s.last = len(s.last), append(s.last, wording{kind: k})
	} else if bytes.Equal(s.last[i].text, s.scratch.buf) {
		return true
	}
	s.last[i].text, s.scratch.buf = s.scratch.buf, s.last[i].text
	return false
}

// original is the last whole message of a repeatable kind in the frame being read.
type original struct {
	kind kind
	from []byte // The frame, from that message's fields on.
	// decoded is nil until the first repeat. It has memory of its own, since the Decoder's does not outlast a Batch.
	decoded Message
}

// noteOriginal comes before the fields of a whole message are read.
func (d *Decoder) noteOriginal(k kind) {
	d.originals = slices.DeleteFunc(d.originals, func(o original) bool { return o.kind == k })
	d.originals = append(d.originals, original{kind: k, from: d.c.buf})
}

// readRepeat fills in a blank message. It shares its lists with the original, so nobody may change them.
func (d *Decoder) readRepeat(k kind, m Message) {
	i := slices.IndexFunc(d.originals, func(o original) bool { return o.kind == k })
	if i < 0 {
		d.c.fail()
		return
	}
	o := &d.originals[i]
	if o.decoded == nil {
		o.decoded = constructors[k]().next()
		o.decoded.walk(&codec{buf: o.from, decoding: true})
	}
	d.slabs[k].assign(m, o.decoded)
	m.(repeatable).walkOwn(&d.c)
}
