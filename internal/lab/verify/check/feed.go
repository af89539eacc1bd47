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
// change is true is for replay.
func (r *run) checkFeed(t *tag) {
	var writes, stretches []*fact
	for _, f := range t.facts {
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
		first := sort.Search(len(writes), func(i int) bool { return writes[i].least > feed.After })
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
