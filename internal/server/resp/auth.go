package resp

import (
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// maxStrangerBytes of an unfinished command are kept for a client without a token.
// With whole commands, strangers could fill the node's memory.
const maxStrangerBytes = 16 << 10

// login is what a connection may do.
type login struct {
	authorize func(token string) *auth.Rights // See Options.
	access    auth.Access
	rights    *auth.Rights       // Those of its last good token, or else plain ones.
	within    *shard.Confinement // That of the rights, which every read looks at.
	token     string
	reviewed  shard.Instant
	patience  *time.Timer // Closes the connection, while it has no good token.

	// A stock client takes NOAUTH for a broken connection, and sends its whole pipeline again. So if
	// a token is withdrawn while writing is set, the commands that lapse covers may end within
	// graceTime, and otherwise get NOPERM.
	writing bool // It has sent a write since it was last silent.
	lapse   fence
}

var (
	errBadToken = wire.Refuse(wire.NoAuth, "the token is not valid")
	errLapsed   = wire.Refuse(wire.NoPerm, "the token was withdrawn before this command's turn")
)

// denial returns why the present command is not allowed.
func (c *conn) denial(command string) *wire.Refusal {
	if c.login.access == auth.None && c.login.lapse.covers(c.commandAt) {
		return errLapsed
	}
	return errAccess(c.login.access, command)
}

func errAccess(access auth.Access, command string) *wire.Refusal {
	if access == auth.None {
		return wire.Refuse(wire.NoAuth, "Authentication required.")
	}
	return wire.Refuse(wire.NoPerm, "this token is read-only, and cannot run '%s'", command)
}

// present returns what the token allows at this moment. Lanes may call it together.
func (l *login) present() auth.Access {
	if l.token == "" {
		return l.access
	}
	if access := l.authorize(l.token).Access; access != auth.None || !l.inGrace() {
		return access
	}
	return l.access
}

func (l *login) inGrace() bool { return l.writing && clock.Now().Sub(l.reviewed) < graceTime }

// stopWaiting follows a good token, or the end of the connection.
func (c *conn) stopWaiting() {
	if l := &c.login; l.patience != nil {
		l.patience.Stop()
		l.patience = nil
		c.server.strangers.Leave(c.stream.socket, l.access != auth.None)
	}
}

func (c *conn) logOut() {
	l := &c.login
	if l.access, l.token = auth.None, ""; l.authorize == nil {
		l.access = auth.Admin
	} else if l.patience == nil {
		l.patience = time.AfterFunc(loginTime, func() { _ = c.stream.socket.Close() })
		c.server.strangers.Enter(c.server.ctx, c.stream.socket)
	}
	l.within = nil
	l.rights = l.access.Rights()
	c.card.calls.countFor(c.server, l.rights)
}

// logIn reports whether the token is good.
func (c *conn) logIn(token string) bool {
	if c.login.authorize == nil {
		return true
	}
	rights := c.login.authorize(token)
	if rights.Access == auth.None {
		return false
	}
	c.logInWith(token, rights)
	return true
}

func (c *conn) logInWith(token string, rights *auth.Rights) {
	l := &c.login
	l.within = rights.Within
	if l.within != nil {
		c.database = l.within.Database
	}
	l.access, l.rights, l.token, l.reviewed, l.lapse = rights.Access, rights, token, clock.Now(), fence{}
	c.card.calls.countFor(c.server, rights)
	c.stopWaiting()
}

// tokenHolds reports that the connection has no token, or one that was lately found good.
func (c *conn) tokenHolds() bool {
	l := &c.login
	return l.token == "" || clock.Now().Sub(l.reviewed) < reviewInterval || c.logIn(l.token)
}

// reviewLogin comes before each command, since those before it may have taken any time.
func (c *conn) reviewLogin() {
	l := &c.login
	if c.tokenHolds() {
		return
	}
	if l.writing && l.lapse.end == 0 {
		l.lapse, c.troubles.unsealed = fence{end: endless}, true
	}
	if !l.inGrace() || !l.lapse.covers(c.commandAt) {
		c.logOut()
	}
}

// refuseAccess answers a command that the token does not allow. One that would have ended a transaction still does, or AUTH could never follow.
func (c *conn) refuseAccess(cmd *handler) {
	if c.reject(cmd.name, c.denial(cmd.name)); c.queuing && (cmd.name == "exec" || cmd.name == "discard") {
		c.endMulti()
	}
}

// limitStranger ends a connection that has no token and is within a long command.
func (c *conn) limitStranger() {
	if c.login.access == auth.None && len(c.stream.unread()) >= maxStrangerBytes && !c.done && !c.login.lapse.covers(c.commandAt) {
		c.fail(errAccess(auth.None, ""))
		c.done = true
	}
}

// auth is AUTH [user] token. The user's name means nothing.
func (c *conn) auth(a args) {
	if len(a) > 3 {
		c.out.refusal(command.ErrSyntax)
		return
	}
	c.out.okUnless(c.changeToken(string(a[len(a)-1])))
}
