package node

import (
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// In turn i the copy rests at position i until time 2i. The shared date then goes on to 2i+1 without it.
func TestAWokenCopyNeverTakesALaterSharedDate(t *testing.T) {
	const turns = 100_000
	r := &reads{copyViews: make([]copyView, 1)}
	shared, view := r.ShareDate(), &r.copyViews[0]
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		for at := shard.Instant(0); at < 2*turns; {
			at = view.date().At
			if applied := view.applied.Load(); uint64(at) > 2*applied {
				t.Errorf("position %d has the date %d", applied, at)
				return
			}
		}
	})
	for i := shard.Instant(1); i <= turns; i++ {
		r.Readable(0, shard.Position(i), provenAt(2*i-1))
		shared.Publish(provenAt(2 * i))
		if shared.Cover(0); view.date().At != 2*i {
			t.Errorf("a resting copy has the date %d, and not %d", view.date().At, 2*i)
		}
		r.Readable(0, shard.Position(i), provenAt(2*i))
		shared.Publish(provenAt(2*i + 1))
	}
}
