package node

import (
	"context"

	"github.com/cascade-kv/cascade/internal/link"
	"github.com/cascade-kv/cascade/internal/wire"
)

// slowClientShare is the part of the memory that may wait for Go clients.
const slowClientShare = 8

// clientServer serves each Go client within the memory that they share. That always has
// room for the largest frame each way. A forwarder is a node, and is never hung up on.
func (n *node) clientServer(ctx context.Context) func(*link.Conn, link.Hello) {
	held := link.NewHoldings(max(int(memoryOf(n.Options)/slowClientShare), 2*wire.MaxFrameBytes))
	return func(conn *link.Conn, hello link.Hello) {
		if hello.Forwarder {
			n.serveClient(ctx, conn, hello)
		} else {
			held.Serve(conn, func() { n.serveClient(ctx, conn, hello) })
		}
	}
}
