package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// slowWrite is how long a write may take with no failover, between far regions or on a slow disk.
const slowWrite = time.Second

func (r *run) checkShardGaps(shard int, facts []*fact) {
	var confirmed []*history.Op
	for _, f := range facts {
		if f.Kind.Writes() && f.Result == history.OK && !f.Is(history.Solo) { // Those must not hide a stall of all the others.
			confirmed = append(confirmed, f.Op)
		}
	}
	r.checkGaps(fmt.Sprint("shard ", shard), confirmed)
}

// checkClientGaps judges each client that only writes. One that waits for less than a slow
// write takes may never see an answer, so its writes also count if a read has shown them.
func (r *run) checkClientGaps() {
	through := map[history.Session][]*history.Op{}
	for i := range r.facts {
		f := &r.facts[i]
		if !f.Is(history.Solo) {
			continue
		}
		ops := through[f.Session]
		if f.Result == history.OK || f.sighting != nil && f.End-f.Start < slowWrite {
			ops = append(ops, f.Op)
		}
		through[f.Session] = ops
	}
	for _, session := range slices.Sorted(maps.Keys(through)) {
		r.checkGaps(fmt.Sprint("the client of session ", session), through[session])
	}
}

// checkGaps measures the times between the writes of a shard or a client. Where the
// promise is not claimed, the clock starts again once it is.
func (r *run) checkGaps(whose string, writes []*history.Op) {
	type pause struct {
		start, end history.Time
		op         *history.Op
	}
	for _, load := range r.events(history.Load) {
		pauses := []pause{{start: load.End, end: load.End}}
		for _, op := range writes {
			if op.End < load.End {
				pauses = append(pauses, pause{op.End, op.End, op})
			}
		}
		for _, e := range r.events(history.Unclaimed) {
			pauses = append(pauses, pause{start: min(e.Start, load.End), end: e.End})
		}
		slices.SortFunc(pauses, func(a, b pause) int { return cmp.Compare(a.start, b.start) })
		last := pause{end: load.Start}
		for _, next := range pauses {
			gap := next.start - last.end
			if gap > r.longestGap {
				r.longestGap = gap
				r.update(WriteGaps, func(f *Finding) {
					f.Note = fmt.Sprintf("longest %v, for %s from %.1fs", gap.Round(time.Millisecond), whose, last.end.Seconds())
				})
			}
			if r.limits.MaxGap > 0 && gap > r.limits.MaxGap {
				r.late(WriteGaps, proof{last.op, next.op}, "%s had no write for %v, from %.3fs", whose, gap, last.end.Seconds())
			}
			if next.end > last.end {
				last = next
			}
		}
		if r.limits.MaxGap > 0 {
			r.count(WriteGaps, len(pauses))
		}
	}
}
