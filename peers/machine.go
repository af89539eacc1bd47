package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	defaultServerCPUs = 16
	maxCPUs           = 1024
)

// cpuSet lists cores in rising order. Its text is that of taskset.
type cpuSet []int

func (s *cpuSet) Set(text string) error {
	*s = nil
	for part := range strings.SplitSeq(text, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.Atoi(from)
		last, err2 := strconv.Atoi(to)
		if err1 != nil || err2 != nil || first > last || last >= maxCPUs {
			return fmt.Errorf("%q is not a core or a range such as 0-15", part)
		}
		for cpu := first; cpu <= last; cpu++ {
			*s = append(*s, cpu)
		}
	}
	slices.Sort(*s)
	*s = slices.Compact(*s)
	return nil
}

func (s cpuSet) String() string {
	var parts []string
	for len(s) > 0 {
		n := 1
		for n < len(s) && s[n] == s[0]+n {
			n++
		}
		part := strconv.Itoa(s[0])
		if n > 1 {
			part += "-" + strconv.Itoa(s[n-1])
		}
		parts, s = append(parts, part), s[n:]
	}
	return strings.Join(parts, ",")
}

func (s cpuSet) without(other cpuSet) cpuSet {
	return slices.DeleteFunc(slices.Clone(s), func(cpu int) bool { return slices.Contains(other, cpu) })
}

// command returns argv, confined to these cores from its first instruction, so
// that a Go server sizes its runtime for them.
func (s cpuSet) command(argv ...string) []string {
	return append([]string{"taskset", "-c", s.String()}, argv...)
}

func allowedCPUs() (allowed cpuSet) {
	var mask unix.CPUSet
	_ = unix.SchedGetaffinity(0, &mask) // An empty set is refused later.
	for cpu := range maxCPUs {
		if mask.IsSet(cpu) {
			allowed = append(allowed, cpu)
		}
	}
	return allowed
}

// divideCPUs fills in the sets that were not given, and checks them.
func divideCPUs(allowed, servers, generator cpuSet) (cpuSet, cpuSet, error) {
	if servers == nil {
		free := allowed.without(generator)
		servers = free[:min(len(free), len(allowed)/2, defaultServerCPUs)]
	}
	if generator == nil {
		generator = allowed.without(servers)
	}
	switch {
	case len(servers.without(allowed)) > 0 || len(generator.without(allowed)) > 0:
		return nil, nil, fmt.Errorf("this process may use only cores %v", allowed)
	case len(servers) == 0 || len(generator) == 0 || len(servers.without(generator)) < len(servers):
		return nil, nil, errors.New("the servers and the generator each need cores of their own")
	}
	return servers, generator, nil
}

// pinSelf confines every thread of this process. New threads inherit the set.
func pinSelf(cpus cpuSet) error {
	var mask unix.CPUSet
	for _, cpu := range cpus {
		mask.Set(cpu)
	}
	for range 2 { // A thread may start during the first pass.
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &mask); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("moving the generator to cores %v: %w", cpus, err)
			}
		}
	}
	runtime.GOMAXPROCS(len(cpus))
	return nil
}

// cpuTime sums the processes' user and system time, to the nanosecond.
func cpuTime(pids []int) (sum time.Duration) {
	for _, pid := range pids {
		var t unix.Timespec
		const schedulerClock = 2 // As clock_getcpuclockid(3) encodes it.
		if unix.ClockGettime(int32(^pid<<3|schedulerClock), &t) == nil {
			sum += time.Duration(t.Nano())
		}
	}
	return sum
}

// meterCores starts a measurement. Its result returns the cores used since.
func meterCores(pids ...int) func() float64 {
	start, before := time.Now(), cpuTime(pids)
	return func() float64 { return float64(cpuTime(pids)-before) / float64(time.Since(start)) }
}

// meterEach is meterCores for each process by itself. Its result is in rising order.
func meterEach(pids []int) func() []float64 {
	var meters []func() float64
	for _, pid := range pids {
		meters = append(meters, meterCores(pid))
	}
	return func() (cores []float64) {
		for _, meter := range meters {
			cores = append(cores, meter())
		}
		slices.Sort(cores)
		return cores
	}
}

// residentMB returns the processes' mean resident memory.
func residentMB(pids []int) float64 {
	total := 0
	for _, pid := range pids {
		var size, resident int
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid)) // A crash is reported elsewhere.
		_, _ = fmt.Sscan(string(text), &size, &resident)
		total += resident * os.Getpagesize()
	}
	return float64(total) / 1e6 / float64(len(pids))
}
