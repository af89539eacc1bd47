package bench

import (
	"fmt"
	"io"
	"runtime"
	"strings"
)

// The limits of a load that is held.
const (
	heldServed            = 0.9999
	heldReadP99    Millis = 5
	heldWriteP99   Millis = 10 // Above the sync set's round trip.
	heldLagP99     Millis = 25
	heldFarLagP99  Millis = 50 // With several regions.
	heldLeastShare        = 0.5
)

// enoughAnswered is the share of requests that must succeed for a run to pass.
const enoughAnswered = 0.99

// Setup says what was measured.
type Setup struct {
	Options Options `json:"options"`
	Nodes   int     `json:"nodes"`
	Shards  int     `json:"shards"`
	Regions int     `json:"regions"`
	CPUs    int     `json:"cpus"` // That the generator may run on.
}

// Setup describes the load and its cluster.
func (l *Load) Setup() Setup {
	return Setup{Options: l.opts, Nodes: len(l.readers), Shards: l.layout.Shards(), Regions: len(l.writers), CPUs: runtime.NumCPU()}
}

// String describes the setup on one line.
func (s Setup) String() string {
	return fmt.Sprintf("%s workload, seed %d, %d keys; nodes %d, shards %d, regions %d",
		s.Options.Workload, s.Options.Seed, s.Options.Keys, s.Nodes, s.Shards, s.Regions)
}

// Report is the result of a steady load.
type Report struct {
	Setup
	Figures
	LeastShare     float64      `json:"least_follower_share"` // Of the mean follower's reads.
	Servers        Servers      `json:"servers"`
	GeneratorCores float64      `json:"generator_cores"`
	Wrong          Wrong        `json:"wrong"`
	Burst          *BurstReport `json:"burst,omitempty"`

	Passed   bool     `json:"passed"` // Correct, and nearly every request succeeded.
	Problems []string `json:"problems,omitempty"`
	Held     bool     `json:"held"` // Passed, and within the limits on speed.
	Misses   []string `json:"misses,omitempty"`
}

func (r *Report) judge(unfinished error) {
	r.Problems = Problems(r.Wrong, r.Servers.Counts.Alarms, unfinished)
	if r.Burst != nil {
		r.Problems = append(r.Problems, Problems(Wrong{}, r.Burst.Servers.Counts.Alarms, nil)...)
	}
	enough := func(name string, t Traffic, asked bool) {
		all := t.Answered + t.Failed
		if asked && (all == 0 || float64(t.Answered) < enoughAnswered*float64(all)) {
			r.Problems = append(r.Problems, fmt.Sprintf("only %d of %d %s succeeded", t.Answered, all, name))
		}
	}
	enough("reads", r.Reads, r.Options.ReadRate > 0 || r.Options.Readers > 0)
	enough("writes", r.Writes, r.Options.WriteRate > 0 || r.Options.Writers > 0)

	miss := func(missed bool, format string, args ...any) {
		if missed {
			r.Misses = append(r.Misses, fmt.Sprintf(format, args...))
		}
	}
	lagLimit := heldLagP99
	if r.Regions > 1 {
		lagLimit = heldFarLagP99
	}
	miss(r.Reads.Served < heldServed, "the served share is %s, below %s", percent(r.Reads.Served), percent(heldServed))
	miss(r.Reads.Latency.P99 > heldReadP99, "read p99 is %v, above %v", r.Reads.Latency.P99, heldReadP99)
	miss(r.WriteExcess.P99 > heldWriteP99, "write p99 is %v beyond the sync set's round trip, above %v", r.WriteExcess.P99, heldWriteP99)
	miss(r.Lag.Excess.P99 > lagLimit, "excess lag p99 is %v, above %v", r.Lag.Excess.P99, lagLimit)
	miss(r.Lag.Late > 0.01, "%s of lag samples were late or refused", percent(r.Lag.Late))
	miss(r.Reads.Answered > 0 && r.LeastShare < heldLeastShare, "a follower served only %.2f of the mean", r.LeastShare)
	miss(len(r.Misses) > 0 && r.SendDelay.P99 > heldReadP99/2,
		"the generator itself sent late (p99 %v), so this machine may be short of CPU", r.SendDelay.P99)
	r.Passed = len(r.Problems) == 0
	r.Held = r.Passed && len(r.Misses) == 0
}

