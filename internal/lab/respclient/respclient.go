// Package respclient is the client's half of RESP2, for the tools that measure and check servers. A Redis
// library would reconnect and resend by itself, and those tools must know every attempt.
package respclient

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
)

// Kind is RESP's type byte.
type Kind byte

// The kinds of reply. A nil string or array is Nil.
const (
	Nil     Kind = 0
	Status  Kind = '+'
	Error   Kind = '-'
	Integer Kind = ':'
	String  Kind = '$'
	Array   Kind = '*'
	Push    Kind = '>' // Only after AcceptRESP3. It is read as an Array is.
)

// Bounds on a reply, above anything that the tools ask for.
const (
	maxLength   = 16 << 20
	maxElements = 1 << 20
	bufferBytes = 64 << 10
)

// ErrMalformed says that the server's bytes are no reply. The connection is then unusable.
var ErrMalformed = errors.New("not RESP2")

// AppendCommand encodes a command.
func AppendCommand(b []byte, words ...string) []byte {
	b = append(strconv.AppendInt(append(b, byte(Array)), int64(len(words)), 10), "\r\n"...)
	for _, word := range words {
		b = append(strconv.AppendInt(append(b, byte(String)), int64(len(word)), 10), "\r\n"...)
		b = append(append(b, word...), "\r\n"...)
	}
	return b
}

// Reply is a RESP value, or the head of an array.
type Reply struct {
	Kind   Kind
	Number int64  // An integer, or the length of a string or an array.
	Text   []byte // A string, a status, an error, or an integer's digits.
}

// Reader reads replies, and allocates nothing for them.
type Reader struct {
	in    *bufio.Reader
	text  []byte
	resp3 bool
}

// NewReader returns a Reader with a buffer of its own.
func NewReader(r io.Reader) *Reader { return &Reader{in: bufio.NewReaderSize(r, bufferBytes)} }

// AcceptRESP3 lets Next read pushes and nulls too, and a map as an array of its keys and values.
func (r *Reader) AcceptRESP3() { r.resp3 = true }

// Next reads one value, whose Text is valid until the next call. An array's
// elements are the values that follow.
func (r *Reader) Next() (Reply, error) {
	line, err := r.in.ReadSlice('\n')
	if err != nil {
		return Reply{}, err
	}
	kind, text := Kind(line[0]), bytes.TrimSuffix(line[1:], []byte("\r\n"))
	if kind == Status || kind == Error {
		return Reply{Kind: kind, Text: text}, nil
	}
	if r.resp3 && kind == '_' {
		return Reply{}, nil
	}
	number, err := strconv.ParseInt(string(text), 10, 64)
	if r.resp3 && kind == '%' {
		kind, number = Array, 2*number
	}
	switch {
	case err != nil:
	case kind == Integer:
		return Reply{Kind: kind, Number: number, Text: text}, nil
	case number == -1 && (kind == String || kind == Array):
		return Reply{}, nil
	case number < 0:
	case (kind == Array || r.resp3 && kind == Push) && number <= maxElements:
		return Reply{Kind: kind, Number: number}, nil
	case kind == String && number <= maxLength:
		whole := int(number) + len("\r\n")
		r.text = slices.Grow(r.text[:0], whole)[:whole]
		_, err = io.ReadFull(r.in, r.text)
		return Reply{Kind: kind, Number: number, Text: r.text[:number]}, err
	}
	return Reply{}, fmt.Errorf("%w: %q", ErrMalformed, line)
}
