package command

import "github.com/cascade-kv/cascade/internal/shard"

// KeysWritten returns what a write counts against a token's limit: one for each key that it may change. A script counts
// once, and so does a command that moves data between its keys. A write that only reads counts once if it must be logged.
func KeysWritten(w *shard.Write) (keys int) {
	for i := range w.Ops {
		keys += keysWrittenBy(&w.Ops[i])
	}
	if w.Repeat {
		keys = max(keys, 1)
	}
	return max(keys, len(w.Parts))
}

func keysWrittenBy(op *shard.Op) int {
	c := Of(op)
	if op.Kind == shard.OpCheck || op.Kind == shard.OpRead || c != nil && !c.Has(Writes) {
		return 0
	}
	keys := 1
	if c != nil && c.writesEachKey() {
		for range shard.Command(op.Value).FurtherKeys() {
			keys++
		}
	}
	return keys
}

// writesEachKey tells the commands that set or delete all their keys from those that store a result in the first.
func (c *Command) writesEachKey() bool {
	return c.Keys == KeyPairs || c.Keys == OnlyKeys && c.Has(CountsChanges)
}
