package meter

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/collection"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Sample has some ops of a write, which count once its outcome is known.
type Sample struct{ ops []sampledOp }

type sampledOp struct {
	use         wire.HotKey
	part, place int  // In a series, and among that part's ops.
	needsResult bool // The result 0 means that it has changed nothing.
}

// Writing samples a write that has arrived. It mostly returns nil, and always if nobody watches.
func (m *Meter) Writing(req *wire.Request, arrival shard.Instant) *Sample {
	if !m.watched(arrival) {
		return nil
	}
	ops, parts := req.Write.Ops, req.Write.Parts
	samples := samplesOf(len(ops), writeSample, rand.Uint32())
	if samples == 0 {
		return nil
	}
	sample := new(Sample)
	eachSample(len(ops), samples, writeSample, func(i int, weight uint64) {
		op := &ops[i]
		s := sampledOp{use: wire.HotKey{Shard: req.Shard, Key: bytes.Clone(op.Key)}, place: i}
		for ; s.part < len(parts) && s.place >= parts[s.part].Ops; s.part++ {
			s.place -= parts[s.part].Ops
		}
		switch {
		case op.Kind == shard.OpCheck:
			return
		case onlyReads(op):
			s.use.Reads = weight
		default:
			s.use.Writes, s.needsResult = weight, op.Kind == shard.OpPut || op.Kind == shard.OpDelete || op.Kind == shard.OpExpire
		}
		sample.ops = append(sample.ops, s)
	})
	return sample
}

// onlyReads reports that an op is a read inside a transaction.
func onlyReads(op *shard.Op) bool {
	if op.Kind != shard.OpCommand {
		return op.Kind == shard.OpRead
	}
	words, name, _, ok := shard.Command(op.Value).Unpack(nil)
	return ok && slices.ContainsFunc(collection.Commands, func(c collection.Command) bool { return c.Name == string(words[name]) && !c.Writes })
}

// Settled counts the sampled ops that have taken effect. It takes a write's outcome, or the answers to a series.
func (m *Meter) Settled(sample *Sample, whole shard.PackedOutcome, parts []wire.Answer) {
	if sample == nil {
		return
	}
	outcome := whole.Unpack()
	for _, s := range sample.ops {
		if s.part < len(parts) {
			outcome = parts[s.part].Outcome.Unpack()
		}
		switch {
		case outcome.Failure != shard.NoFailure || s.place >= len(outcome.Results):
		case s.needsResult && outcome.Results[s.place] == 0:
		case s.use.Writes > 0 && outcome.Replies != nil && bytes.HasPrefix(outcome.Replies[s.place], []byte("-")):
		default:
			m.shards[s.use.Shard].reads.Add(s.use.Reads)
			m.hot.add(s.use)
		}
	}
}
