package resp

import (
	"strings"

	"github.com/cascade-kv/cascade/internal/server/slots"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A cluster client keeps a key's commands in order only if it sends them on one connection. Few
// libraries know where a CS. command has its key, and all know that of FCALL. So `FCALL CS.SET 1 k k v`
// stands for `CS.SET k v`, and a spelling that the client's library misroutes is refused. The key's
// owner refuses it too, so that a program fails in its first test. See journal/cluster-routing.md.

var (
	errFcall    = invalid("FCALL takes the name of a CS. command, 1, its first key or tag, and then all its usual arguments")
	errFcallKey = invalid("the key of FCALL must be the first key or tag of its command, which is then given again")
	errWatch    = invalid("the cluster client of ioredis may send MULTI to another node than WATCH, where nothing would guard it; " +
		"use FCALL CS.SET or FCALL CS.BATCH with IFVERSION")
	errGlideWatch = invalid("the cluster client of GLIDE may send MULTI to another node than WATCH, where nothing would guard it; " +
		"use a scoped connection that does not begin with PING, or FCALL CS.SET or FCALL CS.BATCH with IFVERSION")
)

// resolve returns the command that some words stand for, which may be nil, and that command's own words.
func (c *conn) resolve(a args) (*command, args, *wire.Refusal) {
	switch cmd := lookUp(a[0]); {
	case cmd == nil || !cmd.takes(len(a)):
		return cmd, a, nil
	case cmd.name == "fcall":
		return unwrap(cmd, a)
	case c.view.owners != nil && c.server.level() >= shard.Level2: // Until then some node may not know FCALL.
		return cmd, a, c.library.misroutes(cmd, a)
	default:
		return cmd, a, nil
	}
}

func unwrap(fcall *command, a args) (*command, args, *wire.Refusal) {
	cmd := lookUp(a[1])
	if cmd == nil || !cmd.isOwn() || string(a[2]) != "1" {
		return fcall, a, errFcall
	}
	inner := append(args{a[1]}, a[4:]...)
	if at := cmd.routingKey(inner); at != 0 && slots.SlotOf(inner[at]) != slots.SlotOf(a[3]) {
		return fcall, a, errFcallKey
	}
	return cmd, inner, nil
}

// isOwn reports that Redis has no such command.
func (c *command) isOwn() bool { return strings.HasPrefix(c.name, "cs.") }

// firstKey returns the place of a command's first key, or zero.
func (c *command) firstKey(a args) int {
	span := c.keys
	if c.forms != nil && len(a) > 1 {
		span = c.forms[keyword(a[1])]
	}
	if int(span.first) >= len(a) {
		return 0
	}
	return int(span.first)
}

// routingKey is firstKey, and also finds the tag of a feed.
func (c *command) routingKey(a args) int {
	if c.name == "cs.changes" && len(a) > 2 && is(a[1], "tag") {
		return 2
	}
	return c.firstKey(a)
}

// misroutes returns a refusal if the library's cluster client may send a command to another node than its key's.
func (l library) misroutes(cmd *command, a args) *wire.Refusal {
	switch {
	case cmd.name == "watch" && l == ioredis:
		return errWatch
	case cmd.name == "watch" && l == sharedGlide:
		return errGlideWatch
	case cmd.isOwn() && !l.findsKeyAt(cmd.routingKey(a)):
		return invalid("this client may send %s to the wrong node, and so out of order; send FCALL %[1]s 1 KEY, and then the same arguments", strings.ToUpper(cmd.name))
	}
	return nil
}
