package heap

import (
	"fmt"
	"os"
)

// residentBytes returns what the process has resident, or zero if that is not known.
func residentBytes() int64 {
	statm, _ := os.ReadFile("/proc/self/statm")
	var size, resident int64
	_, _ = fmt.Sscan(string(statm), &size, &resident)
	return resident * int64(os.Getpagesize())
}
