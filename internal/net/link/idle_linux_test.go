package link

import (
	"bytes"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
)

func TestAnAttendedConnectionIdlesWithoutAGoroutine(t *testing.T) {
	master := authtest.Init(t)
	for name, credentials := range map[string]*auth.Credentials{"plain": nil, "TLS": authtest.Load(t, master.Server(auth.Node))} {
		t.Run(name, func(t *testing.T) {
			ended := make(chan struct{})
			node := newTestNet(t).start("a", "", func(o *Options) {
				o.Credentials, o.Client = credentials, func(c *Conn, _ Hello) {
					c.Defer(func() { close(ended) })
					c.Attend(func() bool { return echoAttended(c) })
				}
			})
			client, _, err := DialClient(t.Context(), node.addr, ClientOptions{Credentials: credentials})
			must(t, err)
			idle := func() bool {
				stacks := make([]byte, 1<<20)
				return !bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("echoAttended"))
			}
			eventually(t, "a new connection is parked", idle)
			for _, size := range []int{1, chunkBytes - lengthBytes, 3 * chunkBytes} {
				frame := bytes.Repeat([]byte{7}, size)
				// An event for bytes that have been read already may keep a goroutine until the next frame.
				eventually(t, "it is parked after a frame", func() bool {
					must(t, client.Send(frame))
					if got, err := client.ReadFrame(); err != nil || !bytes.Equal(got, frame) {
						t.Fatalf("%d bytes came back as %d: %v", size, len(got), err)
					}
					time.Sleep(time.Millisecond)
					return idle()
				})
			}
			client.Close()
			<-ended
		})
	}
}

func echoAttended(c *Conn) bool {
	frame, err := c.ReadFrame()
	return err == nil && c.Send(frame) == nil
}

// Small frames are echoed at once. Large ones, and those that come in parts, must reach the second stage whole and in order.
func TestFramesPassBothStagesInOrder(t *testing.T) {
	master := authtest.Init(t)
	for name, credentials := range map[string]*auth.Credentials{"plain": nil, "TLS": authtest.Load(t, master.Server(auth.Node))} {
		t.Run(name, func(t *testing.T) {
			const small = 100
			var atOnce atomic.Int32
			node := newTestNet(t).start("a", "", func(o *Options) {
				o.Credentials, o.Client = credentials, func(c *Conn, _ Hello) {
					c.Attend(func() bool { return echoAttended(c) })
					c.AttendAtOnce(func() bool {
						for frame := c.FrameAtHand(small); frame != nil; frame = c.FrameAtHand(small) {
							atOnce.Add(1)
							_ = c.Send(frame) // The client misses it.
						}
						return !c.Buffered()
					})
				}
			})
			client, _, err := DialClient(t.Context(), node.addr, ClientOptions{Credentials: credentials})
			must(t, err)
			defer client.Close()
			sizes, sent := []int{8, small, 8, small + 1, scrapBytes - lengthBytes, 8, scrapBytes, chunkBytes, 8, 8, 8}, 0
			for round := 0; round < 300 || atOnce.Load() == 0; round++ {
				first := sent
				for range 1 + round%3 {
					must(t, client.Send(numbered(sent, sizes[sent%len(sizes)])))
					sent++
				}
				for i := first; i < sent; i++ {
					if got, err := client.ReadFrame(); err != nil || !bytes.Equal(got, numbered(i, sizes[i%len(sizes)])) {
						t.Fatalf("frame %d came back with %d bytes: %v", i, len(got), err)
					}
				}
			}
		})
	}
}
