package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func exchange(t *testing.T, from, to *testNode, lane wire.Lane) {
	t.Helper()
	from.Send(to.options.Self, lane, []byte("hello"))
	if got := next(t, to.frames); string(got) != "hello" {
		t.Fatalf("got %q, want hello", got)
	}
}

func TestLanesKeepOrderNearAndOverLossyLinks(t *testing.T) {
	for _, region := range []shard.Region{"east", "west"} {
		for lane := range wire.Lanes {
			n := newTestNet(t)
			n.wan = twoRegions(20, 2)
			a, b := n.start("a", "east"), n.start("b", region)
			size := func(i int) int { return []int{8, 300, 5000, 70_000}[i%4] }
			for i := range 240 {
				a.Send("b", lane, numbered(i, size(i)))
			}
			for i := range 240 {
				if !bytes.Equal(next(t, b.frames), numbered(i, size(i))) {
					t.Fatalf("%s, lane %d: frame %d is wrong", region, lane, i)
				}
			}
			for _, frame := range [][]byte{{}, make([]byte, wire.MaxFrameBytes)} {
				if a.Send("b", lane, frame); len(next(t, b.frames)) != len(frame) {
					t.Fatalf("a frame of %d bytes changed size", len(frame))
				}
			}
			exchange(t, a, b, lane) // No duplicate came first.
		}
	}
}

func TestDownWhenEitherDirectionClosesOrADialIsRefused(t *testing.T) {
	n := newTestNet(t)
	n.wan = twoRegions(10, 0)
	sender, receiver, stranger := n.start("s", "east"), n.start("r", "west"), n.start("x", "east")
	victim := n.start("v", "east")
	exchange(t, sender, victim, wire.Live)
	exchange(t, victim, receiver, wire.Live)
	victim.Close()
	stranger.Send("v", wire.Control, nil)
	for _, node := range []*testNode{sender, receiver, stranger} {
		if got := next(t, node.downs); got != "v" {
			t.Fatalf("%s is down, want v", got)
		}
	}
	revived := n.start("v", "east")
	eventually(t, "frames reach the restarted peer", func() bool {
		sender.Send("v", wire.Live, nil)
		return len(revived.frames) > 0
	})
	exchange(t, revived, receiver, wire.Live)
}

func connected(l *outLane) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.session != nil
}

func TestIdleCloseIsNotADeath(t *testing.T) {
	n := newTestNet(t)
	n.wan, n.tuning.idleAfter = twoRegions(10, 0), 100*time.Millisecond
	a, b := n.start("a", "east"), n.start("b", "west")
	for range 2 {
		exchange(t, a, b, wire.Live)
		eventually(t, "the lane closes", func() bool { return !connected(&a.peer("b").out[wire.Live]) })
		eventually(t, "the peer lets go", func() bool { return len(b.accepted[KindPeer]) == 0 })
	}
	expectNone(t, a.downs)
	expectNone(t, b.downs)
}

func TestPeerThatDoesNotReadIsBoundedAndNotDown(t *testing.T) {
	n := newTestNet(t)
	resume, pings := make(chan struct{}), make(chan struct{}, 1)
	a := n.start("a", "east")
	b := n.start("b", "east", func(o *Options) {
		o.Deliver = func(_ shard.NodeID, frames [][]byte) {
			if len(frames[0]) == 0 {
				pings <- struct{}{}
				return
			}
			select {
			case <-resume:
			case <-t.Context().Done():
			}
		}
	})
	frame, lane := make([]byte, 1<<20), &a.peer("b").out[wire.Bulk]
	a.Send("b", wire.Bulk, frame)
	eventually(t, "the lane connects", func() bool { return connected(lane) })
	for range 200 {
		a.Send("b", wire.Bulk, frame)
	}
	if got := a.Backlog("b", wire.Bulk); got < MaxLaneBytes/2 || got > MaxLaneBytes+2*len(frame) {
		t.Fatalf("backlog is %d, want about %d", got, MaxLaneBytes)
	}
	a.Send("b", wire.Control, nil)
	next(t, pings)
	if runtime.GOOS == "linux" {
		eventually(t, "the sender gives up", func() bool { return !connected(lane) })
	}
	close(resume)
	eventually(t, "the receiver notices", func() bool { return len(b.accepted[KindPeer]) == 1 || runtime.GOOS != "linux" })
	expectNone(t, a.downs)
	expectNone(t, b.downs)
}

func TestAbandonedAndOlderSessionsDisturbNothing(t *testing.T) {
	n := newTestNet(t)
	a, b := n.start("a", "east"), n.start("b", "east")
	exchange(t, a, b, wire.Live)
	must(t, a.probe("b"))
	d, err := a.dialerFor("b", KindPeer)
	must(t, err)
	d.hello.Lane, d.hello.Mesh = wire.Live, a.id
	old, err := dialSession(t.Context(), d, n.tuning.near)
	must(t, err)
	old.send([]byte("stale"), awaited)
	old.close()
	expectNone(t, b.downs)
	exchange(t, a, b, wire.Live)
}

