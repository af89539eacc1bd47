package rdb

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
)

// ErrDamaged reports bytes that no server would have written.
var ErrDamaged = errors.New("the snapshot is damaged")

var errShort = fmt.Errorf("%w or cut short", ErrDamaged)

// reader takes the format's numbers and strings. After an error it returns zeros.
type reader struct {
	in      *bufio.Reader
	left    int64 // So that a damaged length takes no memory.
	version version
	err     error

	server    string // Its version, if the snapshot has told it.
	templates map[uint64][][]byte
}

func (r *reader) fail(err error) { r.err = cmp.Or(r.err, err) }

// claim reports whether there are n more bytes, and counts them as read.
func (r *reader) claim(n uint64) bool {
	if n > uint64(r.left) {
		r.fail(errShort)
	} else {
		r.left -= int64(n)
	}
	return r.err == nil
}

func (r *reader) byte() (b byte) {
	if r.claim(1) {
		b, r.err = r.in.ReadByte()
	}
	return b
}

func (r *reader) bytes(n uint64) (b []byte) {
	if r.claim(n) {
		b = make([]byte, n)
		_, r.err = io.ReadFull(r.in, b)
	}
	return b
}

func (r *reader) skip(n uint64) {
	if r.claim(n) {
		_, r.err = r.in.Discard(int(n))
	}
}

// integer takes a signed little-endian number of some bytes.
func (r *reader) integer(size int) int64 {
	var n uint64
	for range size {
		n = n>>8 | uint64(r.byte())<<56
	}
	return int64(n) >> (64 - 8*size)
}

// bigEndian appends some bytes to the bits of a number.
func (r *reader) bigEndian(high byte, size int) uint64 {
	n := uint64(high)
	for range size {
		n = n<<8 | uint64(r.byte())
	}
	return n
}

// lengthOrForm takes a length, or else the number of a string's special form.
func (r *reader) lengthOrForm() (n uint64, special bool) {
	switch first := r.byte(); {
	case first < 0x80:
		return r.bigEndian(first&0x3f, int(first>>6)), false
	case first == 0x80:
		return r.bigEndian(0, 4), false
	case first == 0x81:
		return r.bigEndian(0, 8), false
	case first >= 0xc0:
		return uint64(first & 0x3f), true
	}
	r.fail(ErrDamaged)
	return 0, false
}

func (r *reader) length() uint64 {
	n, special := r.lengthOrForm()
	if special {
		r.fail(ErrDamaged)
	}
	return n
}

// repeat takes a count, and makes that many calls.
func (r *reader) repeat(each func()) {
	for n := r.length(); n > 0 && r.err == nil; n-- {
		each()
	}
}

func digits(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

func (r *reader) string() []byte {
	const compressed = 3 // The forms below it are integers of 1, 2 and 4 bytes.
	switch n, special := r.lengthOrForm(); {
	case !special:
		return r.bytes(n)
	case n < compressed:
		return digits(r.integer(1 << n))
	case n == compressed:
		packedSize, size := r.length(), r.length()
		if text, ok := expand(r.bytes(packedSize), size); ok {
			return text
		}
	}
	r.fail(ErrDamaged)
	return nil
}

func (r *reader) skipStrings(n int) {
	for range n {
		r.string()
	}
}

func (r *reader) skipLengths(n int) {
	for range n {
		r.length()
	}
}

// expand undoes LZF, in which each step is a run of bytes, or a copy of earlier output.
func expand(packed []byte, size uint64) (text []byte, ok bool) {
	const bestRatio, longCopy = 88, 7
	text = slices.Grow(text, int(min(size, bestRatio*uint64(len(packed)))))
	for len(packed) > 1 && uint64(len(text)) < size {
		length, low := int(packed[0]>>5), int(packed[0]&0x1f)
		if packed = packed[1:]; length == 0 && low < len(packed) {
			text, packed = append(text, packed[:low+1]...), packed[low+1:]
			continue
		}
		if length == longCopy && len(packed) > 1 {
			length, packed = length+int(packed[0]), packed[1:]
		}
		from := len(text) - (low<<8 | int(packed[0])) - 1
		if packed = packed[1:]; from < 0 || length == 0 {
			return nil, false
		}
		for i := range length + 2 { // The copy may overlap itself.
			text = append(text, text[from+i])
		}
	}
	return text, len(packed) == 0 && uint64(len(text)) == size
}
