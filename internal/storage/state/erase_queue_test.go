package state

import (
	"runtime/pprof"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAFlushWaitsBehindOneErasureAtMost(t *testing.T) {
	const erasures = 8
	s := openSound(t, vfs.NewMem())
	var erasing sync.WaitGroup
	defer erasing.Wait()
	s.flusher.mu.Lock()
	defer s.flusher.mu.Unlock()
	for id := range shard.ID(erasures) {
		erasing.Go(func() {
			if err := s.Erase(id); err != nil {
				t.Error(err)
			}
		})
	}
	for lockedIn("(*Store).Erase") < erasures {
		time.Sleep(time.Millisecond)
	}
	if ahead := lockedIn("(*Install).Commit"); ahead > 1 {
		t.Errorf("%d erasures wait for the flusher's lock", ahead)
	}
}

// lockedIn counts the goroutines that wait for a mutex within a function.
func lockedIn(function string) (count int) {
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2)
	for stack := range strings.SplitSeq(stacks.String(), "\n\n") {
		if strings.Contains(stack, function) && strings.Contains(stack, "Mutex).Lock") {
			count++
		}
	}
	return count
}
