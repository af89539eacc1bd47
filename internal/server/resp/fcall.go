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
	if !cmd.takes(len(inner)) {
		return cmd, inner, nil
	}
	// This catches a caller who has not given the key again, and whose next word would be taken for it.
	if at := cmd.firstKey(inner); at != 0 && slotOf(inner[at]) != slotOf(a[3]) {
		return fcall, a, errFcallKey
	}
	return cmd, inner, nil
}

// isOwn reports that Redis has no such command.
func (c *handler) isOwn() bool { return strings.HasPrefix(c.name, "cs.") }

// firstKey returns the place of a command's first key or tag, or zero.
func (c *handler) firstKey(a args) int {
	at := int(c.keys.first)
	switch {
	case c.name == "cs.batch" && is(a[1], "id"):
		at += 2
	case c.name == "cs.changes" && is(a[1], "tag"):
		at = 2
	}
	if at >= len(a) {
		return 0
	}
	return at
}
