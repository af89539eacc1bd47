package heap

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// unmapProgram takes the executable's pages out of the process, until they are next
// used. Starting touches 30 MB of them, mostly for parts that a node never runs.
// They stay in the page cache, as the first that the kernel gives to something else.
func unmapProgram() {
	program, err := os.Executable()
	maps, _ := os.ReadFile("/proc/self/smaps")
	if err != nil {
		return
	}
	for _, m := range cleanMappings(string(maps), program) {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.start, m.end-m.start, unix.MADV_DONTNEED) // Only advice.
	}
}

type mapping struct{ start, end uintptr }

// cleanMappings returns a file's read-only mappings that still equal the file. The
// loader or a debugger may have changed others, and those changes would be lost.
func cleanMappings(smaps, path string) (clean []mapping) {
	var m mapping
	wanted := false
	for line := range strings.Lines(smaps) {
		var access string
		if size, ok := strings.CutPrefix(line, "Anonymous:"); ok {
			if wanted && strings.TrimSpace(size) == "0 kB" {
				clean = append(clean, m)
			}
			wanted = false
		} else if strings.HasSuffix(line, " "+path+"\n") {
			_, err := fmt.Sscanf(line, "%x-%x %s", &m.start, &m.end, &access)
			wanted = err == nil && !strings.Contains(access, "w")
		}
	}
	return clean
}
