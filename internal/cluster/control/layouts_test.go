package control

import (
	"context"
	"errors"
	"reflect"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
)

func TestWatcherTakesChangesAndMendsGaps(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 4)
	seen := make(chan *placement.Layout, 4)
	background(t, func(ctx context.Context) { c.WatchLayout(ctx, nil, func(l *placement.Layout) { seen <- l }) })
	first := <-seen

	// The stored layout has a mark that the change lacks, to show which one was read.
	second, _ := first.Edit(func(l *placement.Layout) error { l.Policy.Moves, l.Fanout = 1, 99; return nil })
	must(t, c.replaceLayout(t.Context(), first, second))
	if got := <-seen; got.Version != second.Version || got.Policy != second.Policy || got.Fanout != first.Fanout {
		t.Fatalf("the watcher has %+v", got)
	}
	if err := c.replaceLayout(t.Context(), first, second); !errors.Is(err, errOvertaken) {
		t.Fatalf("a layout was replaced twice: %v", err)
	}
	third := *second
	third.Version += 2
	must(t, c.swap(t.Context(), nil, putLayout(nil, &third)...))
	if got := <-seen; got.Version != third.Version || got.Fanout != third.Fanout || !reflect.DeepEqual(got.Homes, third.Homes) {
		t.Errorf("after a gap the watcher has %+v", got)
	}
}