func TestPartitionIsSilentAndHeals(t *testing.T) {
	for _, direction := range []string{"mute", "deaf"} {
		t.Run(direction, func(t *testing.T) {
			n, faults := newTestNet(t), new(testFaults)
			a, b := n.start("a", "east", faults.install), n.start("b", "east", faults.install)
			cut := map[string]func(bool){"mute": faults.mute.Store, "deaf": faults.deaf.Store}[direction]
			exchange(t, a, b, wire.Live)
			client, _, err := DialClient(t.Context(), b.addr, ClientOptions{})
			must(t, err)
			defer client.Close()
			stream, err := a.DialStream(t.Context(), "b")
			must(t, err)
			defer stream.Close()

			cut(true)
			a.Send("b", wire.Live, []byte("lost"))
			must(t, client.Send([]byte("held")))
			echoes := make(chan string, 2)
			go func() { frame, _ := client.ReadFrame(); echoes <- string(frame) }()
			go func() {
				_, _ = stream.Write([]byte("held"))
				got, _ := io.ReadAll(io.LimitReader(stream, 4))
				echoes <- string(got)
			}()
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			if _, _, err := DialClient(ctx, b.addr, ClientOptions{}); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("a dial got %v, want a timeout", err)
			}
			expectNone(t, echoes)
			expectNone(t, b.frames)

			cut(false)
			if x, y := next(t, echoes), next(t, echoes); x != "held" || y != "held" {
				t.Fatalf("got %q and %q after healing", x, y)
			}
			exchange(t, a, b, wire.Live)
			if len(a.downs)+len(b.downs) > 0 {
				t.Fatal("a partition was reported as a death")
			}
		})
	}
}

func TestStallAndDelaySpareTheControlLane(t *testing.T) {
	n, faults := newTestNet(t), new(testFaults)
	a, b := n.start("a", "east", faults.install), n.start("b", "east")
	faults.stall.Store(true)
	a.Send("b", wire.Live, []byte("first"))
	exchange(t, a, b, wire.Control)
	expectNone(t, b.frames)
	if a.Backlog("b", wire.Live) == 0 {
		t.Fatal("a stalled frame is not in the backlog")
	}
	const delay = 80 * time.Millisecond
	faults.delay.Store(int64(delay))
	start := time.Now()
	a.Send("b", wire.Live, []byte("second"))
	faults.stall.Store(false)
	if x, y := next(t, b.frames), next(t, b.frames); string(x) != "first" || string(y) != "second" {
		t.Fatalf("got %q then %q", x, y)
	}
	if took := time.Since(start); took < delay {
		t.Fatalf("a frame delayed by %v took %v", delay, took)
	}
}

func TestStreamEndsAfterItsLastByte(t *testing.T) {
	n := newTestNet(t)
	n.wan = twoRegions(10, 1)
	want := numbered(1, 9<<20)
	a := n.start("a", "east")
	n.start("b", "west", func(o *Options) { o.Stream = func(c net.Conn, _ shard.NodeID) { _, _ = c.Write(want) } })
	stream, err := a.DialStream(t.Context(), "b")
	must(t, err)
	defer stream.Close()
	if got, err := io.ReadAll(stream); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("got %d bytes and %v, want %d", len(got), err, len(want))
	}
}

func width(l *outLane) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.session.conns)
}

func TestAFarLiveLaneWidensOnlyWhenBusyAndLosesNothing(t *testing.T) {
	n := newTestNet(t)
	n.wan = twoRegions(20, 2)
	a, b := n.start("a", "east"), n.start("b", "west")
	lane := &a.peer("b").out[wire.Live]
	for range busyFrames - 1 {
		exchange(t, a, b, wire.Live)
	}
	if expectNone(t, b.frames); width(lane) != n.tuning.farStart.size() {
		t.Fatalf("a quiet lane has %d connections", width(lane))
	}
	sent := 0
	send := func() { a.Send("b", wire.Live, numbered(sent, 8+sent%2*5000)); sent++ }
	eventually(t, "the lane widens", func() bool { send(); return width(lane) == n.tuning.far[wire.Live].size() })
	for range 100 {
		send()
	}
	for i := range sent {
		if !bytes.Equal(next(t, b.frames), numbered(i, 8+i%2*5000)) {
			t.Fatalf("frame %d of %d is wrong", i, sent)
		}
	}
	a.Redial("b")
	expectNone(t, b.downs)
}

func TestAMeshShakesNoHandsBeforeItsNodeIsReady(t *testing.T) {
	ready := make(chan struct{})
	node := newTestNet(t).start("a", "east", func(o *Options) { o.AcceptAfter = ready })
	early, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, _, err := DialClient(early, node.addr, ClientOptions{}); err == nil {
		t.Fatal("a client was greeted")
	}
	close(ready)
	c, _, err := DialClient(t.Context(), node.addr, ClientOptions{})
	must(t, err)
	c.Close()
}
