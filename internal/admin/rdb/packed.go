package rdb

import (
	"bufio"
	"bytes"
)

// packing takes the words of a small collection, which a snapshot holds as one string.
type packing func(*reader) [][]byte

const endOfPack = 0xff

func (r *reader) unpack(p packing) [][]byte {
	packed := r.string()
	inner := reader{in: bufio.NewReaderSize(bytes.NewReader(packed), min(len(packed), bufferBytes)), left: int64(len(packed))}
	words := p(&inner)
	if r.fail(inner.err); inner.left > 0 {
		r.fail(ErrDamaged)
	}
	return words
}

func intset(r *reader) (words [][]byte) {
	size, count := r.integer(4), r.integer(4)
	if size != 2 && size != 4 && size != 8 {
		r.fail(ErrDamaged)
	}
	for ; count > 0 && r.err == nil; count-- {
		words = append(words, digits(r.integer(int(size))))
	}
	return words
}

// The bytes that follow each mark of an integer.
var (
	ziplistIntegers  = map[byte]int{0xfe: 1, 0xc0: 2, 0xf0: 3, 0xd0: 4, 0xe0: 8}
	listpackIntegers = map[byte]int{0xf1: 2, 0xf2: 3, 0xf3: 4, 0xf4: 8}
)

// ziplist is the packing of Redis before 7. Each word begins with the size of the one before it.
func ziplist(r *reader) (words [][]byte) {
	const headerBytes, longSize = 10, 0xfe
	r.skip(headerBytes)
	for before := r.byte(); before != endOfPack && r.err == nil; before = r.byte() {
		if before == longSize {
			r.skip(4)
		}
		var word []byte
		switch mark := r.byte(); {
		case mark < 0x80:
			word = r.bytes(r.bigEndian(mark&0x3f, int(mark>>6)))
		case mark == 0x80:
			word = r.bytes(r.bigEndian(0, 4))
		case ziplistIntegers[mark] > 0:
			word = digits(r.integer(ziplistIntegers[mark]))
		case mark > 0xf0 && mark != endOfPack:
			word = digits(int64(mark - 0xf1))
		default:
			r.fail(ErrDamaged)
		}
		words = append(words, word)
	}
	return words
}

// listpack is the later packing. Each word ends with its own size.
func listpack(r *reader) (words [][]byte) {
	const headerBytes = 6
	r.skip(headerBytes)
	for mark := r.byte(); mark != endOfPack && r.err == nil; mark = r.byte() {
		var word []byte
		start := r.left + 1
		switch {
		case mark < 0x80:
			word = digits(int64(mark))
		case mark < 0xc0:
			word = r.bytes(uint64(mark & 0x3f))
		case mark < 0xe0: // A signed number of 13 bits.
			word = digits(int64(r.bigEndian(mark, 1)) << 51 >> 51)
		case mark < 0xf0:
			word = r.bytes(r.bigEndian(mark&0x0f, 1))
		case mark == 0xf0:
			word = r.bytes(uint64(r.integer(4)))
		case listpackIntegers[mark] > 0:
			word = digits(r.integer(listpackIntegers[mark]))
		default:
			r.fail(ErrDamaged)
		}
		words = append(words, word)
		r.skipOwnSize(start - r.left)
	}
	return words
}

// skipOwnSize takes seven bits a byte until they make the size. Some servers begin with a byte of zeros.
func (r *reader) skipOwnSize(size int64) {
	var stated int64
	for stated < size && r.err == nil {
		stated = stated<<7 | int64(r.byte()&0x7f)
	}
	if stated != size {
		r.fail(ErrDamaged)
	}
}
