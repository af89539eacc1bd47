package threads

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const timeSlice = 300 * time.Microsecond

// shortenSlices lets a thread that wakes for a frame take the core from one that has
// been running for long, such as a compaction's. It would otherwise wait up to 3 ms.
// No thread's share changes, so none can starve while it holds a lock. New threads
// inherit the setting. It needs no privilege, and Linux before 6.12 ignores it.
func shortenSlices() {
	for range 2 { // A thread may start during the first pass.
		tasks, _ := os.ReadDir("/proc/self/task")
		for _, task := range tasks {
			thread, _ := strconv.Atoi(task.Name())
			if attr, err := unix.SchedGetAttr(thread, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
				attr.Runtime = uint64(timeSlice)
				_ = unix.SchedSetAttr(thread, attr, 0)
			}
		}
	}
}
