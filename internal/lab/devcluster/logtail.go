package devcluster

import (
	"io"
	"os"
	"slices"
	"strings"
)

const (
	tailBytes = 1 << 20 // Room for the stacks of all goroutines.
	tailLines = 30
)

// LogTail returns the last lines of the process's output. If that ends in a crash
// of the Go runtime, it returns the first lines of the crash, which give the reason.
func (p *Process) LogTail() string {
	f, err := os.Open(p.Log)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	_, _ = f.Seek(-tailBytes, io.SeekEnd) // A shorter file is read from its start.
	data, _ := io.ReadAll(io.LimitReader(f, tailBytes))
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	end := min(len(lines), finalCrash(lines)+tailLines)
	return strings.Join(lines[max(0, end-tailLines):end], "\n")
}

// finalCrash returns where a crash begins after which nothing was logged, or else len(lines).
func finalCrash(lines []string) int {
	for i, line := range slices.Backward(lines) {
		if strings.HasPrefix(line, "time=") {
			break
		}
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			return i
		}
	}
	return len(lines)
}
