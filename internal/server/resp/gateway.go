package resp

import (
	"context"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has what a gateway's server does differently.

// noCopy is the Local of a gateway.
type noCopy struct{}

var noCopyResponse = wire.Response{Refusal: *wire.Refuse(wire.NoCopy, "a gateway holds no shard; send LOCAL reads to a node")}

func (noCopy) Applied(shard.ID) shard.Position                        { return 0 }
func (noCopy) AwaitProofs(context.Context, []shard.ID, shard.Instant) {}

func (noCopy) TryRead(*wire.Request, shard.Instant, *wire.Response, *state.Arena) bool { return false }

func (noCopy) Read(context.Context, *wire.Request, shard.Instant) *wire.Response {
	return &noCopyResponse
}

// settleKind fills in the options that depend on whether the server is a gateway's.
func (o *Options) settleKind() {
	if o.Gateway {
		o.Local, o.ReadOnly = noCopy{}, o.MaxAge > 0 && !o.Pooled
	} else {
		o.MaxAge = shard.MaxAge
	}
}

// handOver lets Options.GoClient serve the connection, if it is such a client's, and reports whether it was.
func (c *conn) handOver() bool {
	serve := c.server.opts.GoClient
	if serve == nil || c.stream.cursor() > 0 || !link.StartsGreeting(c.stream.unread()) {
		return false
	}
	c.seat.stop()
	c.card.identity.Store(nil)
	first := c.stream.unread()
	c.handedOver, c.workspace, c.stream.buf = true, nil, nil
	serve(c.stream.socket, first, func() {
		c.login.access = auth.ReadOnly // So that its address counts as known. It runs no command.
		c.stopWaiting()
	}, c.end)
	return true
}
