package link

import (
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
)

func TestTheSlowestClientGivesWayToAPromptOne(t *testing.T) {
	const frameBytes = 1 << 20
	held := NewHoldings(frameBytes * 5 / 2)
	frame := append(binary.BigEndian.AppendUint32(nil, frameBytes), make([]byte, frameBytes)...)
	send := func(bytes int) (client net.Conn, outcome chan error) {
		client, server := net.Pipe()
		t.Cleanup(func() { client.Close() })
		c, outcome := NewConn(server), make(chan error, 1)
		go serveCounted(held, c, func() {
			_, err := c.ReadFrame()
			outcome <- err
		})
		_, err := client.Write(frame[:bytes])
		must(t, err)
		return client, outcome
	}
	_, slowest := send(len(frame) - 1)
	slowClient, slow := send(len(frame) - 1)
	_, prompt := send(len(frame))
	must(t, next(t, prompt))
	if next(t, slowest) == nil {
		t.Error("the slowest client's frame arrived")
	}
	_, err := slowClient.Write([]byte{0})
	must(t, err)
	must(t, next(t, slow))
}

func TestNoFrameGrowsWhileEvictedOnesLinger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameBytes, clients = 1 << 20, 20
		held := NewHoldings(4 * frameBytes)
		frame := append(binary.BigEndian.AppendUint32(nil, frameBytes), make([]byte, frameBytes)...)
		var arrived atomic.Int32
		turn := make(chan struct{})
		send := func() {
			client, server := net.Pipe()
			t.Cleanup(func() { client.Close() })
			c := NewConn(server)
			go serveCounted(held, c, func() {
				if _, err := c.ReadFrame(); err == nil {
					arrived.Add(1)
					<-turn
				}
			})
			go func() { _, _ = client.Write(frame) }()
			synctest.Wait()
		}
		for range clients {
			send()
		}
		if kept := arrived.Load(); kept > 5 {
			t.Errorf("%d frames are kept, with room for four and a quarter of that", kept)
		}
		close(turn)
		synctest.Wait()
		before := arrived.Load()
		if send(); arrived.Load() != before+1 || held.total != 0 || held.lingering != 0 {
			t.Errorf("afterwards %d frames arrived, %d bytes are held, and %d linger", arrived.Load()-before, held.total, held.lingering)
		}
	})
}

// crowd has many clients send a frame that fits a chunk, less its last bytes. Each that arrives is served for a millisecond.
func crowd(t *testing.T, held *Holdings, clients, withheld int) (open, served, peak *atomic.Int32) {
	return crowdOf(t, held, clients, chunkBytes/2, withheld)
}

func crowdOf(t *testing.T, held *Holdings, clients, frameBytes, withheld int) (open, served, peak *atomic.Int32) {
	frame := append(binary.BigEndian.AppendUint32(nil, uint32(frameBytes)), make([]byte, frameBytes-withheld)...)
	open, served, peak = new(atomic.Int32), new(atomic.Int32), new(atomic.Int32)
	var inHand atomic.Int32
	turn := make(chan struct{}, 1)
	for range clients {
		client, server := net.Pipe()
		t.Cleanup(func() { client.Close() })
		c := NewConn(server)
		open.Add(1)
		go serveCounted(held, c, func() {
			defer open.Add(-1)
			if _, err := c.ReadFrame(); err == nil {
				inHand.Add(1)
				turn <- struct{}{}
				time.Sleep(time.Millisecond)
				if peak.Store(max(peak.Load(), inHand.Add(-1)+1)); !c.Evicted() {
					served.Add(1)
				}
				<-turn
			}
		})
		go func() { _, _ = client.Write(frame) }()
		synctest.Wait()
	}
	return open, served, peak
}

func TestACrowdsFramesWaitInTheirSockets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks, clients = 16, 200
		_, served, peak := crowd(t, NewHoldings(chunks*chunkBytes), clients, 0)
		if time.Sleep(time.Second); served.Load() != clients || peak.Load() > chunks {
			t.Errorf("%d of %d were served, with %d in memory at once", served.Load(), clients, peak.Load())
		}
	})
}

func TestLargeFramesWaitInLineAndEvictNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameBytes, room, clients = 1 << 19, 8, 100
		_, served, peak := crowdOf(t, NewHoldings(room*frameBytes), clients, frameBytes, 0)
		if time.Sleep(time.Second); served.Load() != clients || peak.Load() > room {
			t.Errorf("%d of %d were served, with %d in memory at once", served.Load(), clients, peak.Load())
		}
	})
}

func TestSlowButSteadyUploadsEvictNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameBytes, room, clients, pieces = 1 << 19, 4, 12, 20
		held, frame := NewHoldings(room*frameBytes), append(binary.BigEndian.AppendUint32(nil, frameBytes), make([]byte, frameBytes)...)
		var arrived atomic.Int32
		var all sync.WaitGroup
		for range clients {
			client, server := net.Pipe()
			c := NewConn(server)
			all.Go(func() {
				serveCounted(held, c, func() {
					if _, err := c.ReadFrame(); err == nil {
						arrived.Add(1)
					}
				})
			})
			all.Go(func() {
				for piece := range slices.Chunk(frame, frameBytes/pieces) {
					time.Sleep(2 * time.Second / pieces)
					_, _ = client.Write(piece)
				}
			})
		}
		if all.Wait(); arrived.Load() != clients {
			t.Errorf("%d of %d frames arrived", arrived.Load(), clients)
		}
	})
}

func TestStalledLargeFramesHoldNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameBytes, room = 1 << 19, 8
		held := NewHoldings(room * frameBytes)
		stalled, _, _ := crowdOf(t, held, 100, frameBytes, 1)
		_, served, _ := crowdOf(t, held, 1, frameBytes, 0)
		if time.Sleep(placesStuckAfter + 2*time.Millisecond); served.Load() != 1 || stalled.Load() > room {
			t.Errorf("%d prompt clients were served, and %d stalled ones are kept", served.Load(), stalled.Load())
		}
	})
}

func TestAStalledCrowdIsBoundedAndHoldsNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks = 16
		held := NewHoldings(chunks * chunkBytes)
		stalled, _, _ := crowd(t, held, 200, 1)
		time.Sleep(time.Second)
		_, served, _ := crowd(t, held, 1, 0)
		if time.Sleep(2 * time.Millisecond); served.Load() != 1 || stalled.Load() > 2*chunks {
			t.Errorf("%d prompt clients were served, and %d stalled ones are kept", served.Load(), stalled.Load())
		}
	})
}

func TestOnlyAServerIsBelievedToBeAForwarder(t *testing.T) {
	master, believed := authtest.Init(t), make(chan bool, 1)
	node := newTestNet(t).start("a", "", with(t, master.Server(auth.Node)), func(o *Options) {
		o.Client = func(_ *Conn, h Hello) { believed <- h.Forwarder || h.Router }
	})
	for dir, want := range map[string]bool{master.Client("read-only"): false, master.Client("admin"): false, master.Server(auth.Node): true} {
		c, _, err := DialClient(t.Context(), node.addr, ClientOptions{Forwarder: true, Router: true, Credentials: authtest.Load(t, dir)})
		must(t, err)
		if got := next(t, believed); got != want {
			t.Errorf("with %s, the claim was believed: %v", dir, got)
		}
		c.Close()
	}
}

func TestABundlesEarlyPiecesAreCounted(t *testing.T) {
	const limit = maxEarlyBytes / 8
	for name, faults := range map[string]func(*Options){"plain": func(*Options) {}, "with faults": new(testFaults).install} {
		t.Run(name, func(t *testing.T) {
			held, ended := NewHoldings(limit), make(chan struct{})
			node := newTestNet(t).start("a", "east", faults, func(o *Options) {
				o.Client = func(c *Conn, h Hello) {
					serveCounted(held, c, func() { echoFrames(c, h) })
					close(ended)
				}
			})
			c := dialBundle(t, node.addr)
			b := c.socket.Conn.(*bundle)
			b.mu.Lock()
			b.out.sequence++ // The first piece never comes.
			b.mu.Unlock()
			_ = c.Send(make([]byte, 2*limit)) // The node may hang up before it has all.
			next(t, ended)
		})
	}
}

func serveCounted(all *Holdings, c *Conn, serve func()) {
	defer all.Count(c)()
	serve()
}
