package resp

import (
	"strings"

	"github.com/cascade-kv/cascade/internal/wire"
)

// `FCALL CS.SET 1 k k v` stands for `CS.SET k v`. Some cluster libraries can send no command
// whose key they cannot find, and all of them know where FCALL has its key.

var (
	errFcall    = invalid("FCALL takes the name of a CS. command, 1, its first key or tag, and then all its usual arguments")
	errFcallKey = invalid("the key of FCALL must be the first key or tag of its command, which is then given again")
)

// resolve returns the command that some words stand for, which may be nil, and that command's own words.
func resolve(a args) (*handler, args, *wire.Refusal) {
	switch cmd := lookUp(a[0]); {
	case cmd == nil || !cmd.takes(len(a)):
		return cmd, a, nil
	case cmd.name == "fcall":
		return unwrap(cmd, a)
	default:
		return cmd, a, nil
	}
}

func unwrap(fcall *handler, a args) (*handler, args, *wire.Refusal) {
	cmd := lookUp(a[1])
	if cmd == nil || !cmd.isOwn() || string(a[2]) != "1" {
		return fcall, a, errFcall
	}
	inner := append(args{a[1]}, a[4:]...)
	if at := cmd.routingKey(inner); at != 0 && slotOf(inner[at]) != slotOf(a[3]) {
		return fcall, a, errFcallKey
	}
	return cmd, inner, nil
}

// isOwn reports that Redis has no such command.
func (c *handler) isOwn() bool { return strings.HasPrefix(c.name, "cs.") }

// firstKey returns the place of a command's first key, or zero.
func (c *handler) firstKey(a args) int {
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
func (c *handler) routingKey(a args) int {
	if c.name == "cs.changes" && len(a) > 2 && is(a[1], "tag") {
		return 2
	}
	return c.firstKey(a)
}
