package threads

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOldAndNewThreadsGetShortSlices(t *testing.T) {
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil || before.Policy != unix.SCHED_NORMAL || before.Runtime == 0 {
		t.Skipf("threads here cannot choose their slices: %+v, %v", before, err)
	}
	shortenSlices()
	const threads = 64 // More than the runtime has started.
	var locked, done sync.WaitGroup
	locked.Add(threads)
	for range threads {
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
			if got, err := unix.SchedGetAttr(0, 0); err != nil || got.Runtime != uint64(timeSlice) || got.Nice != before.Nice {
				t.Errorf("a thread has %+v, %v; want slices of %v and its old share", got, err, timeSlice)
			}
		})
	}
	done.Wait()
}
