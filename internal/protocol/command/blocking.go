package command

import (
	"bytes"
	"math"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The engine never waits. It runs a command that Blocks as Redis does inside a transaction, with a null reply if there is
// nothing to take. That changes nothing, and so is not logged. The client's server then waits, and tries again.

// longestWait can still be added to the time.
const longestWait = 100 * 365 * 24 * time.Hour

var errNegativeTimeout = invalid("timeout is negative")

// Wait is what a call waits for after a null reply.
type Wait struct {
	Keys [][]byte // It goes on once one of these holds something of the Type.
	Tags [][]byte // Their news tells that a tag of the keys was deleted, of which it must learn too.
	Type shard.Type
	// Shared says that those who wait with the same Group take from each other. Any other waiter only reads.
	Shared  bool
	Group   []byte
	Count   int           // The most that it takes at once.
	Timeout time.Duration // Zero sets no limit.
}

// MayWait reports that a call which Blocks has been asked to.
func (c Call) MayWait() bool {
	if c.Command.Keys != StreamKeys {
		return true
	}
	o, _, _ := c.streamRead()
	return o.blocks
}

// Wait takes a call that MayWait, and that the engine has accepted.
func (c Call) Wait() Wait {
	if c.Command.Keys == StreamKeys {
		return c.waitForStreams()
	}
	w := Wait{Keys: c.Keys, Type: shard.TypeList, Shared: true, Count: 1}
	w.Timeout, _ = c.timeout()
	if c.Command.Keys == TwoKeys {
		w.Keys = c.Keys[:1]
	}
	if n := len(c.Arguments); c.Command.Keys == TimeoutAndCountedKeys && Is(c.Arguments[n-2], "count") {
		w.Count, _ = parseCount(c.Arguments[n-1], 1)
		w.Count = min(w.Count, shard.MaxWriteVisits)
	}
	if strings.HasPrefix(c.Name, "bz") {
		w.Type = shard.TypeSortedSet
	}
	return w
}

func (c Call) waitForStreams() Wait {
	o, _, _ := c.streamRead()
	w := Wait{Keys: c.Keys, Type: shard.TypeStream, Shared: o.grouped, Group: o.group, Count: 1, Timeout: o.timeout}
	for _, key := range c.Keys {
		if tag := shard.Tag(key); o.grouped && tag != nil { // A consumer must learn that FLUSHDB has taken its group.
			w.Tags = append(w.Tags, bareKey(tag))
		}
	}
	return w
}

// IsNull reports that a reply is "no string" or "no array".
func IsNull(reply []byte) bool {
	return bytes.HasPrefix(reply, []byte("_")) || bytes.HasPrefix(reply, []byte("$-")) || bytes.HasPrefix(reply, []byte("*-"))
}

func (c Call) timeout() (time.Duration, *wire.Refusal) {
	word := c.Arguments[len(c.Arguments)-1]
	if c.Command.Keys == TimeoutAndCountedKeys {
		word = c.Arguments[0]
	}
	seconds, inRange, ok := parseFloat(word)
	switch milliseconds := math.Ceil(seconds * 1000); {
	case !ok || !inRange:
		return 0, invalid("timeout is not a float or out of range")
	case milliseconds < 0:
		return 0, errNegativeTimeout
	case milliseconds >= math.MaxInt64:
		return 0, invalid("timeout is out of range")
	default:
		return time.Duration(min(milliseconds, float64(longestWait.Milliseconds()))) * time.Millisecond, nil
	}
}

// checkTimeout passes any command that has none.
func (r *Runner) checkTimeout() (bad *wire.Refusal) {
	if r.command.Has(Blocks) {
		_, bad = Call{r.command, r.keys, r.args}.timeout()
	}
	return bad
}

// parseManyPops takes the arguments of LMPOP, ZMPOP and their blocking forms, given the words for the two ends.
func (r *Runner) parseManyPops(first, last string) (d direction, count int, _ *wire.Refusal) {
	args := r.args
	if r.command.Has(Blocks) {
		args = args[1:]
	}
	if len(args) == 0 || !Is(args[0], first) && !Is(args[0], last) {
		return d, 0, ErrSyntax
	}
	count, rest := 1, args[1:]
	if len(rest) >= 2 && Is(rest[0], "count") {
		var ok bool
		if count, ok = parseCount(rest[1], 1); !ok {
			return d, 0, invalid("count should be greater than 0")
		}
		rest = rest[2:]
	}
	if len(rest) > 0 {
		return d, 0, ErrSyntax
	}
	return direction(Is(args[0], last)), count, r.checkTimeout()
}
