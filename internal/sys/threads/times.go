package threads

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cascade-kv/cascade/internal/sys/machine"
	"github.com/cascade-kv/cascade/internal/wire"
)

var started = time.Now()

// Times reads how the process has fared on its processors. The result is zero where the system does not tell.
func Times() wire.ProcessorTimes {
	t := timesOf(allowedProcessors(), procfs.DefaultMountPoint)
	if t.Count > 0 {
		t.Lived, t.Ran, t.Queued = time.Since(started), CPU(), queued()
	}
	return t
}

// timesOf reads those of some processors, given the folder in which the proc file system is mounted.
func timesOf(processors []int64, mount string) (t wire.ProcessorTimes) {
	proc, err := procfs.NewFS(mount)
	if err != nil {
		return t
	}
	stat, err := proc.Stat()
	if err != nil || len(processors) == 0 {
		return t
	}
	t.Processors, t.Count = fmt.Sprint(machine.ID(), spans(processors)), len(processors)
	for _, id := range processors {
		cpu := stat.CPU[id]
		t.Worked += seconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ)
		t.Stolen += seconds(cpu.Steal)
	}
	return t
}

// spans returns the first and last of each run of consecutive numbers.
func spans(numbers []int64) (runs [][2]int64) {
	for _, n := range numbers {
		if last := len(runs) - 1; last >= 0 && runs[last][1] == n-1 {
			runs[last][1] = n
		} else {
			runs = append(runs, [2]int64{n, n})
		}
	}
	return runs
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
