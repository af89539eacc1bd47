package resp

import (
	"crypto/tls"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// Python's asyncio leaves its socket open until the server has ended TLS too.
func TestAWriteWhoseClientEndsOnlyTLSDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true, Secure: true})
	follower := cluster.Nodes[3]
	other := dialWriter(t, cluster, cluster.Nodes[0].RESP)
	dialWriter(t, cluster, follower.RESP).play("SET warm 1 => +OK")
	clients := map[string]*client{}
	for key := range strings.FieldsSeq("a b c d") {
		clients[key] = dialWriter(t, cluster, follower.RESP)
	}
	if err := follower.SetFaults(muteToAll(cluster)); err != nil {
		t.Fatal(err)
	}
	for key, c := range clients {
		c.send("SET " + key + " old\r\n")
	}
	time.Sleep(3 * quietTime) // Their timeout.
	for _, c := range clients {
		if err := c.Conn.(*tls.Conn).CloseWrite(); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(10 * quietTime) // Far beyond the grace.
	for key := range clients {
		other.play("SET " + key + " new => +OK")
	}
	if err := follower.SetFaults(fault.Rules{}); err != nil {
		t.Fatal(err)
	}
	for key, c := range clients {
		c.receive() // Its write has ended, one way or another.
		if got := other.do("GET %s", key); got != "'new'" {
			t.Errorf("%s ended as %s", key, got)
		}
	}
}

func TestAPipelineWhoseClientEndsOnlyTLSDoesNotUndoALaterWrite(t *testing.T) {
	t.Parallel()
	for name, pipeline := range map[string]string{
		"the end lies behind more than one read": "SET a old\r\n" + strings.Repeat("SET filler "+strings.Repeat("v", 100)+"\r\n", 60),
		"the write waits behind a read":          "GET b\r\nPING\r\nSET a old\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true, Secure: true})
			follower := cluster.Nodes[3]
			other, c := dialWriter(t, cluster, cluster.Nodes[0].RESP), dialWriter(t, cluster, follower.RESP)
			c.play("SET warm 1 => +OK")
			if err := follower.SetFaults(muteToAll(cluster)); err != nil {
				t.Fatal(err)
			}
			c.send(pipeline)
			time.Sleep(2 * quietTime) // Its timeout.
			_ = c.Conn.(*tls.Conn).CloseWrite()
			time.Sleep(2 * quietTime)
			other.play("SET a new => +OK")
			if err := follower.SetFaults(fault.Rules{}); err != nil {
				t.Fatal(err)
			}
			_, _ = io.Copy(io.Discard, c.replies) // Until its writes have ended, one way or another.
			other.play("GET a => 'new'")
		})
	}
}

// The node's first read after its stall is fresh, but takes only the start of what has waited.
func TestAPipelineThatEndedTLSDuringAStallDoesNotUndoALaterWrite(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Secure: true})
	follower := cluster.Nodes[3]
	other, c := dialWriter(t, cluster, cluster.Nodes[0].RESP), dialWriter(t, cluster, follower.RESP)
	c.play("SET warm 1 => +OK")
	follower.Pause()
	c.send("SET a old\r\n" + strings.Repeat("SET filler "+strings.Repeat("v", 100)+"\r\n", 300))
	time.Sleep(3 * quietTime) // Its timeout.
	_ = c.Conn.(*tls.Conn).CloseWrite()
	time.Sleep(2 * quietTime)
	other.play("SET a new => +OK")
	follower.Resume()
	_, _ = io.Copy(io.Discard, c.replies) // Until its writes have ended, one way or another.
	other.play("GET a => 'new'")
}
