package route

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestAThinClientsReadsNeedNoWriter(t *testing.T) {
	t.Parallel()
	var frames atomic.Int32
	r := newFakeCluster(t).dial(t, Options{Gather: func() { frames.Add(1) }})
	read := func() {
		if result := r.Do(t.Context(), get("k"), Plan{Single: true}); result.Err != nil {
			t.Error(result.Err)
		}
	}
	eventually(t, "a caller sends its own read", func() bool {
		before := frames.Load()
		read()
		return frames.Load() == before
	})
	var callers sync.WaitGroup // They now take turns with the writer.
	for range 3 {
		callers.Go(func() {
			for range 200 {
				read()
			}
		})
	}
	callers.Wait()
}
