package resp

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// card is all that other goroutines may read of a connection.
type card struct {
	born      shard.Instant
	identity  atomic.Pointer[identity] // Nil for a gateway's Go client.
	commands  atomic.Int64
	calls     callCounts
	since     atomic.Int64          // When it fell idle, or negated, when its oldest unanswered command came.
	lazyInbox atomic.Pointer[inbox] // See inbox.
}

func (k *card) setBusy(since shard.Instant) { k.since.Store(-int64(since)) }
func (k *card) setIdle(since shard.Instant) { k.since.Store(int64(since)) }

func (k *card) state() (since shard.Instant, busy bool) {
	at := k.since.Load()
	return shard.Instant(max(at, -at)), at < 0
}

// identity is what a client has said of itself. It is replaced, never changed.
type identity struct {
	database             shard.Database
	socket               net.Conn
	token, name, library string
	protocol             shard.Dialect
	channels             int
}

// updateCard follows each command that may change the identity.
func (c *conn) updateCard() {
	now := identity{socket: c.stream.socket, token: c.login.token, name: c.name, library: c.libraryName, protocol: c.out.Dialect, database: c.database}
	if s := c.subscriber; s != nil {
		now.channels = s.channels()
	}
	if old := c.card.identity.Load(); old == nil || *old != now {
		c.card.identity.Store(new(now))
	}
}

// sees reports that a client has the viewer's token, or that the viewer is an admin.
func (l *login) sees(client *identity) bool {
	return client != nil && (l.access == auth.Admin || l.token != "" && client.token == l.token)
}

// listed is a connection at one moment.
type listed struct {
	conn *conn
	*identity
}

// clientsShown returns the connections that this one may see and that pass the filters, oldest first.
func (c *conn) clientsShown(filters []clientFilter) (shown []listed) {
	c.updateCard()
	c.server.mu.Lock()
	for other := range c.server.conns {
		shown = append(shown, listed{other, other.card.identity.Load()})
	}
	c.server.mu.Unlock()
	shown = slices.DeleteFunc(shown, func(l listed) bool {
		return !c.login.sees(l.identity) || slices.ContainsFunc(filters, func(passes clientFilter) bool { return !passes(l) })
	})
	slices.SortFunc(shown, func(a, b listed) int { return cmp.Compare(a.conn.id, b.conn.id) })
	return shown
}

type clientFilter func(listed) bool

// parseFilters reads those of CLIENT LIST and CLIENT KILL. It takes the default of SKIPME.
func (c *conn) parseFilters(words args, skipSelf bool) (filters []clientFilter, _ *wire.Refusal) {
	for ; len(words) >= 2; words = words[2:] {
		kind, text, choice := keyword(words[0]), string(words[1]), keyword(words[1])
		switch n, isNumber := parseInt(words[1]); {
		case kind == "id" && isNumber:
			ids := map[int64]bool{n: true}
			for ; len(words) > 2; words = words[1:] {
				if n, isNumber = parseInt(words[2]); !isNumber {
					break
				}
				ids[n] = true
			}
			filters = append(filters, func(l listed) bool { return ids[l.conn.id] })
		case kind == "maxage" && isNumber && n > 0:
			filters = append(filters, func(l listed) bool { return int64(clock.Now().Sub(l.conn.card.born)/time.Second) >= n })
		case kind == "addr":
			filters = append(filters, func(l listed) bool { return l.socket.RemoteAddr().String() == text })
		case kind == "laddr":
			filters = append(filters, func(l listed) bool { return l.socket.LocalAddr().String() == text })
		case kind == "name":
			filters = append(filters, func(l listed) bool { return l.name != "" && l.name == text })
		case kind == "type" && words[1:2].name("normal", "pubsub", "master", "replica", "slave"):
			filters = append(filters, func(l listed) bool {
				return choice == "normal" && l.channels == 0 || choice == "pubsub" && l.channels > 0
			})
		case kind == "skipme" && (choice == "yes" || choice == "no"):
			skipSelf = choice == "yes"
		default:
			return nil, command.ErrSyntax
		}
	}
	if len(words) > 0 {
		return nil, command.ErrSyntax
	}
	return append(filters, func(l listed) bool { return !skipSelf || l.conn != c }), nil
}

func (c *conn) listClients(words args) {
	filters, bad := c.parseFilters(words, false)
	if bad != nil {
		c.out.refusal(bad)
		return
	}
	var text []byte
	for _, l := range c.clientsShown(filters) {
		k, flags := &l.conn.card, "N"
		if l.channels > 0 {
			flags = "P"
		}
		since, busy := k.state()
		now := clock.Now()
		idle, waiting := now.Sub(since), time.Duration(0)
		if busy {
			idle, waiting = 0, idle
		}
		text = fmt.Appendf(text, "id=%d addr=%s laddr=%s name=%s age=%d idle=%d flags=%s db=%d sub=%d user=default resp=%d lib-name=%s tot-cmds=%d waiting-ms=%d\n",
			l.conn.id, l.socket.RemoteAddr(), l.socket.LocalAddr(), l.name, now.Sub(k.born)/time.Second, idle/time.Second,
			flags, l.database, l.channels, l.protocol, l.library, k.commands.Load(), waiting.Milliseconds())
	}
	if c.out.Bulk(text); len(c.out.Buf) >= flushBytes { // A transaction may ask a thousand times.
		c.out.Spill()
	}
}

// killClients also takes Redis's old form, which is only an address.
func (c *conn) killClients(words args) {
	old := len(words) == 1
	if old {
		words = args{[]byte("addr"), words[0]}
	}
	filters, bad := c.parseFilters(words, !old)
	if c.login.access < auth.ReadWrite {
		bad = errAccess(c.login.access, "client kill")
	}
	if bad != nil {
		c.out.refusal(bad)
		return
	}
	victims := c.clientsShown(filters)
	for _, l := range victims {
		l.conn.kill()
	}
	switch {
	case !old:
		c.out.Integer(int64(len(victims)))
	case len(victims) == 0:
		c.out.refusal(invalid("No such client"))
	default:
		c.out.OK()
	}
}

var errKilled = wire.Refuse(wire.Unavailable, "not attempted, because CLIENT KILL is closing this connection")

// kill ends a connection as Server.Close ends them all. If its socket were closed at once, its client would
// go on elsewhere, and a write that is still under way here could land over a later one.
func (c *conn) kill() {
	if socket := c.stream.socket; !c.presence.killed.Swap(true) {
		interruptRead(socket)
		time.AfterFunc(StopTime, c.cut)
	}
}

// closing reports that the connection must end once it has answered what it has taken.
func (c *conn) closing() bool { return c.server.closing.Load() || c.presence.killed.Load() }
