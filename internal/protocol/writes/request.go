package writes

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// request is one attempt at a write or a series, from its admission until all of it has been taken or refused.
type request struct {
	write  *shard.Write
	reply  Reply
	series *series // Nil for a single write.
	since  shard.Instant

	// Its next write cannot be evaluated while checked is below needs.
	needs, checked TimeCheck
	place          place // Where its next write is to be evaluated.
	fetched        bool  // A worker has been told to read all its rows side by side.

	// These are for a request that is held.
	after    []*request // The earlier ones that share a key with it, and may not have ended.
	afterAll bool       // It waits for every earlier one, since it deletes a tag that is reserved, or has claims.
	claims   claims     // What its scripts have reserved beyond the keys that they name.
	turn     turn       // Zero until it is held.
	work     *work      // The evaluation of its next write, once a worker has been given that.
	bytes    int
	ended    bool
}

// place is where a write is evaluated.
type place uint8

const (
	inStep      place = iota
	shortWorker       // It may wait for the disk, and has the same small budget.
	longWorker        // It has a write's whole budget.
)

// next returns the write that is to be taken next.
func (r *request) next() *shard.Write {
	if s := r.series; s != nil {
		return &s.writes[s.taken]
	}
	return r.write
}

// takeNext returns the Reply for the next write, and reports whether that was the last.
func (r *request) takeNext() (_ Reply, last bool) {
	s := r.series
	if s == nil {
		return r.reply, true
	}
	part := s.taken
	s.taken++
	r.place = inStep
	return func(result Result) { s.settle(part, result) }, s.taken == len(s.writes)
}

// refuse ends a request without taking any more of it.
func (t *Term) refuse(r *request, refusal *wire.Refusal) {
	result := Result{Refusal: refusal, Config: t.copy.Config()}
	s := r.series
	if s == nil || s.taken == 0 {
		r.reply(result)
		return
	}
	for part := s.taken; part < len(s.writes); part++ {
		s.settle(part, result)
	}
}

// series answers once all of its writes are settled. Those that were taken are logged, so
// any refusal becomes Unknown, and stands for the whole series. Its repeat goes on from where it stopped.
type series struct {
	writes  []shard.Write
	taken   int
	settled int
	result  Result
	reply   Reply
}

func newSeries(w *shard.Write, reply Reply) *series {
	return &series{writes: w.Split(), result: Result{Parts: make([]wire.Answer, len(w.Parts))}, reply: reply}
}

func (s *series) settle(part int, r Result) {
	all := &s.result
	all.Parts[part] = wire.Answer{Position: r.Position, Outcome: r.Outcome}
	all.Position = max(all.Position, r.Position)
	if r.Refusal != nil && all.Refusal == nil {
		all.Refusal, all.Config = wire.Refuse(wire.Unknown, "%s", r.Refusal.Reason), r.Config
	}
	s.settled++
	if s.settled == len(s.writes) {
		s.reply(*all)
	}
}
