package threads

import (
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const tasksFolder = "/proc/self/task/"

// schedule tells the kernel how all of the process's threads want to run. No thread's share changes, so none can
// starve while it holds a lock. New threads inherit the setting. It needs no privilege, and Linux before 6.12
// ignores the slice.
func schedule(from, to manner) {
	for range 2 { // A thread may start during the first pass.
		tasks, _ := os.ReadDir(tasksFolder)
		for _, task := range tasks {
			thread, _ := strconv.Atoi(task.Name())
			if attr, err := unix.SchedGetAttr(thread, 0); err == nil && attr.Policy == from.policy() {
				attr.Policy, attr.Runtime = to.policy(), uint64(to.slice())
				_ = unix.SchedSetAttr(thread, attr, 0)
			}
		}
	}
}

func (m manner) policy() uint32 {
	if m == inTurns {
		return unix.SCHED_BATCH
	}
	return unix.SCHED_NORMAL
}

// hasUsualPolicy reports that no operator has chosen another for the process.
func hasUsualPolicy() bool {
	attr, err := unix.SchedGetAttr(0, 0)
	return err == nil && attr.Policy == unix.SCHED_NORMAL
}

// queued returns how long the process's living threads have waited for a processor.
func queued() (sum time.Duration) {
	var buf [128]byte
	tasks, _ := os.ReadDir(tasksFolder)
	for _, task := range tasks {
		text := readProcFile(tasksFolder+task.Name()+"/schedstat", buf[:])
		if fields := strings.Fields(string(text)); len(fields) > 1 {
			waited, _ := strconv.ParseInt(fields[1], 10, 64)
			sum += time.Duration(waited)
		}
	}
	return sum
}

// allowedProcessors returns the numbers of those on which the process may run, in order.
func allowedProcessors() (ids []int64) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(os.Getpid(), &set) != nil {
		return nil
	}
	for id, count := 0, set.Count(); len(ids) < count; id++ {
		if set.IsSet(id) {
			ids = append(ids, int64(id))
		}
	}
	return ids
}