// Problems lists what makes any run fail, given the error of Load.Finish.
func Problems(wrong Wrong, alarms uint64, unfinished error) (problems []string) {
	if wrong.Count > 0 {
		problems = append(problems, fmt.Sprintf("%d wrong answers, such as:\n    %s", wrong.Count, strings.Join(wrong.Examples, "\n    ")))
	}
	if alarms > 0 {
		problems = append(problems, fmt.Sprintf("the nodes raised %d alarms", alarms))
	}
	if unfinished != nil {
		problems = append(problems, unfinished.Error())
	}
	return problems
}

func percent(share float64) string { return fmt.Sprintf("%.6g%%", 100*share) }

// Print writes the report for a reader.
func (r *Report) Print(w io.Writer) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "%-14s%s\n", label, fmt.Sprintf(format, args...))
	}
	counts := r.Servers.Counts
	fmt.Fprintf(w, "\n%v; %.0f s\n\n", r.Setup, r.Seconds)
	if r.Lag.Excess.Count > 0 {
		line("Excess lag", "%v", r.Lag.Excess)
		line("Lag", "%v", r.Lag.Whole)
		line("", "%s later than 2 s or refused, of %d samples", percent(r.Lag.Late), r.Lag.Excess.Count)
	}
	if r.Reads.Latency.Count > 0 {
		line("Reads", "%v", r.Reads.Latency)
		line("", "%.0f/s, %s served within 1 s, %d failed; least busy follower at %.2f of the mean",
			r.Reads.PerSecond, percent(r.Reads.Served), r.Reads.Failed, r.LeastShare)
	}
	if r.Writes.Latency.Count > 0 {
		line("Writes", "%v", r.Writes.Latency)
		line("", "%.0f/s, %d failed, longest gap %v", r.Writes.PerSecond, r.Writes.Failed, r.WriteGap)
	}
	if r.NearExcess.Count > 0 {
		line("Beyond trips", "%v", r.WriteExcess)
		line("", "%v, from the primary's region", r.NearExcess)
	}
	if r.Failure != "" {
		line("Failures", "%v, such as: %s", r.Failures, r.Failure)
	}
	line("Servers", "%.2f cores; %d MB a node, %d MB at most; %d silent, %d restarted",
		r.Servers.Cores, r.Servers.MeanMemory/1e6, r.Servers.MaxMemory/1e6, r.Servers.Silent, r.Servers.Restarted)
	line("", "%d takeovers, %d evictions, %d reattaches, %d snapshots", counts.Takeovers, counts.Evictions, counts.Reattaches, counts.Snapshots)
	line("Generator", "%.2f cores; its own send delay, counted above: p50 %v, p99 %v", r.GeneratorCores, r.SendDelay.P50, r.SendDelay.P99)
	line("Checked", "%d answers, %d wrong", r.Reads.Answered+r.Writes.Answered, r.Wrong.Count)
	if r.Burst != nil {
		r.Burst.print(w)
	}
	switch {
	case !r.Passed:
		PrintList(w, "FAILED", append(r.Problems[:len(r.Problems):len(r.Problems)], r.Misses...))
	case !r.Held:
		PrintList(w, "Every answer was right, but the load was not held", r.Misses)
	default:
		fmt.Fprintln(w, "\nEvery answer was right, and the load was held.")
	}
}

// PrintList writes a verdict and its reasons.
func PrintList(w io.Writer, verdict string, reasons []string) {
	fmt.Fprintf(w, "\n%s:\n  - %s\n", verdict, strings.Join(reasons, "\n  - "))
}
