package wire

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Addressed is a message with the shard that it is about.
type Addressed struct {
	Shard   shard.ID
	Message Message
}

// CarriesEntries reports whether the message is of a kind that adds to a log.
func (a Addressed) CarriesEntries() bool {
	switch a.Message.(type) {
	case *Feed, *Append:
		return true
	}
	return false
}

// Decoder reads frames between nodes, one at a time. Messages refer to the frame's
// bytes, and to memory that the Decoder uses again after Batch or Reset.
type Decoder struct {
	From    shard.BootID
	Tally   Tally
	c       codec
	slabs   []slab // By kind.
	used    []kind
	entries []shard.Entry

	originals []original // Of this frame.
}

// slab holds the decoded messages of one kind, side by side.
type slab interface {
	next() Message
	assign(to, from Message)
	empty() bool
	recycle()
}

type slabOf[T any, P interface {
	*T
	Message
}] struct{ messages []T }

func (s *slabOf[T, P]) next() Message {
	s.messages = slices.Grow(s.messages, 1)[:len(s.messages)+1]
	return P(&s.messages[len(s.messages)-1])
}

func (*slabOf[T, P]) assign(to, from Message) { *to.(P) = *from.(P) }

func (s *slabOf[T, P]) empty() bool { return len(s.messages) == 0 }

func (s *slabOf[T, P]) recycle() {
	clear(s.messages)
	s.messages = s.messages[:0]
}

func blank[T any, P interface {
	*T
	Message
}]() slab {
	return new(slabOf[T, P])
}

// NewDecoder reads the frame's header.
func NewDecoder(frame []byte) *Decoder {
	d := new(Decoder)
	d.Reset(frame)
	return d
}

// Reset starts on another frame, and reads its header.
func (d *Decoder) Reset(frame []byte) {
	if d.recycle(); d.slabs == nil {
		d.slabs = make([]slab, len(constructors))
	}
	d.c = codec{buf: frame, decoding: true, spare: &d.entries}
	clear(d.originals)
	d.originals = d.originals[:0]
	number(&d.c, &d.From)
	d.Tally.Frames++
}

// maxKeptEntries stops one large frame from holding memory for good.
const maxKeptEntries = 1024

func (d *Decoder) recycle() {
	for _, k := range d.used {
		d.slabs[k].recycle()
	}
	clear(d.entries)
	if d.used, d.entries = d.used[:0], d.entries[:0]; cap(d.entries) > maxKeptEntries {
		d.entries = nil
	}
}

// Next returns the next message, or nil at the frame's end or on an error.
func (d *Decoder) Next() (shard.ID, Message) {
	if len(d.c.buf) == 0 {
		return 0, nil
	}
	var k kind
	var id shard.ID
	number(&d.c, &k)
	number(&d.c, &id)
	repeats := k&repeatBit != 0
	k &^= repeatBit
	if int(k) >= len(constructors) {
		d.c.fail()
		return 0, nil
	}
	if d.slabs[k] == nil {
		d.slabs[k] = constructors[k]()
	}
	if d.slabs[k].empty() {
		d.used = append(d.used, k)
	}
	m := d.slabs[k].next()
	if repeats {
		d.readRepeat(k, m)
		d.c.items++
	} else {
		if repeatableKinds[k] {
			d.noteOriginal(k)
		}
		m.walk(&d.c)
		d.Tally.Messages++
	}
	if d.c.failed {
		return 0, nil
	}
	d.Tally.Items, d.c.items = d.Tally.Items+uint64(d.c.items), 0
	d.Tally.byKind[k]++
	return id, m
}

// Batch returns up to limit further messages in dst's memory. Earlier messages are
// no longer valid.
func (d *Decoder) Batch(dst []Addressed, limit int) []Addressed {
	d.recycle()
	for dst = dst[:0]; len(dst) < limit; {
		id, m := d.Next()
		if m == nil {
			break
		}
		dst = append(dst, Addressed{id, m})
	}
	return dst
}

// Err returns ErrMalformed if decoding stopped before the frame's end.
func (d *Decoder) Err() error { return d.c.err() }
