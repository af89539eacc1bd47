package check

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// checkExpiry judges the reads that follow a put with an expiry. The put's life
// began between its Start and End. No read that is sent after that life may show it.
func (r *run) checkExpiry(k *key) {
	if !slices.ContainsFunc(k.writes, func(w touch) bool { return w.item.Action == history.StoredBrief }) {
		return
	}
	var put touch
	judged := 0
	for _, t := range k.placed {
		if t.item.Changes() {
			put = t
		}
		if t.item.Action != history.Saw || put.fact == nil || put.item.Action != history.StoredBrief || put.Result != history.OK {
			continue
		}
		judged++
		earliest := put.Start + history.BriefLife - r.limits.ClockSkew
		latest := put.End + history.BriefLife + r.limits.ClockSkew
		switch {
		case t.item.Value == history.Absent && t.End < earliest && !k.mayBeRemovedBy(t):
			r.fail(Expiry, proof{put.Op, t.Op}, "key #%d was gone %v into a life of %v", k.slot, t.End-put.Start, history.BriefLife)
		case t.item.Value == put.item.Value && t.Kind != history.Feed && t.Start > latest:
			r.fail(Expiry, proof{put.Op, t.Op}, "key #%d was still there %v into a life of %v", k.slot, t.Start-put.End, history.BriefLife)
		}
	}
	r.count(Expiry, judged)
}

// mayBeRemovedBy reports whether a write at no known position could explain a
// read that found nothing.
func (k *key) mayBeRemovedBy(read touch) bool {
	return slices.ContainsFunc(k.floating, func(w touch) bool { return w.item.Action == history.Deleted && w.Start <= read.End })
}
