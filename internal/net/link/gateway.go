package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A gateway has no Mesh. Its Go clients come to its Redis port, which takes them through TLS and
// counts them as it does any other client, and hands them over at their first byte.

// FromGateway reports that a gateway sent the greeting. Only a node has a name.
func (w Welcome) FromGateway() bool { return w.Node == "" }

// StartsGreeting reports that a connection's first bytes are a Go client's.
func StartsGreeting(first []byte) bool { return len(first) > 0 && first[0] == magic[0] }

// Gateway is what a gateway tells its Go clients, and asks of them.
type Gateway struct {
	Cluster   shard.ClusterID
	Region    shard.Region
	Zone      shard.Zone
	Machine   shard.MachineID
	TimeOfDay func() shard.WallTime
	Callers   *auth.Credentials // Checks their tokens. Nil lets everyone do everything.
}

// Serve greets a client that has sent its first bytes, and calls serve unless it is refused, as a Mesh calls
// Options.Client. The connection also closes when the client's token is withdrawn. Either way, ended follows.
func (g Gateway) Serve(nc net.Conn, first []byte, serve func(*Conn, Hello), ended func()) {
	_ = nc.SetDeadline(time.Now().Add(handshakeTimeout)) // If it is closed, the read says so.
	hello, err := readGreeting[Hello](io.MultiReader(bytes.NewReader(first), nc))
	if err == nil {
		err = g.admit(&hello)
	}
	if err == nil {
		err = writeGreeting(nc, Welcome{
			Cluster: g.Cluster, Region: g.Region, Zone: g.Zone, Machine: g.Machine, Version: hello.Version, Level: shard.NewestLevel,
			Clock: clock.Now(), Wall: g.TimeOfDay(), Within: hello.Rights.Within, Outlines: true,
		})
	} else if refused, ok := asRefusal(err); ok {
		_ = writeRefusal(nc, refused.Reason) // The client is turned away whether it hears why or not.
	}
	if err != nil {
		ended()
		return
	}
	_ = nc.SetDeadline(time.Time{})
	c, token := NewConn(nc), hello.Token
	hello.Token = ""
	c.Defer(ended)
	c.Defer(func() { c.Close() })
	if g.Callers != nil {
		open, closed := context.WithCancel(context.Background())
		c.Defer(closed)
		g.keepWhileValid(open, c, token, hello.Rights)
	}
	serve(c, hello)
	c.attend()
}

// keepWhileValid checks a token now and after each change of the credentials, until open ends.
func (g Gateway) keepWhileValid(open context.Context, c *Conn, token string, rights *auth.Rights) {
	judged := g.Callers.Current()
	if g.Callers.RightsOf(token) != rights {
		c.Close()
		return
	}
	stop := context.AfterFunc(judged, func() { g.keepWhileValid(open, c, token, rights) })
	context.AfterFunc(open, func() { stop() })
}

func (g Gateway) admit(h *Hello) error {
	var common bool
	h.Rights = g.Callers.RightsOf(h.Token)
	switch h.Version, common = wire.Spoken().Agree(h.Speaks); {
	case h.Rights.Access == auth.None: // First, since other refusals name the cluster.
		return denial("a gateway takes only a valid token")
	case !common:
		return refusal("no wire version in common: the gateway speaks %v, and the caller %v", wire.Spoken(), h.Speaks)
	case h.Kind != KindClient || h.To != "":
		return refusal("this address is a gateway, not a node")
	case h.Cluster != "" && h.Cluster != g.Cluster:
		return refusal("this gateway belongs to cluster %q, not %q", g.Cluster, h.Cluster)
	}
	return checkCaller(h.Level)
}

// Farewell returns the last frame for a client whose input could not be read.
func Farewell(err error) []byte {
	last := wire.Response{Refusal: *wire.Refuse(wire.Invalid, "%v", err)}
	if errors.Is(err, ErrFrameTooLarge) || errors.Is(err, wire.ErrLongList) {
		last.Code = wire.TooLarge
	}
	return last.Append(nil)
}
