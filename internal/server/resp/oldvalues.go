package resp

import (
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// The values that a write returns, as GETSET's does, are logged with its outcome and so go to every copy. That is
// cheap only for small ones. Large ones are therefore fetched from a near copy first. The write then checks their
// versions, and asks the primary for none. If such a check fails, the next attempt has them logged, and cannot fail so.
// See journal/one-engine.md.

// loggedBytes of values in one transaction are cheaper to log than to fetch.
const loggedBytes = 256

func valueBytes(rows []shard.Row) (bytes int) {
	for i := range rows {
		bytes += len(rows[i].Value)
	}
	return bytes
}

// valueCredit is positive while a shard's transactions have lately returned less than loggedBytes on average.
// They then go to the primary without a look at their values, and come back to fetch a large one. An update may be lost, which does no harm.
type valueCredit struct{ bytes atomic.Int32 }

func (c *valueCredit) positive() bool { return c.bytes.Load() > 0 }

func (c *valueCredit) spend(bytes int) {
	left := int(c.bytes.Load()) + loggedBytes - bytes
	c.bytes.Store(int32(min(max(left, -shard.MaxValueBytes), 1)))
}

// fetched has rows from a near copy, by key.
type fetched map[string]shard.Row

func fetchedOf(keys [][]byte, rows []shard.Row) fetched {
	f := make(fetched, len(keys))
	for i, key := range keys {
		f[string(key)] = rows[i]
	}
	return f
}

// spare returns ops that do the same as these, and ask for no value unless f is nil. Checks come first, and then one op for each of these.
func (f fetched) spare(ops []shard.Op) []shard.Op {
	if f == nil {
		return ops
	}
	ops = slices.Clone(ops)
	var checks []shard.Op
	checked, changed := map[string]bool{}, map[string]bool{}
	for i, op := range ops {
		key := string(op.Key)
		switch check := checkVersion(op.Key, f[key].Version); {
		case op.Kind != shard.OpRead:
			changed[key] = true
		case op.Number == shard.ReadNoValue:
		case !changed[key]:
			ops[i], checked[key] = check, true
		case !checked[key]:
			checks, checked[key] = append(checks, check), true
			fallthrough
		default:
			ops[i].Number = shard.ReadNoValue
		}
	}
	return append(checks, ops...)
}

// rowsRead returns the row that each op of a write has read, if it has. The ops came from f.spare, unless f is nil.
// It follows their results to learn which value a key held at each read, and so uses f up.
func (f fetched) rowsRead(ops []shard.Op, r *result) []shard.Row {
	rows := make([]shard.Row, len(ops))
	for i, op := range ops {
		row, spared := f[string(op.Key)]
		switch {
		case op.Kind == shard.OpRead:
			if rows[i] = command.RowIn(r.replyOf(i)); spared && rows[i].Exists() {
				rows[i].Value = row.Value
			}
		case !spared:
		case op.Kind == shard.OpCheck:
			rows[i] = row
		case op.Kind == shard.OpPut && r.numbers[i] == 1:
			f[string(op.Key)] = shard.Row{Value: op.Value}
		case op.Kind == shard.OpTryIncrement && len(r.replyOf(i)) == 0:
			f[string(op.Key)] = shard.Row{Value: strconv.AppendInt(nil, r.numbers[i], 10)}
		}
	}
	return rows
}
