package resp

import (
	"time"

	"github.com/cascade-kv/cascade/internal/auth"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	loginTime      = 30 * time.Second // So that strangers cannot hold every connection.
	reviewInterval = time.Second
	// maxStrangerBytes of an unfinished command are kept for a client without a token.
	// With whole commands, strangers could fill the node's memory.
	maxStrangerBytes = 16 << 10
)

// login is what a connection may do.
type login struct {
	access   auth.Access
	token    string
	reviewed shard.Instant
	patience *time.Timer // Closes the connection, until its first good token.
}

var errBadToken = wire.Refuse(wire.NoAuth, "the token is not valid")

func (l *login) refusal(command string) *wire.Refusal {
	if l.access == auth.None {
		return wire.Refuse(wire.NoAuth, "Authentication required.")
	}
	return wire.Refuse(wire.NoPerm, "this token is read-only, and cannot run '%s'", command)
}

func (c *conn) logOut() {
	c.login.access, c.login.token = auth.None, ""
	if c.server.opts.Authorize == nil {
		c.login.access = auth.Admin
	}
}

// logIn reports whether the token is good. An open server takes any, so that a
// program runs unchanged against a development cluster.
func (c *conn) logIn(token string) bool {
	if c.server.opts.Authorize == nil {
		return true
	}
	access := c.server.opts.Authorize(token)
	if access != auth.None {
		c.login.access, c.login.token, c.login.reviewed = access, token, c.view.arrival
		c.login.patience.Stop()
	}
	return access != auth.None
}

func (c *conn) reviewLogin() {
	l := &c.login
	if l.reviewed != 0 && l.access != auth.None && c.view.arrival.Sub(l.reviewed) >= reviewInterval && !c.logIn(l.token) {
		c.logOut()
	}
}

// limitStranger ends a connection that has no token and is within a long command.
func (c *conn) limitStranger() {
	if c.login.access == auth.None && len(c.stream.unread()) >= maxStrangerBytes && !c.done {
		c.fail(c.login.refusal(""))
		c.done = true
	}
}

// auth is AUTH [user] token. The user's name means nothing.
func (c *conn) auth(a args) {
	switch {
	case len(a) > 3:
		c.out.refusal(errSyntax)
	case c.logIn(string(a[len(a)-1])):
		c.out.ok()
	default:
		c.out.refusal(errBadToken)
	}
}
