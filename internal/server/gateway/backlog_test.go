package gateway

import (
	"bytes"
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/lab/respclient"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Each client sends reads without waiting for replies. The test ends at the first read that is refused or served late.
func TestAGatewayPastItsCapacityRefusesRedisClients(t *testing.T) {
	const clients, reads, late = 32, 100_000, time.Second
	bug := knownbug.Sometimes(t, "gateway-refuses-no-redis-client", "and none was refused")
	addr := startScripted(t, func(shard.NodeID, *wire.Request, *wire.Response) bool { return true })
	pipeline := bytes.Repeat(respclient.AppendCommand(nil, "GET", "k"), reads)
	ctx, cancel := context.WithTimeout(t.Context(), 3*late)
	var all sync.WaitGroup
	defer all.Wait()
	defer cancel()
	var verdict sync.Once
	for range clients {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		offered := time.Now()
		all.Go(func() { _, _ = conn.Write(pipeline) }) // The test's end cuts it off.
		all.Go(func() {
			replies := respclient.NewReader(conn)
			for range reads {
				reply, err := replies.Next()
				waited := time.Since(offered)
				switch {
				case err != nil:
					return
				case reply.Kind == respclient.Error:
					verdict.Do(cancel)
				case waited > late:
					verdict.Do(func() { bug.Errorf("a read was served after %v, and none was refused", waited) })
					cancel()
				}
			}
		})
	}
	all.Wait()
}
