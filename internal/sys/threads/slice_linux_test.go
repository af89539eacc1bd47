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
	schedule(promptly, promptly)
	const threads = 64 // More than the runtime has started.
	var locked, done sync.WaitGroup
	locked.Add(threads)
	for range threads {
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
			if got, err := unix.SchedGetAttr(0, 0); err != nil || got.Runtime != uint64(promptly.slice()) || got.Nice != before.Nice {
				t.Errorf("a thread has %+v, %v; want slices of %v and its old share", got, err, promptly.slice())
			}
		})
	}
	done.Wait()
}

func TestThreadsTakeTurnsAndComeBack(t *testing.T) {
	if !hasUsualPolicy() {
		t.Skip("the test runs under a policy of its own, which must stay")
	}
	for _, to := range []manner{inTurns, promptly} {
		schedule(!to, to)
		if got, err := unix.SchedGetAttr(unix.Getpid(), 0); err != nil || got.Policy != to.policy() {
			t.Errorf("the main thread has %+v, %v; want the policy %d", got, err, to.policy())
		}
	}
}
