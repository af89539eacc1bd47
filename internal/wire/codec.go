package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// MaxFrameBytes bounds one frame. Senders start a new frame once they have
// passed FullFrameBytes, so the largest message always fits.
const (
	MaxFrameBytes  = 16 << 20
	FullFrameBytes = 1 << 20
)

// ErrMalformed reports a frame that cannot be decoded.
var ErrMalformed = errors.New("malformed frame")

// ErrLongList is the ErrMalformed of a list that is past its limit.
var ErrLongList = fmt.Errorf("%w: a list is too long", ErrMalformed)

// codec either appends values to buf or takes them from it. Each message lists
// its fields once, in a walk method that serves both directions. Decoded byte
// slices refer to the frame. Encoding never writes to the message.
type codec struct {
	buf      []byte
	decoding bool
	failed   bool
	skipsOwn bool           // See ownNumber.
	passed   int            // The limit of a list that was too long, if any.
	items    int            // The shards that its messages have listed.
	spare    *[]shard.Entry // If not nil, decoded entries are appended here.
}

// fail ends decoding. An encoder goes on, and leaves a bad value for its reader to refuse, since buf also holds earlier messages.
func (c *codec) fail() {
	if c.decoding {
		c.buf, c.failed = nil, true
	}
}

func (c *codec) err() error {
	if c.passed > 0 {
		return fmt.Errorf("%w; the limit is %d", ErrLongList, c.passed)
	}
	if c.failed {
		return ErrMalformed
	}
	return nil
}

type integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64
}

// number walks a varint. A value that does not fit in T is malformed.
func number[T integer](c *codec, v *T) {
	if !c.decoding {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	if len(c.buf) > 0 && c.buf[0] < 0x80 {
		*v, c.buf = T(c.buf[0]), c.buf[1:]
		return
	}
	u, n := binary.Uvarint(c.buf)
	if *v = T(u); n <= 0 || uint64(*v) != u {
		*v = 0
		c.fail()
		return
	}
	c.buf = c.buf[n:]
}

func (c *codec) flag(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	if number(c, &b); c.decoding {
		*v = b != 0
	}
}

// count walks a length. Every element takes at least a byte, so a length beyond
// the rest of the frame is malformed.
func (c *codec) count(n, limit int) int {
	if number(c, &n); c.decoding && (n < 0 || n > min(limit, len(c.buf))) {
		if n > limit && n <= len(c.buf) {
			c.passed = limit
		}
		c.fail()
		return 0
	}
	return n
}

func (c *codec) bytes(v *[]byte) {
	n := c.count(len(*v), MaxFrameBytes)
	if !c.decoding {
		c.buf = append(c.buf, *v...)
		return
	}
	*v, c.buf = c.buf[:n:n], c.buf[n:]
}

func text[T ~string](c *codec, v *T) {
	b := []byte(*v)
	if c.bytes(&b); c.decoding {
		*v = T(b)
	}
}

// list walks a slice's length, and leaves the elements to the caller. Decoding
// reuses the slice's capacity.
func list[S ~[]E, E any](c *codec, v *S, limit int) {
	if n := c.count(len(*v), limit); c.decoding {
		*v = append((*v)[:0], make(S, n)...)
	}
}

func (c *codec) point(p *shard.Point) {
	number(c, &p.Position)
	number(c, &p.Epoch)
	number(c, &p.Hash)
}

// MaxEntryBytes bounds an entry of a log. It leaves room for a full frame before its message, and for a page of other entries in that.
const MaxEntryBytes = MaxFrameBytes - 4*FullFrameBytes

// Release f1b2a065 could commit a larger entry. Such a one is sent alone, in a frame of its own.

func isOversized(e shard.Entry) bool { return len(e.Bytes()) > MaxEntryBytes }

// Sendable returns the first entries of a page that fit one message. Only the page's last entry may be large.
func Sendable(page []shard.Entry) []shard.Entry {
	if last := len(page) - 1; last > 0 && isOversized(page[last]) {
		return page[:last]
	}
	return page
}

// NeedsOwnFrame reports that a message with these entries must not follow another in its frame.
func NeedsOwnFrame(entries []shard.Entry) bool { return len(entries) > 0 && isOversized(entries[0]) }

// EntriesIn returns those that a message carries.
func EntriesIn(m Message) []shard.Entry {
	switch m := m.(type) {
	case *Append:
		return m.Entries
	case *Feed:
		return m.Entries
	}
	return nil
}

// MaxEntries bounds the entries in one message.
const MaxEntries = 1 << 16

func (c *codec) entries(v *[]shard.Entry) {
	if c.spare == nil {
		list(c, v, MaxEntries)
	} else {
		first := len(*c.spare)
		*c.spare = append(*c.spare, make([]shard.Entry, c.count(0, MaxEntries))...)
		*v = slices.Clip((*c.spare)[first:])
	}
	for i := range *v {
		raw := (*v)[i].Bytes()
		if c.bytes(&raw); !c.decoding {
			continue
		}
		var err error
		if (*v)[i], err = shard.ParseEntry(raw); err != nil {
			c.fail()
			return
		}
	}
}

func (c *codec) ownOfConfig(v *shard.Config) {
	ownNumber(c, &v.Shard)
	ownNumber(c, &v.Epoch)
}

func (c *codec) config(v *shard.Config) {
	c.ownOfConfig(v)
	number(c, &v.Generation)
	if c.decoding {
		v.Members = nil // Configs are kept and shared, so theirs is never reused.
	}
	list(c, &v.Members, 2*shard.FullSet)
	for i := range v.Members {
		text(c, &v.Members[i].Node)
		number(c, &v.Members[i].Boot)
	}
}
