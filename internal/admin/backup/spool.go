package backup

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cascade-kv/cascade/internal/admin/depot"
)

// extentBytes are gathered before they go to a spool.
const extentBytes = 128 << 10

// spool is a temporary file, made at its first use. It is safe from any goroutine.
type spool struct {
	mu   sync.Mutex
	file *depot.Spool
}

// extent is where some bytes lie in a spool.
type extent struct{ start, length int64 }

func (s *spool) add(data []byte) (at extent, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		if s.file, err = depot.NewSpool(); err != nil {
			return at, err
		}
	}
	at = extent{s.file.Contents().Size(), int64(len(data))}
	_, err = s.file.Write(data)
	return at, err
}

func (s *spool) read(at extent) ([]byte, error) {
	data := make([]byte, at.length)
	_, err := s.file.ReadAt(data, at.start)
	return data, err
}

func (s *spool) close() { s.file.Close() }

// fields reads varints, and bytes that follow their length. After a failure it is empty.
type fields struct {
	rest []byte
}

func (f *fields) skip(n int) {
	if n < 0 {
		n = len(f.rest)
	}
	f.rest = f.rest[n:]
}

func (f *fields) number() uint64 {
	v, n := protowire.ConsumeVarint(f.rest)
	f.skip(n)
	return v
}

func (f *fields) bytes() []byte {
	b, n := protowire.ConsumeBytes(f.rest)
	f.skip(n)
	return b
}
