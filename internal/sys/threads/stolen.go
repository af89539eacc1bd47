package threads

import (
	"math"
	"time"

	"github.com/prometheus/procfs"
)

// theft follows the time that a hypervisor withholds from the machine, which is in no thread's count of
// its waits. It goes by all processors and by the wall clock's seconds, so the nodes of one machine agree.
type theft struct {
	readAt time.Time
	read   procfs.Stat
	times  [2]uint8 // In the last two seconds.
}

// review takes the folder in which the proc file system is mounted.
func (t *theft) review(now time.Time, mount string) {
	if now.Unix() == t.readAt.Unix() {
		return
	}
	stat, times := machineTimes(mount), 0.0
	if total, before := stat.CPUTotal, t.read.CPUTotal; t.mostStolen(stat) > now.Sub(t.readAt).Seconds()/leastWaitShare {
		times = min((total.Steal-before.Steal)/max(worked(total)-worked(before), 0), math.MaxUint8)
	}
	*t = theft{now, stat, [2]uint8{t.times[1], uint8(times)}}
}

// mostStolen returns the most seconds that one processor has lost since the last reading. Their sum would
// not do, since every processor of an idle machine loses a little each time that it wakes.
func (t *theft) mostStolen(stat procfs.Stat) (most float64) {
	for id, cpu := range stat.CPU {
		if before, known := t.read.CPU[id]; known {
			most = max(most, cpu.Steal-before.Steal)
		}
	}
	return most
}

// contention returns how many times as long the machine has waited for its host as it has run. One pause does not count.
func (t *theft) contention() uint8 { return min(t.times[0], t.times[1]) }

// machineTimes returns zeros where the system does not tell.
func machineTimes(mount string) procfs.Stat {
	proc, err := procfs.NewFS(mount)
	if err != nil {
		return procfs.Stat{}
	}
	stat, _ := proc.Stat()
	return stat
}

func worked(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ }
