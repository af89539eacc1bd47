package depot

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"os"
)

// Spool is a file in $TMPDIR that has no name, and so ends with its process. It is encrypted with a key
// that is only in memory. It has one writer, beside which any goroutine may call ReadAt.
type Spool struct {
	file *os.File
	key  cipher.Block
	size int64
}

// NewSpool returns an empty one.
func NewSpool() (*Spool, error) {
	file, err := os.CreateTemp("", "cascade-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	var secret [32]byte
	rand.Read(secret[:])
	key, _ := aes.NewCipher(secret[:]) // The length is valid.
	return &Spool{file: file, key: key}, nil
}

// streamAt returns the key stream from an offset on.
func (s *Spool) streamAt(offset int64) cipher.Stream {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[aes.BlockSize/2:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(s.key, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	return stream
}

// Write appends.
func (s *Spool) Write(b []byte) (int, error) {
	n, err := cipher.StreamWriter{S: s.streamAt(s.size), W: s.file}.Write(b)
	s.size += int64(n)
	return n, err
}

// ReadAt implements io.ReaderAt.
func (s *Spool) ReadAt(b []byte, offset int64) (int, error) {
	n, err := s.file.ReadAt(b, offset)
	s.streamAt(offset).XORKeyStream(b, b[:n])
	return n, err
}

// Contents returns what has been written so far.
func (s *Spool) Contents() *io.SectionReader { return io.NewSectionReader(s, 0, s.size) }

// Close deletes the file, if there is one.
func (s *Spool) Close() {
	if s != nil {
		_ = s.file.Close()
	}
}
