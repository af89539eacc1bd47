package bench

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"
)

// Selection says which records to merge.
type Selection struct {
	From, To time.Duration // After the start. A zero To means the end.
	// Excused are hosts and regions that a fault hit. Their slow lag samples are left out.
	Excused []string
}

// Merged is the result of a load that many generators made.
type Merged struct {
	Generators int       `json:"generators"`
	Portion    float64   `json:"portion"` // Of the whole load, that they made.
	Timeline   []Row     `json:"timeline"`
	Stages     []*Report `json:"stages"`
	Passed     bool      `json:"passed"`
}

// Row is one interval of the whole load.
type Row struct {
	From       float64 `json:"from_s"`
	Generators int     `json:"generators"`
	Figures
	Servers        Servers `json:"servers"`
	GeneratorCores float64 `json:"generator_cores"`
	Wrong          uint64  `json:"wrong_so_far"`
}

// total adds up the generators' records of one interval.
type total struct {
	interval
	generators int
}

func (t *total) add(i *interval, excused []string) {
	if t.generators++; t.generators == 1 {
		t.Stage, t.From, t.To, t.LeastReads = i.Stage, i.From, i.To, i.LeastReads
	}
	t.Sums.add(&i.Sums, excused)
	answered, more := uint64(t.Nodes-t.Servers.Silent), uint64(i.Nodes-i.Servers.Silent)
	t.Servers.MeanMemory = (t.Servers.MeanMemory*answered + i.Servers.MeanMemory*more) / max(1, answered+more)
	t.Servers.Silent += i.Servers.Silent
	t.Servers.add(i.Servers, 1)
	t.Nodes, t.Followers, t.LeastReads = t.Nodes+i.Nodes, t.Followers+i.Followers, min(t.LeastReads, i.LeastReads)
	t.GeneratorCores, t.Wrong.Count = t.GeneratorCores+i.GeneratorCores, t.Wrong.Count+i.Wrong.Count
}

func (t *total) row() Row {
	return Row{
		From: t.From.Seconds(), Generators: t.generators, Figures: t.figures((t.To - t.From).Seconds()),
		Servers: t.Servers, GeneratorCores: t.GeneratorCores, Wrong: t.Wrong.Count,
	}
}

// merger reads the files of one load.
type merger struct {
	Selection
	first      *head
	parts      map[string]bool
	portion    float64
	totals     map[time.Duration]*total // By From.
	wrong      Wrong
	unfinished []error
}

// Merge adds up the files of one load's generators. A wrong answer counts whenever it came.
func Merge(paths []string, s Selection) (*Merged, error) {
	m := &merger{Selection: s, parts: map[string]bool{}, totals: map[time.Duration]*total{}}
	for _, path := range paths {
		if err := m.read(path); err != nil {
			return nil, err
		}
	}
	if len(m.totals) == 0 {
		return nil, errors.New("the files have no whole interval in that time")
	}
	merged, stages := &Merged{Generators: len(paths), Portion: m.portion, Passed: true}, map[int][]*total{}
	for _, from := range slices.Sorted(maps.Keys(m.totals)) {
		t := m.totals[from]
		merged.Timeline, stages[t.Stage] = append(merged.Timeline, t.row()), append(stages[t.Stage], t)
	}
	for _, stage := range slices.Sorted(maps.Keys(stages)) {
		r := m.report(stages[stage])
		merged.Stages, merged.Passed = append(merged.Stages, r), merged.Passed && r.Passed
	}
	return merged, nil
}

func (m *merger) read(path string) error {
	var wrong Wrong
	end, err := readRecords(path, m.admit, func(i *interval) {
		if wrong = i.Wrong; i.From < m.From || m.To > 0 && i.To > m.To {
			return
		}
		if m.totals[i.From] == nil {
			m.totals[i.From] = new(total)
		}
		m.totals[i.From].add(i, m.Excused)
	})
	if end == nil {
		end = &ending{Wrong: wrong, Unfinished: "it ends before its generator had read the changed keys back"}
	}
	if end.Unfinished != "" {
		m.unfinished = append(m.unfinished, fmt.Errorf("%s: %s", path, end.Unfinished))
	}
	m.wrong.Count += end.Wrong.Count
	m.wrong.Examples = append(m.wrong.Examples, end.Wrong.Examples...)
	m.wrong.Examples = m.wrong.Examples[:min(len(m.wrong.Examples), maxExamples)]
	return err
}

