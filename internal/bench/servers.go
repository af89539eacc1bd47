package bench

import (
	"syscall"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/survey"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Servers is what the nodes say about a stretch of time.
type Servers struct {
	Silent     int         `json:"silent"`    // Nodes that did not answer at its start or end.
	Restarted  int         `json:"restarted"` // Counted from their latest start.
	Cores      float64     `json:"cores"`
	MeanMemory uint64      `json:"mean_memory_bytes"` // At its end.
	MaxMemory  uint64      `json:"max_memory_bytes"`
	Counts     wire.Counts `json:"counts"`
}

// Growth returns the CPU that a node used between two surveys, and how its
// counts rose. They are zero unless it answered both.
func Growth(before, after *survey.Survey, node shard.NodeID) (time.Duration, wire.Counts) {
	from, to := before.Status[node], after.Status[node]
	switch {
	case from == nil || to == nil:
		return 0, wire.Counts{}
	case from.Boot != to.Boot:
		return to.CPU, to.Counts
	}
	return to.CPU - from.CPU, combine(to.Counts, from.Counts, func(a, b uint64) uint64 { return a - b })
}

func combine(a, b wire.Counts, op func(a, b uint64) uint64) wire.Counts {
	return wire.Counts{
		Reads: op(a.Reads, b.Reads), RefusedReads: op(a.RefusedReads, b.RefusedReads), Writes: op(a.Writes, b.Writes),
		TreeBytes: op(a.TreeBytes, b.TreeBytes), FarBytes: op(a.FarBytes, b.FarBytes), Snapshots: op(a.Snapshots, b.Snapshots),
		Reattaches: op(a.Reattaches, b.Reattaches), Returns: op(a.Returns, b.Returns), Takeovers: op(a.Takeovers, b.Takeovers),
		Evictions: op(a.Evictions, b.Evictions), Alarms: op(a.Alarms, b.Alarms),
	}
}

// ServersBetween compares two surveys that were taken some time apart.
func ServersBetween(before, after *survey.Survey, apart time.Duration) Servers {
	var s Servers
	asked := 0
	for _, node := range after.Layout.Nodes {
		from, to := before.Status[node.ID], after.Status[node.ID]
		if _, silent := after.Silent[node.ID]; to == nil && !silent {
			continue
		}
		if asked++; from == nil || to == nil {
			s.Silent++
			continue
		}
		if from.Boot != to.Boot {
			s.Restarted++
		}
		cpu, counts := Growth(before, after, node.ID)
		s.add(Servers{Cores: cpu.Seconds() / apart.Seconds(), Counts: counts, MaxMemory: to.Memory}, 1)
		s.MeanMemory += to.Memory
	}
	s.MeanMemory /= uint64(max(1, asked-s.Silent))
	return s
}

// add takes in other nodes, or with a weight below 1 another stretch of time.
func (s *Servers) add(other Servers, weight float64) {
	s.Cores, s.Restarted, s.MaxMemory = s.Cores+weight*other.Cores, s.Restarted+other.Restarted, max(s.MaxMemory, other.MaxMemory)
	s.Counts = combine(s.Counts, other.Counts, func(a, b uint64) uint64 { return a + b })
}

// ownCPU returns the CPU that this process has used, without its children's.
func ownCPU() time.Duration {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
