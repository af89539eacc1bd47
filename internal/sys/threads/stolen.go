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
	read   procfs.CPUStat
	times  [2]uint8 // In the last two seconds.
}

// review takes the folder in which the proc file system is mounted.
func (t *theft) review(now time.Time, mount string) {
	if now.Unix() == t.readAt.Unix() {
		return
	}
	total := machineTimes(mount)
	stolen, times := total.Steal-t.read.Steal, 0.0
	if stolen > now.Sub(t.readAt).Seconds()/leastWaitShare {
		times = min(stolen/max(worked(total)-worked(t.read), 0), math.MaxUint8)
	}
	*t = theft{now, total, [2]uint8{t.times[1], uint8(times)}}
}

// contention returns how many times as long the machine has waited for its host as it has run. One pause does not count.
func (t *theft) contention() uint8 { return min(t.times[0], t.times[1]) }

// machineTimes returns zeros where the system does not tell.
func machineTimes(mount string) procfs.CPUStat {
	proc, err := procfs.NewFS(mount)
	if err != nil {
		return procfs.CPUStat{}
	}
	stat, _ := proc.Stat()
	return stat.CPUTotal
}

func worked(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ }
