package route

import (
	"errors"
	"testing"
	"time"
)

func TestReadsAfterCloseFailHoweverManyTheyAre(t *testing.T) {
	r := newFakeCluster(t).dial(t, Options{})
	r.Close()
	r.groupOf(get("k").Shard).turn.began = r.now().Add(-shortestTurn - time.Millisecond) // The turn may end at once.
	for range 2 * turnReads {
		if result := r.Do(t.Context(), get("k"), Plan{}); result.Err == nil || !errors.Is(result.Err.Cause, ErrClosed) {
			t.Fatalf("got %v", result.Err)
		}
	}
}
