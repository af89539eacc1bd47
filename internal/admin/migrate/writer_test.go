package migrate

import (
	"context"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A key could expire between two batches, after its check had found it.
func TestACheckSharesABatchWithItsOp(t *testing.T) {
	for _, valueBytes := range []int{0, batchBytes / 3, 2 * batchBytes} {
		committed := 0
		r := newJob(Options{Shards: 1, Commit: func(_ context.Context, ops []shard.Op) (shard.Outcome, shard.Position, error) {
			if committed += len(ops); len(ops) > shard.MaxBatchKeys || ops[len(ops)-1].Kind == shard.OpCheck {
				return shard.Outcome{}, 0, context.Canceled
			}
			return shard.Outcome{}, 0, nil
		}}, 1).newRound()
		r.add(deletion([]byte("odd")))
		op := shard.Op{Kind: shard.OpPut, Key: []byte("k"), Value: make([]byte, valueBytes), Expiry: shard.ExpiryKeep}
		for range shard.MaxBatchKeys {
			r.add(amend(op)...)
		}
		if err := r.commit(t.Context(), insist); err != nil || committed != len(r.ops[0]) {
			t.Errorf("with values of %d bytes, a batch ended after op %d of %d", valueBytes, committed, len(r.ops[0]))
		}
	}
}
