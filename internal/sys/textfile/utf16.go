package textfile

import (
	"encoding/binary"
	"errors"
	"unicode"
	"unicode/utf16"

	"golang.org/x/text/transform"
)

var errHalfCharacter = errors.New("the UTF-16 text has half of a character, such as a lone surrogate")

// wholeUTF16 passes bytes on unchanged, and stops at broken UTF-16. The library's decoder
// has no strict mode: it would put U+FFFD there, and so could make two keys one.
type wholeUTF16 struct {
	begun bool
	order binary.ByteOrder // Nil unless the text starts with the mark of UTF-16.
}

func (w *wholeUTF16) Reset() { *w = wholeUTF16{} }

func (w *wholeUTF16) Transform(dst, src []byte, atEOF bool) (nDst, nSrc int, err error) {
	if !w.begun {
		if len(src) < 2 && !atEOF {
			return 0, 0, transform.ErrShortSrc
		}
		w.begun, w.order = true, map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian}[string(src[:min(2, len(src))])]
	}
	whole := len(src)
	if w.order != nil {
		whole = w.wholeBytes(src)
	}
	if whole > len(dst) {
		return 0, 0, transform.ErrShortDst
	}
	switch copy(dst, src[:whole]); {
	case whole == len(src):
	case len(src)-whole < 4 && !atEOF:
		err = transform.ErrShortSrc
	default:
		err = errHalfCharacter
	}
	return whole, whole, err
}

// wholeBytes returns the length of the whole characters at the start of b.
func (w *wholeUTF16) wholeBytes(b []byte) (n int) {
	for n+2 <= len(b) {
		switch unit := rune(w.order.Uint16(b[n:])); {
		case !utf16.IsSurrogate(unit):
			n += 2
		case n+4 <= len(b) && utf16.DecodeRune(unit, rune(w.order.Uint16(b[n+2:]))) != unicode.ReplacementChar:
			n += 4
		default:
			return n
		}
	}
	return n
}
