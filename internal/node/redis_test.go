package node

import (
	"bufio"
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/resp"
	"github.com/cascade-kv/cascade/internal/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// unanswered is a router whose calls last until they are given up.
type unanswered struct{ called func() }

func (u unanswered) Do(ctx context.Context, _ *wire.Request, _ route.Plan) route.Result {
	u.called()
	<-ctx.Done()
	return route.Result{Err: &route.Error{Refusal: *wire.Refuse(wire.Unknown, "no answer"), Cause: ctx.Err()}}
}

func holderOfOneShard() *node {
	n := &node{Options: Options{ID: "a"}}
	n.layout.Store(&placement.Layout{Groups: []placement.Group{{Nodes: []shard.NodeID{"a"}}}, Homes: make([]placement.Home, 1)})
	n.reads.init(n, 1)
	return n
}

func TestAStoppingNodeThatIsCutOffGivesUpItsRedisCommands(t *testing.T) {
	t.Parallel()
	n, called := holderOfOneShard(), make(chan struct{})
	server := resp.NewServer(resp.Options{Shards: 1, Local: &n.reads, Router: unanswered{sync.OnceFunc(func() { close(called) })}, Timeout: time.Hour})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := io.WriteString(client, "SET k v\r\n"); err != nil {
		t.Fatal(err)
	}
	<-called
	n.drainingSince = time.Now().Add(-drainLimit)
	go n.closeRedis(server)
	_ = client.SetReadDeadline(time.Now().Add(30 * time.Second))
	if reply, err := bufio.NewReader(client).ReadString('\n'); !strings.HasPrefix(reply, "-UNKNOWN") {
		t.Errorf("got %q, %v", reply, err)
	}
}

func TestANodeWithAProofOrWithoutShardsIsNotCutOff(t *testing.T) {
	fed, idle := holderOfOneShard(), holderOfOneShard()
	fed.reads.Readable(0, 1, provenAt(clock.Now().Add(time.Hour)))
	idle.ID = "b"
	if fed.cutOff() || idle.cutOff() {
		t.Errorf("cut off with a proof: %t, without shards: %t", fed.cutOff(), idle.cutOff())
	}
}
