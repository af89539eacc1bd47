package resp

import (
	"bytes"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A command whose many keys lie in one shard is a single large request, and so is atomic. One that is too large for that
// is refused in a numbered database, where every command is atomic, and runs in the parts of manykeys.go in database 0.
// Below shard.Level6 they all run in parts, since an older node cannot read so large a request. See journal/many-keys.md.

var errNotAtOnce = wire.Refuse(wire.TooLarge, "in a numbered database a command is atomic, so it may have %d keys, and %d bytes of keys or of values; "+
	"nothing was done; send the keys in several commands, or use FLUSHDB to delete them all", shard.MaxDatabaseKeys, shard.MaxBatchBytes)

func (c *conn) startWithManyKeys(cmd *handler, all keyList) {
	mayTry := c.server.level() >= shard.Level6
	switch {
	case mayTry && c.startAtOnce(cmd, all):
	case mayTry && c.database != 0:
		c.fail(errNotAtOnce)
	default:
		c.startInParts(cmd, all)
	}
}

// startAtOnce does nothing, and reports false, if one request cannot carry the command.
func (c *conn) startAtOnce(cmd *handler, all keyList) (fits bool) {
	names, rest := all.cut(shard.MaxDatabaseKeys)
	keys, bad := c.stored(names)
	if bad != nil {
		c.fail(bad)
		return true
	}
	home := shard.Of(keys[0], c.server.opts.Shards)
	isElsewhere := func(key []byte) bool { return shard.Of(key, c.server.opts.Shards) != home }
	call := command.Call{Command: cmd.onKeys, Keys: keys}
	switch {
	case len(rest) > 0 || slices.ContainsFunc(keys, isElsewhere):
		return false
	case call.Has(command.Writes):
		return c.deleteAtOnce(keys)
	default:
		return c.readAtOnce(call)
	}
}

// deleteAtOnce has the engine run DELs in one write, since that could not have an op for each key.
func (c *conn) deleteAtOnce(keys args) (fits bool) {
	s := step{planned: command.ReplySum}
	for some := range slices.Chunk(keys, shard.MaxCommandWords) { // An op's first key makes room for the name.
		some[0] = bytes.Clone(some[0]) // The op copies only the others, and outlasts the input.
		s.ops = append(s.ops, command.Call{Command: commands["del"].onKeys, Keys: some}.Op(shard.RESP2))
	}
	if s.writeBytes() > shard.MaxBatchBytes {
		return false
	}
	c.commandBytes = s.writeBytes()
	c.startStep(&s)
	return true
}

func (c *conn) readAtOnce(call command.Call) (fits bool) {
	plan, _ := call.Plan() // These commands have nothing to refuse but their keys.
	found, bad := c.readSpread(plan.Reads, readOptions{maxAge: c.view.plainAge(), manyKeys: true})
	switch {
	case tooLarge(bad):
		c.held.read = 0
		return false
	case bad != nil:
		c.fail(bad)
	default:
		plan.Reply(&c.out.Writer, command.Found{Rows: rowsOf(found)})
	}
	return true
}
