package meter

import (
	"bytes"
	"math/rand/v2"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Sample has some ops of a write, which count once its outcome is known.
type Sample struct{ ops []sampledOp }

type sampledOp struct {
	use         wire.HotKey
	part, place int // In a series, and among that part's ops.
	sign        sign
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
		s := sampledOp{use: wire.HotKey{Shard: req.Shard, Key: bytes.Clone(op.Key)}, place: i, sign: signOf(op)}
		for ; s.part < len(parts) && s.place >= parts[s.part].Ops; s.part++ {
			s.place -= parts[s.part].Ops
		}
		switch {
		case op.Kind == shard.OpCheck:
			return
		case s.sign == never:
			s.use.Reads = weight
		default:
			s.use.Writes = weight
		}
		sample.ops = append(sample.ops, s)
	})
	return sample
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
		case s.sign == unlessZero && outcome.Results[s.place] == 0:
		case s.use.Writes > 0 && outcome.Replies != nil && bytes.HasPrefix(outcome.Replies[s.place], []byte("-")):
		default:
			m.shards[s.use.Shard].reads.Add(s.use.Reads)
			m.hot.add(s.use)
		}
	}
}
