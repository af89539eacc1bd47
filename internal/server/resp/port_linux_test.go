package resp

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/link"
)

// Package admit tests a port's pace in virtual time. These tests show that real ports have it.

// giveUpAt stops a server, and has clients send it a command and give up. It returns how many the kernel has kept out.
func giveUpAt(server *devcluster.Process, addr string) int {
	const clients = 100
	server.Pause()
	defer server.Resume()
	var all sync.WaitGroup
	var keptOut atomic.Int32
	for range clients {
		all.Go(func() {
			socket, err := net.DialTimeout("tcp", addr, 2*quietTime)
			if err != nil {
				keptOut.Add(1)
				return
			}
			defer socket.Close()
			_, _ = io.WriteString(socket, encode("SET", "k", "abandoned"))
			time.Sleep(2 * quietTime)
		})
	}
	all.Wait()
	return int(keptOut.Load())
}

func TestAPortKeepsOutACrowdThatGivesUpAndThenOpensAgain(t *testing.T) {
	t.Parallel()
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, GatewaysPerRegion: 1, Secure: secure})
			node, gateway := cluster.Nodes[3], cluster.Gateways[0]
			for addr, server := range map[string]*devcluster.Process{node.RESP: node.Process, gateway.RESP: gateway.Process} {
				early := dialWriter(t, cluster, addr)
				eventually(t, "the crowd is kept out", func() bool {
					early.play("SET k kept => +OK")
					return giveUpAt(server, addr) > 0
				})
				early.play("GET k => 'kept'")
				eventually(t, "the port is open again", func() bool {
					time.Sleep(time.Second)
					return giveUpAt(server, addr) == 0
				})
			}
		})
	}
}

func TestTheClusterPortKeepsOutACrowdThatGivesUp(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "impatient-crowd-fills-the-cluster-port", "let in every")
	node := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1}).Nodes[3]
	early := dial(t, node.Addr)
	for range 10 {
		early.send(encode("SET", "k", "kept"))
		early.expect("the early client's write", early.receive(), "+OK")
		if giveUpAt(node.Process, node.Addr) > 0 {
			return
		}
	}
	bug.Error("the kernel let in every client")
}

func TestOnlyAClientThatHasGivenUpIsDroppedUnread(t *testing.T) {
	const waited = 3 * quietTime
	for name, test := range map[string]struct {
		caller       link.Caller
		secure, want bool
	}{
		"it waits":                     {caller: link.Caller{Silent: waited}},
		"it has timed out":             {caller: link.Caller{Gone: true, Silent: waited}, want: true},
		"it has reset":                 {caller: link.Caller{Gone: true, Reset: true}, want: true},
		"a script has sent all it has": {caller: link.Caller{Gone: true, Silent: waited, Unheard: waited}},
		"it left before its handshake": {caller: link.Caller{Gone: true}, secure: true, want: true},
	} {
		if got := (&port{secure: test.secure}).isAbandoned(test.caller); got != test.want {
			t.Errorf("%s: it is dropped: %v", name, got)
		}
	}
}
