package resp

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Every command is atomic in a numbered database. So there one with many keys is a single large request,
// and never runs in the parts of manykeys.go. One that is too large for that is refused.
// Below shard.Level6 it does run in parts, since an older node cannot read so large a request. See journal/many-keys.md.

var errNotAtOnce = wire.Refuse(wire.TooLarge, "in a numbered database a command is atomic, so it may have %d keys, and %d bytes of keys or of values; "+
	"nothing was done; send the keys in several commands, or use FLUSHDB to delete them all", shard.MaxDatabaseKeys, shard.MaxBatchBytes)

func (c *conn) startAtOnce(cmd *handler, all keyList) {
	names, rest := all.cut(shard.MaxDatabaseKeys)
	keys, bad := c.stored(names) // These are copies.
	call := command.Call{Command: cmd.onKeys, Keys: keys}
	switch {
	case bad != nil:
		c.fail(bad)
	case len(rest) > 0:
		c.fail(errNotAtOnce)
	case call.Has(command.Writes):
		c.deleteAtOnce(keys)
	default:
		c.readAtOnce(call)
	}
}

// deleteAtOnce has the engine run DELs in one write, since that could not have an op for each key.
func (c *conn) deleteAtOnce(keys args) {
	s := step{planned: command.ReplySum}
	for some := range slices.Chunk(keys, shard.MaxCommandWords) { // An op's first key makes room for the name.
		s.ops = append(s.ops, command.Call{Command: commands["del"].onKeys, Keys: some}.Op(shard.RESP2))
	}
	if s.writeBytes() > shard.MaxBatchBytes {
		c.fail(errNotAtOnce)
		return
	}
	c.commandBytes = s.writeBytes()
	c.startStep(&s)
}

func (c *conn) readAtOnce(call command.Call) {
	plan, _ := call.Plan() // These commands have nothing to refuse but their keys.
	found, bad := c.readSpread(plan.Reads, readOptions{maxAge: c.view.plainAge(), manyKeys: true})
	switch {
	case tooLarge(bad):
		c.fail(errNotAtOnce)
	case bad != nil:
		c.fail(bad)
	default:
		plan.Reply(&c.out.Writer, command.Found{Rows: rowsOf(found)})
	}
}
