package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/wire"
)

func connPair(t *testing.T) (*Conn, *Conn) {
	l := listen(t)
	dialled, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	accepted, err := l.Accept()
	must(t, err)
	a, b := NewConn(dialled), NewConn(accepted)
	t.Cleanup(func() { a.Close(); b.Close() })
	return a, b
}

func TestConcurrentSendsStayWholeThroughASpill(t *testing.T) {
	a, b := connPair(t)
	const senders, each = 8, 200
	size := func(i int) int { return 8 + i*7919%30_000 }
	var sending sync.WaitGroup
	for s := range senders {
		sending.Go(func() {
			for i := s * each; i < (s+1)*each; i++ {
				if err := a.Send(numbered(i, size(i))); err != nil {
					t.Error(err)
				}
			}
		})
	}
	sending.Wait() // Nothing has been read, so Send did not block.
	if a.Backlog() == 0 {
		t.Fatal("nothing spilled")
	}
	drained := make(chan error, 1)
	go func() { drained <- a.WaitBacklog(t.Context(), 0); a.Close() }()
	var seen [senders]int
	for range senders * each {
		frame, err := b.ReadFrame()
		must(t, err)
		i := int(binary.BigEndian.Uint64(frame))
		if i%each != seen[i/each] || !bytes.Equal(frame, numbered(i, size(i))) {
			t.Fatalf("frame %d is out of order or damaged", i)
		}
		seen[i/each]++
	}
	must(t, next(t, drained))
	if _, err := b.ReadFrame(); !errors.Is(err, io.EOF) || b.in != nil {
		t.Fatalf("got %v with a buffer of %d, want EOF and none", err, cap(b.in))
	}
}

func TestSendClosesPastTheHardBound(t *testing.T) {
	a, _ := connPair(t)
	if err := a.Send(make([]byte, wire.MaxFrameBytes+1)); !errors.Is(err, ErrFrameTooLarge) {
		t.Fatalf("got %v, want ErrFrameTooLarge", err)
	}
	var err error
	for frame := make([]byte, 1<<20); err == nil && a.Backlog() <= 2*MaxBacklogBytes; {
		err = a.Send(frame)
	}
	if _, readErr := a.ReadFrame(); !errors.Is(err, ErrBacklog) || !errors.Is(readErr, ErrBacklog) {
		t.Fatalf("got %v and %v, want ErrBacklog", err, readErr)
	}
	eventually(t, "the backlog is freed", func() bool { return a.Backlog() == 0 })
}

// scripted gives its input a few bytes at a time.
type scripted struct {
	net.Conn
	input io.Reader
	step  int
}

func (s scripted) Read(p []byte) (int, error) { return s.input.Read(p[:min(len(p), s.step)]) }

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02hi\x00\x00\x00\x00\x00\x00\x00\x01"), uint16(2))
	f.Add([]byte("\x00\xff\xff\xffshort"), uint16(100))
	f.Add([]byte("\xff\xff\xff\xff"), uint16(0))
	f.Fuzz(func(t *testing.T, input []byte, step uint16) {
		c := NewConn(scripted{input: bytes.NewReader(input), step: int(step) + 1})
		for rest := input; ; {
			frame, err := c.ReadFrame()
			if cap(c.in) > max(chunkBytes, 4*len(input)) {
				t.Fatalf("%d bytes of input took %d of memory", len(input), cap(c.in))
			}
			whole := len(rest) >= lengthBytes && int(binary.BigEndian.Uint32(rest)) <= len(rest)-lengthBytes
			if whole != (err == nil) {
				t.Fatalf("got %v at %q", err, rest)
			}
			if !whole {
				return
			}
			end := lengthBytes + int(binary.BigEndian.Uint32(rest))
			if !bytes.Equal(frame, rest[lengthBytes:end]) {
				t.Fatalf("got %q at %q", frame, rest)
			}
			rest = rest[end:]
		}
	})
}

// FuzzReorder feeds sequence numbers in any order, with repeats and gaps.
func FuzzReorder(f *testing.F) {
	f.Add([]byte{2, 0, 2, 1, 1, 5, 3})
	f.Fuzz(func(t *testing.T, order []byte) {
		var got []byte
		l := &merger{conns: []*Conn{nil}}
		l.init(t.Context(), func(frames [][]byte) { got = append(got, bytes.Join(frames, nil)...) })
		for _, i := range order {
			must(t, l.place(sessionID{}, append(binary.BigEndian.AppendUint64(nil, uint64(i)), i)))
			l.deliver()
		}
		var want []byte
		for i := 0; i < 256 && bytes.Contains(order, []byte{byte(i)}); i++ {
			want = append(want, byte(i))
		}
		if !bytes.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
