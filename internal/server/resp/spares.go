package resp

import "sync"

const (
	maxSpares = 64
	// spareBytes leaves room for the reply that crosses flushBytes.
	spareBytes = flushBytes + 8<<10
)

// spares are the buffers that deep pipelines collect their replies in. In a crowd, a
// connection's own buffer is small and has left the processor's caches by its next turn.
// The spare that was given back last is neither.
type spares struct {
	mu   sync.Mutex
	free [][]byte
	lent int
}

// take returns nil if too many are lent, as to clients that do not read.
func (s *spares) take() (buf []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lent == maxSpares {
		return nil
	}
	s.lent++
	if n := len(s.free); n > 0 {
		buf, s.free = s.free[n-1], s.free[:n-1]
		return buf
	}
	return make([]byte, 0, spareBytes)
}

func (s *spares) give(buf []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free, s.lent = append(s.free, buf), s.lent-1
}

// borrowSpare moves the replies to a spare until the next flush, if there is one.
func (c *conn) borrowSpare() {
	if c.spare != nil {
		return
	}
	if c.spare = c.server.spares.take(); c.spare != nil {
		c.ownBuf, c.out.Buf = c.out.Buf, append(c.spare, c.out.Buf...)
	}
}

// returnSpare follows a flush.
func (c *conn) returnSpare() {
	if c.spare == nil {
		return
	}
	if cap(c.out.Buf) > spareBytes {
		c.ownBuf = c.out.Buf // So that shrink learns of the large answer.
	}
	c.server.spares.give(c.spare)
	c.out.Buf, c.spare, c.ownBuf = c.ownBuf, nil, nil
}
