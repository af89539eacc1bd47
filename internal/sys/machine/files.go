package machine

import (
	"math"
	"syscall"
)

// OpenFiles returns how many files the process may have open at present.
func OpenFiles() int {
	files := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for an unknown resource.
	return int(min(files.Cur, math.MaxInt32))
}
