package resp

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/link"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/slots"
)

// A node is paused with a write in its socket, and then goes on.
func TestAWriteThatItsClientGaveUpDoesNotRun(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cluster, hangsUp bool
		pause            time.Duration
		want             string // Empty if the node closes with no reply.
	}{
		"a cluster client has timed out":    {cluster: true, hangsUp: true, pause: 3 * time.Second},
		"ioredis leaves a healthy node":     {cluster: true, hangsUp: true, want: "+OK"},
		"a standalone client has timed out": {hangsUp: true, pause: 3 * time.Second, want: "-UNAVAILABLE ..."},
		"a client still waits":              {pause: time.Minute, want: "+OK"},
		"a script has sent all that it has": {hangsUp: true, want: "+OK"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			c := dial(t, listener.Addr().String())
			socket, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			f := newFake()
			node := newConn(NewServer(Options{Shards: testShards, Local: f, Router: f, Memory: 128 << 20}), socket, 1)
			if test.cluster {
				node.view.owners = loneOwner(t)
			}
			c.send("GET b\r\nSET a old\r\n")
			if test.hangsUp {
				_ = c.Conn.(*net.TCPConn).CloseWrite()
				eventually(t, "the hang-up has come", func() bool { return link.CallerOf(socket).Gone })
			}
			node.gaps.movedAt = clock.Now().Add(-test.pause)
			go node.serve()
			if test.want != "" {
				c.expect("the write", c.receiveMany(2)[1], test.want)
			} else if replies, err := io.ReadAll(c); err != nil || strings.Contains(string(replies), "OK") {
				t.Errorf("got %q, %v", replies, err)
			}
			if stored := f.connect(t).do("GET a") == "'old'"; stored != (test.want == "+OK") {
				t.Errorf("stored: %v", stored)
			}
		})
	}
}

func loneOwner(t *testing.T) *slots.Map {
	layout := &placement.Layout{Nodes: []placement.Node{{ID: "n0"}}, Groups: []placement.Group{{Nodes: []shard.NodeID{"n0"}}}, Homes: make([]placement.Home, testShards)}
	return slots.New(t.Context(), slots.Options{Self: "n0", Now: clock.Now, Layout: func() *placement.Layout { return layout }, Fed: func() bool { return true }})
}
