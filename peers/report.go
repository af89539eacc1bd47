package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/lab/bench"
)

// figure names a number that a run yields.
type figure string

const (
	lagP50           figure = "lag_p50_ms"
	lagP99           figure = "lag_p99_ms"
	readP50          figure = "read_p50_ms"
	readP99          figure = "read_p99_ms"
	writeP50         figure = "write_p50_ms"
	writeP99         figure = "write_p99_ms"
	readsPerSecond   figure = "reads/s"
	writesPerSecond  figure = "writes/s"
	serverCores      figure = "server_cores"
	busiestCores     figure = "busiest_3_cores"
	medianMillicores figure = "median_millicores"
	generatorCores   figure = "generator_cores"
	nodeMB           figure = "MB/node"
	heldRuns         figure = "held"
	peakSlices       figure = "slices_held"
	serverMicros     figure = "server_us"
	othersMicros     figure = "others_us"
	clientMicros     figure = "client_us"
	timesValkey      figure = "x_valkey"
	killGap          figure = "kill_ms"
	pauseGap         figure = "pause_ms"
)

type figures map[figure]float64

// result is one run of one system.
type result struct {
	Case string `json:"case"`
	entrant
	Run     int         `json:"run"`
	Scale   float64     `json:"scale,omitempty"`
	Figures figures     `json:"figures"`
	Misses  []string    `json:"misses,omitempty"`  // Why an open-loop load was not held.
	Failure string      `json:"failure,omitempty"` // What makes the figures doubtful.
	Wrong   bench.Wrong `json:"wrong"`
}

func (r result) String() string {
	text := fmt.Sprintf("%s %v run %d:", r.Case, r.entrant, r.Run)
	if r.Scale > 0 {
		text += " scale=" + number(r.Scale)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Figures)) {
		text += fmt.Sprintf(" %s=%s", name, number(r.Figures[name]))
	}
	if len(r.Misses) > 0 {
		text += "\n    not held: " + strings.Join(r.Misses, "; ")
	}
	if r.Failure != "" {
		text += "\n    " + r.Failure
	}
	if r.Wrong.Count > 0 {
		text += fmt.Sprintf("\n    %d WRONG: %s", r.Wrong.Count, strings.Join(r.Wrong.Examples, "; "))
	}
	return text
}

// number gives about three digits.
func number(v float64) string {
	switch {
	case v >= 999_500:
		return fmt.Sprintf("%.3gM", v/1e6)
	case v >= 10_000:
		return fmt.Sprintf("%.3gk", v/1e3)
	case v >= 100:
		return fmt.Sprintf("%.0f", v)
	}
	return fmt.Sprintf("%.3g", v)
}

// headline is a figure that the summary compares.
type headline struct {
	inCase       string
	figure       figure
	moreIsBetter bool
}

var headlines = []headline{
	{caseSlice, lagP99, false}, {caseSlice, lagP50, false}, {caseSlice, serverCores, false},
	{caseSlice, generatorCores, false}, {caseSlice, nodeMB, false}, {caseSlice, readP99, false},
	{caseSlice, writeP99, false}, {caseSlice, heldRuns, true}, {casePeak, peakSlices, true},
	{caseWrites, writesPerSecond, true}, {caseWrites, writeP99, false}, {caseDeepWrites, writesPerSecond, true}, {caseOneWriter, writeP50, false},
	{caseReads, readsPerSecond, true}, {caseGap, killGap, false}, {caseGap, pauseGap, false},
}

// row is one line of the summary.
type row struct {
	Measure string             `json:"measure"`
	Values  map[string]float64 `json:"values"`              // By system: the median run, or for "held" the count.
	Lead    float64            `json:"lead_ratio,omitzero"` // Over the best peer. Above 1, Cascade is better.
}

type report struct {
	Options options  `json:"options"`
	Results []result `json:"results"`
	Errors  []string `json:"errors,omitempty"`
	Summary []row    `json:"summary"`
}

