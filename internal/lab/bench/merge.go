package bench

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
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
	Start      time.Time `json:"start"`
	Portion    float64   `json:"portion"` // Of the whole load, that they made.
	Timeline   []Row     `json:"timeline"`
	Stages     []*Report `json:"stages"`
	Passed     bool      `json:"passed"`
}

// Row is one interval of the whole load.
type Row struct {
	From       float64 `json:"from_s"`
	Generators int     `json:"generators"`
	Health     Health  `json:"health"`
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
		t.Stage, t.From, t.To = i.Stage, i.From, i.To
	}
	t.Sums.add(&i.Sums, excused)
	answered, more := uint64(t.Nodes-t.Servers.Silent), uint64(i.Nodes-i.Servers.Silent)
	t.Servers.MeanMemory = (t.Servers.MeanMemory*answered + i.Servers.MeanMemory*more) / max(1, answered+more)
	t.Servers.Silent += i.Servers.Silent
	t.Servers.add(i.Servers, 1)
	t.Nodes += i.Nodes
	t.followersReads.add(i.followersReads)
	t.GeneratorCores, t.Wrong.Count = t.GeneratorCores+i.GeneratorCores, t.Wrong.Count+i.Wrong.Count
}

func (t *total) row(regions int) Row {
	figures := t.figures((t.To - t.From).Seconds())
	return Row{
		From: t.From.Seconds(), Generators: t.generators, Health: figures.health(regions), Figures: figures,
		Servers: t.Servers, GeneratorCores: t.GeneratorCores, Wrong: t.Wrong.Count,
	}
}

// merger reads the files of one load.
type merger struct {
	Selection
	first      *head
	parts      map[string]bool
	portion    float64
	burst      Burst                    // With the rates that the generators added between them. Only some regions may have had one.
	totals     map[time.Duration]*total // By From.
	wrong      Wrong
	unfinished []error
}

// Merge adds up the files of one load's generators. A wrong answer counts whenever it came.
func Merge(paths []string, s Selection) (*Merged, error) {
	m := newMerger(s)
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(m.read(path, f), f.Close()); err != nil {
			return nil, err
		}
	}
	return m.merged()
}

func newMerger(s Selection) *merger {
	return &merger{Selection: s, parts: map[string]bool{}, totals: map[time.Duration]*total{}}
}

func (m *merger) inBurst(t *total) bool { return m.burst.overlaps(t.From, t.To) }

// merged gives a burst a report of its own, as if it were a stage.
func (m *merger) merged() (*Merged, error) {
	if len(m.totals) == 0 {
		return nil, errors.New("the files have no whole interval in that time")
	}
	merged := &Merged{Generators: len(m.parts), Start: m.first.Share.Start, Portion: m.portion, Passed: true}
	var stages [][]*total
	var last *total
	for _, from := range slices.Sorted(maps.Keys(m.totals)) {
		t := m.totals[from]
		if last == nil || t.Stage != last.Stage || m.inBurst(t) != m.inBurst(last) {
			stages = append(stages, nil)
		}
		stages[len(stages)-1], last = append(stages[len(stages)-1], t), t
		merged.Timeline = append(merged.Timeline, t.row(m.first.Setup.Regions))
	}
	for _, stage := range stages {
		r := m.report(stage)
		merged.Stages, merged.Passed = append(merged.Stages, r), merged.Passed && r.Passed
	}
	return merged, nil
}

func (m *merger) read(path string, records io.Reader) error {
	var wrong Wrong
	end, err := readRecords(path, records, m.admit, func(i *interval) {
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
	return m.addBurst(h.Setup.Options.Burst, h.Portion)
}

func (m *merger) addBurst(b Burst, portion float64) error {
	if !b.wanted() {
		return nil
	}
	all := m.burst
	if all.wanted() && (b.At != all.At || b.For != all.For || b.RESP != all.RESP) {
		return fmt.Errorf("has another burst: %+v, and not %+v", b, all)
	}
	b.WriteRate, b.ReadRate = all.WriteRate+portion*b.WriteRate, all.ReadRate+portion*b.ReadRate
	m.burst = b
	return nil
}

// report sums up one stage's intervals.
func (m *merger) report(totals []*total) *Report {
	r := &Report{Setup: m.first.Setup, Wrong: m.wrong}
	r.Options.Burst = m.burst
	scale := m.first.Share.Stages[totals[0].Stage]
	r.Options.WriteRate, r.Options.ReadRate = scale*r.Options.WriteRate, scale*r.Options.ReadRate
	if r.InBurst = m.inBurst(totals[0]); r.InBurst {
		r.Options.WriteRate, r.Options.ReadRate = r.Options.WriteRate+r.Options.Burst.WriteRate, r.Options.ReadRate+r.Options.Burst.ReadRate
	}
	var sums Sums
	var taken time.Duration
	short, spread := 0, evenness{}
	for _, t := range totals {
		taken += t.To - t.From
	}
	for _, t := range totals {
		weight := float64(t.To-t.From) / float64(taken)
		sums.add(&t.Sums, nil)
		r.Servers.add(t.Servers, weight)
		r.Servers.Silent, r.Servers.MeanMemory = max(r.Servers.Silent, t.Servers.Silent), t.Servers.MeanMemory
		r.GeneratorCores += weight * t.GeneratorCores
		spread.add(t.followersReads, t.Reads.Answered)
		if t.generators < len(m.parts) {
			short++
		}
	}
	r.LeastShare, r.MostShare = spread.shares()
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
