package node

import (
	"context"

	"github.com/cascade-kv/cascade/internal/net/link"
)

// clientServer serves each Go client within the memory that they share. A forwarder
// that has shown a server's certificate is never hung up on.
func (n *node) clientServer(ctx context.Context) func(*link.Conn, link.Hello) {
	held := link.NewHoldings(memoryOf(n.Options).inTransit())
	return func(conn *link.Conn, hello link.Hello) {
		if !hello.Forwarder || n.credentials == nil {
			conn.Defer(held.Count(conn))
		}
		n.serveClient(ctx, conn, hello)
	}
}