// rows compares each variant of Cascade with the peers.
func (r *report) rows(h headline) (rows []row) {
	runs := map[entrant][]float64{}
	var variants []string
	for _, result := range r.Results {
		if v, ok := result.Figures[h.figure]; ok && result.Case == h.inCase {
			runs[result.entrant] = append(runs[result.entrant], v)
			if result.System == cascadeName && !slices.Contains(variants, result.Variant) {
				variants = append(variants, result.Variant)
			}
		}
	}
	if len(variants) == 0 && len(runs) > 0 {
		variants = []string{""}
	}
	for _, variant := range variants {
		line := row{Measure: strings.TrimSpace(fmt.Sprint(h.inCase, " ", h.figure, " ", variant)), Values: map[string]float64{}}
		for e, values := range runs {
			if e.System != cascadeName || e.Variant == variant {
				line.Values[e.System] = h.combine(values)
			}
		}
		line.Lead = h.lead(line.Values)
		rows = append(rows, line)
	}
	return rows
}

func (h headline) combine(values []float64) float64 {
	if h.figure == heldRuns {
		return float64(len(slices.DeleteFunc(slices.Clone(values), func(v float64) bool { return v == 0 })))
	}
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// lead returns zero where there is no ratio.
func (h headline) lead(values map[string]float64) float64 {
	peers := maps.Clone(values)
	delete(peers, cascadeName)
	own := values[cascadeName]
	if own == 0 || len(peers) == 0 || h.figure == heldRuns {
		return 0
	}
	sorted := slices.Sorted(maps.Values(peers))
	if !h.moreIsBetter {
		return sorted[0] / own
	}
	if best := sorted[len(sorted)-1]; best > 0 {
		return own / best
	}
	return 0
}

func (r *report) summary() (rows []row) {
	for _, h := range slices.Concat(headlines, collectionHeadlines(), []headline{{caseLimiter, writesPerSecond, true}, {caseQueue, writesPerSecond, true}}) {
		rows = append(rows, r.rows(h)...)
	}
	return rows
}

// printSummary stays under 1,700 characters, so that the end of a log holds it.
func (r *report) printSummary(w io.Writer) {
	o := r.Options
	fmt.Fprintf(w, "\nMedians of %d; seed %d, %d keys (NATS mirrors %d), scale %g, %d followers; cores %v\n",
		o.Runs, o.Seed, o.Keys, min(o.Keys, o.NATSKeys), o.Scale, o.Followers, o.ServerCPUs)
	const format = "%-33s %7s %6s %6s %6s %7s\n"
	fmt.Fprintf(w, format, "(lead above 1: Cascade is ahead)", cascadeName, valkeyName, natsName, etcdName, "lead")
	for _, line := range r.summary() {
		cell := func(system string) string {
			if v, ok := line.Values[system]; ok {
				return number(v)
			}
			return "-"
		}
		lead := "-"
		if line.Lead >= 0.1 {
			lead = number(line.Lead) + "x"
		} else if line.Lead > 0 {
			lead = "1/" + number(1/line.Lead)
		}
		fmt.Fprintf(w, format, line.Measure, cell(cascadeName), cell(valkeyName), cell(natsName), cell(etcdName), lead)
	}
	wrong, doubtful := r.troubles()
	fmt.Fprintf(w, "%d wrong answers, %d errors, %d runs with a warning\n", wrong, len(r.Errors), doubtful)
}

func (r *report) printJSON(w io.Writer) error {
	r.Summary = r.summary()
	return json.NewEncoder(w).Encode(r)
}

func (r *report) troubles() (wrong uint64, doubtful int) {
	for _, result := range r.Results {
		wrong += result.Wrong.Count
		if result.Failure != "" && result.Case != peakStep {
			doubtful++
		}
	}
	return wrong, doubtful
}

// verdict fails for a wrong answer or a system that broke, and never for speed.
func (r *report) verdict() error {
	if wrong, _ := r.troubles(); wrong > 0 || len(r.Errors) > 0 {
		return errors.New("see WRONG or FAILED above")
	}
	return nil
}
