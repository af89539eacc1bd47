package bench

import (
	"slices"
	"syscall"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/shard"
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

	// MemberCores is the part of Cores that the members of sync sets used.
	MemberCores float64                  `json:"member_cores"`
	Members     map[shard.NodeID]float64 `json:"members,omitempty"`      // The cores of each.
	MemberHosts map[string]float64       `json:"member_hosts,omitempty"` // The cores of all nodes on each host that has a member.
	// Changed has the new epoch of each shard whose sync set changed.
	Changed map[shard.ID]shard.Epoch `json:"changed,omitempty"`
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
	s := Servers{Members: map[shard.NodeID]float64{}, MemberHosts: map[string]float64{}, Changed: changes(before, after)}
	asked, hosts := 0, map[string]float64{}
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
		cores := cpu.Seconds() / apart.Seconds()
		s.add(Servers{Cores: cores, Counts: counts, MaxMemory: to.Memory}, 1)
		s.MeanMemory += to.Memory
		if hosts[node.Host] += cores; isMember(from) || isMember(to) {
			s.MemberCores, s.Members[node.ID], s.MemberHosts[node.Host] = s.MemberCores+cores, cores, 0
		}
	}
	for host := range s.MemberHosts {
		s.MemberHosts[host] = hosts[host]
	}
	s.MeanMemory /= uint64(max(1, asked-s.Silent))
	return s
}

func isMember(node *wire.NodeStatus) bool {
	return slices.ContainsFunc(node.Copies, func(c wire.CopyStatus) bool { return c.Role == wire.Primary || c.Role == wire.Secondary })
}

func changes(before, after *survey.Survey) map[shard.ID]shard.Epoch {
	changed := map[shard.ID]shard.Epoch{}
	for id := range shard.ID(after.Layout.Shards()) {
		if from, to := before.Config(id).Epoch, after.Config(id).Epoch; from != 0 && to > from {
			changed[id] = to
		}
	}
	return changed
}

// busiest returns the node or host that used the most cores.
func busiest[Name comparable](cores map[Name]float64) (name Name, most float64) {
	for other, used := range cores {
		if used >= most {
			name, most = other, used
		}
	}
	return name, most
}

// folded returns into, made if need be, with each of other's values combined into it.
func folded[K comparable, V any](into, other map[K]V, combine func(have, more V) V) map[K]V {
	if into == nil && len(other) > 0 {
		into = map[K]V{}
	}
	for key, more := range other {
		into[key] = combine(into[key], more)
	}
	return into
}

// add takes in other nodes, or with a weight below 1 another stretch of time.
func (s *Servers) add(other Servers, weight float64) {
	s.Cores, s.Restarted, s.MaxMemory = s.Cores+weight*other.Cores, s.Restarted+other.Restarted, max(s.MaxMemory, other.MaxMemory)
	s.Counts = combine(s.Counts, other.Counts, func(a, b uint64) uint64 { return a + b })
	weighted := func(have, more float64) float64 { return have + weight*more }
	s.MemberCores = weighted(s.MemberCores, other.MemberCores)
	s.Members, s.MemberHosts = folded(s.Members, other.Members, weighted), folded(s.MemberHosts, other.MemberHosts, weighted)
	s.Changed = folded(s.Changed, other.Changed, func(a, b shard.Epoch) shard.Epoch { return max(a, b) })
}

// ownCPU returns the CPU that this process has used, without its children's.
func ownCPU() time.Duration {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
