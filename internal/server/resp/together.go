package resp

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file lets a shard's writes and linearizable reads share one round trip, where each
// change from one kind to the other would cost its own. The reads come from a near copy,
// and the writes go in one entry, on condition that the keys read are unchanged. So all of
// them take effect at that entry, in order.

var errReadInDoubt = wire.Refuse(wire.Unavailable, "not read, because the writes around it could not be settled")

// interleaved returns how many of the first jobs can share an entry, or zero if that is
// not worth it. A conflict wastes a round trip, so it must save two, or one for which
// other lanes would wait as well.
func interleaved(jobs []*job, besideOthers bool) (n int) {
	if !slices.ContainsFunc(jobs[:min(len(jobs), shard.MaxBatchKeys)], func(j *job) bool { return j.kind != jobs[0].kind }) {
		return 0
	}
	keys, size, changes := 0, 0, 0
	var read, tagsRead map[string]bool
	overwrites := func(op shard.Op) bool {
		if op.Kind == shard.OpDeleteTag {
			return tagsRead[string(op.Key)]
		}
		return read[string(op.Key)]
	}
	for _, j := range jobs {
		keys, size = keys+len(j.step.keys)+len(j.step.ops), size+j.step.writeBytes()
		if !j.mayGoTogether() || keys > shard.MaxBatchKeys || size > maxMergedBytes {
			break
		}
		// A read must show the state at some position (R2), so its key changes no more in this entry.
		if slices.ContainsFunc(j.step.ops, overwrites) {
			break
		}
		for _, key := range j.step.keys {
			if read == nil {
				read, tagsRead = map[string]bool{}, map[string]bool{}
			}
			read[string(key)], tagsRead[string(shard.Tag(key))] = true, true
		}
		if n > 0 && j.kind != jobs[n-1].kind {
			changes++
		}
		n++
	}
	if changes == 0 || changes == 1 && !besideOthers {
		return 0
	}
	return n
}

// mayGoTogether reports that the job is a linearizable read of rows, or a write that returns no value.
func (j *job) mayGoTogether() bool {
	suits := j.linearizable && !j.showsPosition || j.kind == plainWrite && j.rows() == 0
	return suits && !j.step.runsCommand()
}

// runTogether reports whether it has answered the jobs. If not, it has written nothing.
func (l *lane) runTogether(jobs []*job) bool {
	ctx, cancel := context.WithTimeout(l.ctx, l.timeFor(jobs[0], true))
	defer cancel()
	l.claims.giveWay(ctx, jobs)
	t := transaction{shard: l.shard, steps: make([]step, len(jobs)), results: make([]result, len(jobs))}
	for i, j := range jobs {
		t.steps[i] = j.step
	}
	var spared fetched
	t.findFetches()
	if t.fetches != nil {
		before := l.get(ctx, t.fetches)
		if before.refusal != nil {
			return false
		}
		spared = fetchedOf(t.fetches, before.rows)
	}
	r := t.attempt(ctx, l, spared)
	if r.refusal != nil && !r.unsettled() {
		return false
	}
	for i, j := range jobs {
		if j.result = t.results[i]; r.refusal != nil && j.linearizable {
			j.result.refusal = errReadInDoubt
		} else if r.refusal != nil {
			j.result.refusal = r.refusal
		}
	}
	return true
}
