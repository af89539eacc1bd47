package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// checkFeed requires that each stretch of a tag's change feed is in order, stays
// within its range, and has every put, increment and erasure known to lie there.
// Deletes are not required, since deleting an absent key changes nothing. That each
// change is true is for replay. The tag's own feed may skip what comes before an erasure
// that the same stretch delivers.
func (r *run) checkFeed(t *tag) {
	var writes, erasures, stretches []*fact
	for _, f := range t.facts {
		if f.Kind == history.DeleteTag && f.mayApply() {
			erasures = append(erasures, f)
		}
		switch {
		case f.mayApply() && f.placed():
			writes = append(writes, f)
		case f.Kind == history.Feed && f.answered():
			stretches = append(stretches, f)
		}
	}
	slices.SortFunc(writes, func(a, b *fact) int { return cmp.Compare(a.least, b.least) })
	for _, feed := range stretches {
		delivered := r.deliveries(feed)
		from := feed.After + 1
		if feed.Is(history.OwnFeed) {
			from = max(from, lastErasure(feed, delivered, erasures))
		}
		first := sort.Search(len(writes), func(i int) bool { return writes[i].least >= from })
		for _, w := range writes[first:] {
			if w.least > feed.Position {
				break
			}
			for _, item := range w.Items {
				if item.Changes() && (item.Action != history.Deleted || w.Kind == history.DeleteTag) && !delivered[delivery{w.least, item.Slot}] {
					r.fail(FeedComplete, proof{w.Op, feed.Op}, "the feed skipped position %d", w.least)
				}
			}
		}
		r.count(FeedComplete, len(feed.Items))
	}
}

// lastErasure returns the last position at which a stretch delivered the whole of an erasure, or zero.
func lastErasure(feed *fact, delivered map[delivery]bool, erasures []*fact) history.Position {
	for _, seen := range slices.Backward(feed.Items) {
		missing := func(item history.Item) bool { return !delivered[delivery{seen.Version, item.Slot}] }
		fits := func(e *fact) bool {
			return (!e.placed() || e.least == seen.Version) && !slices.ContainsFunc(e.Items, missing)
		}
		if seen.Value == history.Absent && slices.ContainsFunc(erasures, fits) {
			return seen.Version
		}
	}
	return 0
}

type delivery struct {
	position history.Position
	slot     history.Slot
}

func (r *run) deliveries(feed *fact) map[delivery]bool {
	delivered := map[delivery]bool{}
	least := feed.After + 1
	for _, item := range feed.Items {
		d := delivery{item.Version, item.Slot}
		if delivered[d] || d.position < least || d.position > feed.Position {
			r.fail(FeedComplete, proof{feed.Op}, "the feed gave position %d twice or out of order", d.position)
		}
		delivered[d] = true
		least = max(least, d.position)
	}
	return delivered
}