func (m *merger) admit(h *head) error {
	if m.first == nil {
		m.first = h
	}
	if h.run() != m.first.run() {
		return fmt.Errorf("is of another run: %s, and not %s", h.run(), m.first.run())
	}
	if m.parts[h.name()] {
		return fmt.Errorf("repeats part %s", h.name())
	}
	m.parts[h.name()], m.portion = true, m.portion+h.Portion
	return nil
}

// report sums up one stage's intervals.
func (m *merger) report(totals []*total) *Report {
	r := &Report{Setup: m.first.Setup, Wrong: m.wrong, LeastShare: math.Inf(1)}
	scale := m.first.Share.Stages[totals[0].Stage]
	r.Options.WriteRate, r.Options.ReadRate = scale*r.Options.WriteRate, scale*r.Options.ReadRate
	var sums Sums
	var taken time.Duration
	short := 0
	for _, t := range totals {
		taken += t.To - t.From
	}
	for _, t := range totals {
		weight := float64(t.To-t.From) / float64(taken)
		sums.add(&t.Sums, nil)
		r.Servers.add(t.Servers, weight)
		r.Servers.Silent, r.Servers.MeanMemory = max(r.Servers.Silent, t.Servers.Silent), t.Servers.MeanMemory
		r.GeneratorCores += weight * t.GeneratorCores
		r.LeastShare = min(r.LeastShare, shareOfMean(t.LeastReads, t.Followers, t.Reads.Answered))
		if t.generators < len(m.parts) {
			short++
		}
	}
	r.Figures = sums.figures(taken.Seconds())
	if math.Abs(m.portion-1) > 1e-6 {
		r.Misses = append(r.Misses, fmt.Sprintf("these generators made %s of the load", percent(m.portion)))
	}
	if short > 0 {
		r.Misses = append(r.Misses, fmt.Sprintf("in %d intervals a generator was not running", short))
	}
	r.judge(m.firstUnfinished())
	return r
}

func (m *merger) firstUnfinished() error {
	if len(m.unfinished) == 0 {
		return nil
	}
	return fmt.Errorf("%d generators did not finish, such as %w", len(m.unfinished), m.unfinished[0])
}

const rowHeading = "  from  reads/s  served% p99 ms  writes/s failed  over ms gap ms  lag p99 p99.9 ms late  cores: servers, generators" +
	"  takeovers, evictions, reattaches, snapshots"

// String gives the row under rowHeading.
func (r Row) String() string {
	c := r.Servers.Counts
	return fmt.Sprintf("%5.0fs %8.0f %8.4f %6.1f %9.0f %6d %8.1f %6.0f %8.1f %8.1f %4.0f %15.1f %11.1f  %d, %d, %d, %d; %d silent, %d wrong",
		r.From, r.Reads.PerSecond, 100*r.Reads.Served, r.Reads.Latency.P99, r.Writes.PerSecond, r.Writes.Failed, r.WriteExcess.P99, r.WriteGap,
		r.Lag.Excess.P99, r.Lag.Excess.P999, r.Lag.Late*float64(r.Lag.Excess.Count), r.Servers.Cores, r.GeneratorCores,
		c.Takeovers, c.Evictions, c.Reattaches, c.Snapshots, r.Servers.Silent, r.Wrong)
}

// Print writes the timeline, and a report for each stage.
func (m *Merged) Print(w io.Writer) {
	fmt.Fprintf(w, "%d generators\n\n%s\n", m.Generators, rowHeading)
	for _, row := range m.Timeline {
		fmt.Fprintln(w, row)
	}
	for _, r := range m.Stages {
		fmt.Fprintf(w, "\nOffered %.0f writes/s and %.0f reads/s:", m.Portion*r.Options.WriteRate, m.Portion*r.Options.ReadRate)
		r.Print(w)
	}
}
