package command

import (
	"fmt"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// If each deleted tag cost a pass over the rows, this would take hours.
func TestManyPendingTagDeletesBesideManyPendingRows(t *testing.T) {
	const batches = 500
	var pending []shard.Entry
	var last shard.Point
	add := func(kind shard.EffectKind, format string, batch int) {
		draft := shard.Draft{Epoch: 1, Effects: make([]shard.Effect, shard.MaxBatchKeys)}
		for i := range draft.Effects {
			draft.Effects[i] = shard.Effect{Kind: kind, Key: fmt.Appendf(nil, format, batch, i)}
		}
		entry := draft.After(last)
		pending, last = append(pending, entry), entry.Point
	}
	for batch := range batches {
		add(shard.Put, "{u%d-%d}k", batch)
	}
	for batch := range batches {
		add(shard.DeleteTag, "u%d-%d", batches/2+batch)
	}
	add(shard.Put, "{u%d-%d}k", batches)

	var o Overlay
	for key, want := range map[string]struct{ decided, exists bool }{
		"{u0-0}k":   {true, true},
		"{u0-0}j":   {false, false},
		"{u250-0}k": {true, false},
		"{u500-0}j": {true, false},
		"{u500-0}k": {true, true},
	} {
		if row, decided := o.Lookup([]byte(key), 0, pending); decided != want.decided || row.Exists() != want.exists {
			t.Errorf("%s: decided %v and exists %v, want %+v", key, decided, row.Exists(), want)
		}
	}
}
