package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"
)

func dialBundle(t *testing.T, addr string) *Conn {
	t.Helper()
	c, _, err := DialBundle(t.Context(), addr, ClientOptions{Region: "west"})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func expectEchoes(t *testing.T, c *Conn, sizes ...int) {
	t.Helper()
	for i, size := range sizes {
		must(t, c.Send(numbered(i, size)))
	}
	for i, size := range sizes {
		frame, err := c.ReadFrame()
		if must(t, err); !bytes.Equal(frame, numbered(i, size)) {
			t.Fatalf("frame %d came back as another, of %d bytes", i, len(frame))
		}
	}
}

func TestABundleKeepsFramesWholeAndInOrderUnderLoss(t *testing.T) {
	n := newTestNet(t)
	n.wan = twoRegions(20, 5)
	c := dialBundle(t, n.start("a", "east").addr)
	var sizes []int
	for range 20 {
		sizes = append(sizes, 8, 300, 20<<10, 8, chunkBytes, 300<<10)
	}
	expectEchoes(t, c, sizes...)
}

// stallingListener never delivers what arrives on one of its connections after the handshake.
type stallingListener struct {
	net.Listener
	stall    context.Context
	accepted int
}

type stallingConn struct {
	net.Conn
	stall context.Context
}

func (l *stallingListener) Accept() (net.Conn, error) {
	nc, err := l.Listener.Accept()
	if l.accepted++; err == nil && l.accepted == 1 {
		nc = stallingConn{nc, l.stall}
	}
	return nc, err
}

func (c stallingConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || c.stall.Err() == nil {
			return n, err
		}
	}
}

func TestAStalledConnectionHoldsUpNoBundle(t *testing.T) {
	stall, start := context.WithCancel(context.Background())
	defer start()
	a := newTestNet(t).start("a", "east", func(o *Options) { o.Listener = &stallingListener{Listener: o.Listener, stall: stall} })
	c := dialBundle(t, a.addr)
	expectEchoes(t, c, 100)
	start()
	defer time.AfterFunc(patience, func() { c.Close() }).Stop()
	for range 3 * bundleShape.stripes {
		expectEchoes(t, c, 100)
	}
}

func TestABundleEndsWithEitherSide(t *testing.T) {
	ended := make(chan struct{}, 2)
	a := newTestNet(t).start("a", "east", func(o *Options) {
		o.Client = func(c *Conn, h Hello) { echoFrames(c, h); ended <- struct{}{} }
	})
	first, second := dialBundle(t, a.addr), dialBundle(t, a.addr)
	expectEchoes(t, first, 100)
	expectEchoes(t, second, 200)
	first.Close()
	next(t, ended)
	eventually(t, "its places are free", func() bool { return len(a.accepted[KindBundle]) == bundleShape.size() })
	expectEchoes(t, second, 300)
	a.Close()
	if _, err := second.ReadFrame(); !errors.Is(err, io.EOF) {
		t.Fatalf("got %v, want the end", err)
	}
}

func TestABundleDeliversItsLastFrame(t *testing.T) {
	a := newTestNet(t).start("a", "east", func(o *Options) {
		o.Client = func(c *Conn, _ Hello) { _ = c.Send(numbered(1, 1<<20)) }
	})
	frame, err := dialBundle(t, a.addr).ReadFrame()
	if must(t, err); !bytes.Equal(frame, numbered(1, 1<<20)) {
		t.Fatal("the frame was changed")
	}
}

func TestAnUnfinishedBundleIsDropped(t *testing.T) {
	n := newTestNet(t)
	n.tuning.helloTimeout = 500 * time.Millisecond
	a := n.start("a", "east")
	d := ClientOptions{}.dialer(a.addr, KindBundle)
	s, err := dialSession(t.Context(), d, shape{stripes: 1, copies: 2})
	must(t, err)
	defer s.close()
	for _, c := range s.conns {
		if _, err := c.ReadFrame(); !errors.Is(err, io.EOF) {
			t.Fatalf("got %v, want the end", err)
		}
	}
	a.bundles.mu.Lock()
	defer a.bundles.mu.Unlock()
	if len(a.bundles.partial) > 0 {
		t.Fatal("the node still remembers it")
	}
}

// A copy that no later frame carries must still leave, whichever connection is stalled.
func TestADenseStreamOutlastsAStalledConnection(t *testing.T) {
	stall, start := context.WithCancel(context.Background())
	defer start()
	a := newTestNet(t).start("a", "east", func(o *Options) { o.Listener = &stallingListener{Listener: o.Listener, stall: stall} })
	c := dialBundle(t, a.addr)
	expectEchoes(t, c, 100)
	start()
	defer time.AfterFunc(patience, func() { c.Close() }).Stop()
	for range bundleShape.size() {
		expectEchoes(t, c, slices.Repeat([]int{100}, 4*bundleShape.size()+1)...)
	}
}

func TestABundleHandsOverItsSmallPiecesTogether(t *testing.T) {
	b := new(bundle)
	b.Conn, b.arrived = net.Pipe()
	defer b.Conn.Close()
	const size = chunkBytes / 100
	go b.handOver(slices.Repeat([][]byte{make([]byte, size)}, 101))
	for _, want := range []int{100 * size, size} {
		if got, err := b.Conn.Read(make([]byte, 2*chunkBytes)); got != want {
			t.Fatalf("read %d bytes, want %d: %v", got, want, err)
		}
	}
}
