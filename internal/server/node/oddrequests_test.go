package node

import (
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/oddrequests"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/server/script"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// oddTarget evaluates frames as a node does, and recovers no panic.
type oddTarget struct {
	*oddrequests.Shard
	node *node
}

func newOddTarget(t testing.TB) oddTarget {
	s, n := oddrequests.NewShard(t), new(node)
	n.state, n.scripts = s.Store, script.New(shard.MaxBatchBytes, shard.MaxBatchBytes)
	n.reads.init(n, 1)
	n.reads.onBug = nil
	return oddTarget{s, n}
}

// take reports whether the request was evaluated.
func (o oddTarget) take(t *testing.T, frame []byte) bool {
	req, accepted := oddrequests.Receive(frame)
	switch {
	case accepted && req.Verb == wire.Get:
		for i, query := range req.Queries {
			if len(query) > 0 {
				_, _ = command.Confine(req.Keys[i], query, new(shard.Confinement))
			}
		}
		_, _, _ = o.node.reads.query(t.Context(), req, new(wire.Response), new(state.Arena))
	case accepted && req.Verb == wire.Change:
		ops := req.Write.Ops
		for i := range ops {
			command.NamesTime(&ops[i])
			command.LevelOf(&ops[i])
		}
		first := o.Write(ops).Pack().WithFingerprint(shard.FingerprintOf(ops))
		if op := ops[0]; op.Kind == shard.OpCommand && len(op.Value) > 0 {
			_, _ = command.Confine(op.Key, op.Value, new(shard.Confinement))
			op.Value = slices.Concat([]byte{byte(shard.RESP2+shard.RESP3) - op.Value[0]}, op.Value[1:])
			command.Repeated([]shard.Op{op}, first)
		}
	default:
		return false
	}
	return true
}

func TestNoRequestPanicsHoweverItIsBent(t *testing.T) {
	t.Parallel()
	const requests, betweenResets = 100_000, 100
	target, source, evaluated := newOddTarget(t), oddrequests.NewSource(1), 0
	var frame []byte
	defer func() {
		if frame != nil {
			t.Errorf("the last frame was %.400q", frame)
		}
	}()
	for i := range requests {
		if i%betweenResets == 0 {
			target.Reset()
		}
		frame = source.Frame()
		if target.take(t, frame) {
			evaluated++
		}
	}
	frame = nil
	if evaluated < requests*3/4 {
		t.Errorf("only %d of %d requests were evaluated", evaluated, requests)
	}
}

func FuzzEncodedRequests(f *testing.F) {
	source := oddrequests.NewSource(2)
	for range 500 {
		f.Add(source.Frame(), source.Frame())
	}
	target := newOddTarget(f)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		target.Reset()
		target.take(t, first)
		target.take(t, second)
	})
}
