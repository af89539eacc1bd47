package node

import (
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// waitingClient has this many reads asleep on a copy that is fresh, and lacks their position.
func waitingClient(t *testing.T, reads int, deadline shard.Instant) (*client, *link.Conn) {
	n := new(node)
	n.reads.init(n, 1)
	n.reads.lazyFeed.mesh = new(link.Mesh)
	n.reads.Readable(0, 1, freshness.Date{Anchor: clock.Now(), At: clock.Now().Add(time.Hour)})
	here, there := net.Pipe()
	c := &client{ctx: t.Context(), node: n, conn: link.NewConn(here)}
	t.Cleanup(func() { there.Close() })
	c.readRoom.client = c
	for call := range wire.CallID(reads) {
		req := &wire.Request{Call: call + 1, Verb: wire.Get, After: 2, MaxAge: shard.MaxAge}
		if !c.enter(req.Verb, 0) {
			t.Fatal("a read found no place")
		}
		z := &sleeper{wait: newWait(req, clock.Now()), room: &c.readRoom}
		z.deadline, z.bound = deadline, freshness.Bound{After: req.After, MaxAge: req.MaxAge, Arrival: z.arrival}
		c.attend([]*sleeper{z})
	}
	return c, link.NewConn(there)
}

// wantRefused returns how many frames the answers took.
func wantRefused(t *testing.T, conn *link.Conn, reads int) (frames int) {
	answered := map[wire.CallID]bool{}
	for ; len(answered) < reads; frames++ {
		frame, err := conn.ReadFrame()
		for err == nil && len(frame) > 0 {
			var answer wire.Response
			if frame, err = answer.Decode(frame); answer.Code == wire.OK || answered[answer.Call] {
				t.Fatalf("got %+v", answer)
			}
			answered[answer.Call] = true
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return frames
}

func TestReadsWaitWithoutGoroutinesAndShareTheirFrames(t *testing.T) {
	const reads = 4000
	before := runtime.NumGoroutine()
	c, conn := waitingClient(t, reads, clock.Now().Add(time.Hour))
	if more := runtime.NumGoroutine() - before; more > reads/10 {
		t.Errorf("%d reads took %d goroutines", reads, more)
	}
	view := &c.node.reads.copyViews[0]
	view.held.Store(false)
	view.changed.ring()
	if frames := wantRefused(t, conn, reads); frames > reads/4 {
		t.Errorf("%d answers took %d frames", reads, frames)
	}
}

func TestReadsThatRunOutOfTimeAreAnsweredOnceAndLeaveNothingBehind(t *testing.T) {
	const reads = 1000
	c, conn := waitingClient(t, reads, clock.Now().Add(200*time.Millisecond))
	changed := &c.node.reads.copyViews[0].changed
	for range 100 {
		changed.ring()
		time.Sleep(2 * time.Millisecond)
	}
	wantRefused(t, conn, reads)
	next := changed.next()
	next.mu.Lock()
	defer next.mu.Unlock()
	if left := next.sleepers.Len(); left > 0 {
		t.Errorf("%d reads still wait for the next change", left)
	}
}
