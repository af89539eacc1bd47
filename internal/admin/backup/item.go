package backup

import (
	"cmp"
	"iter"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// maxPieceMembers go in one line of a backup, and in one op.
	maxPieceMembers = 500
	// memberOverhead also bounds the members of a batch, each of which its primary looks up.
	memberOverhead = 64
	// maxItemOps store an item.
	maxItemOps = 3
)

// item is one line: a string, or some or all of the members of a collection. Its Type is never shard.Large.
type item struct {
	shard.Row
	members []command.Member
	// continues says that it adds to the key's collection. Any other item replaces its key.
	continues bool
}

// memberCost is about what a member adds to a log. A sorted set logs each twice.
func (it *item) memberCost(m command.Member) int {
	return 2*(len(it.Key)+len(m.Name)) + len(m.Value) + memberOverhead
}

func (it *item) cost() int {
	size := len(it.Key) + len(it.Value)
	for _, m := range it.members {
		size += it.memberCost(m)
	}
	return size
}

// split gives visit the members as pieces of the item, each of which fits a batch.
func (it item) split(members iter.Seq[command.Member], visit func(item) error) error {
	it.Type, it.Value, it.members = it.Type&^shard.Large, nil, nil
	size := 0
	for m := range members {
		cost := it.memberCost(m)
		if len(it.members) == maxPieceMembers || size > 0 && size+cost > batchBytes {
			if err := visit(it); err != nil {
				return err
			}
			it.members, it.continues, size = nil, true, 0
		}
		it.members, size = append(it.members, m), size+cost
	}
	if it.members == nil {
		return nil
	}
	return visit(it)
}

// pieces splits a collection. It keeps only the last member of each name, so those after the first piece may be stored in any order.
func (it item) pieces() (pieces []item) {
	if len(it.members) <= 1 {
		return []item{it}
	}
	last := make(map[string]int, len(it.members))
	for i, m := range it.members {
		last[string(m.Name)] = i
	}
	distinct := func(yield func(command.Member) bool) {
		for i, m := range it.members {
			if last[string(m.Name)] == i && !yield(m) {
				return
			}
		}
	}
	_ = it.split(distinct, func(piece item) error {
		pieces = append(pieces, piece)
		return nil
	})
	return pieces
}

// extended returns the item with one that continues it.
func (it item) extended(more item) item {
	it.members, it.ExpiresAt = append(it.members, more.members...), cmp.Or(more.ExpiresAt, it.ExpiresAt)
	return it
}

// appendOps adds the ops that store a string or a piece. Every piece sets the expiry, since the key may expire between two.
func (it *item) appendOps(ops []shard.Op) []shard.Op {
	last := shard.Op{Kind: shard.OpPut, Key: it.Key, Value: it.Value}
	if it.ExpiresAt != 0 {
		last.Expiry, last.Number = shard.ExpiryAt, int64(it.ExpiresAt)
	}
	if !it.Type.IsCollection() {
		return append(ops, last)
	}
	if !it.continues {
		ops = append(ops, shard.Op{Kind: shard.OpDelete, Key: it.Key})
	}
	if ops = append(ops, command.AddOp(it.Key, it.Type, it.members)); it.ExpiresAt == 0 {
		return ops
	}
	last.Kind = shard.OpExpire
	return append(ops, last)
}

// removal returns the op that removes a piece's members.
func (it *item) removal() shard.Op {
	names := make([][]byte, len(it.members))
	for i, m := range it.members {
		names[i] = m.Name
	}
	return command.RemoveOp(it.Key, it.Type, names)
}
