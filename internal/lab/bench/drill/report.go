package drill

import (
	"fmt"
	"io"

	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/shard"
)

// longestGap is what P5 allows.
const longestGap bench.Millis = 10_000

// Round is what one fault did. A time is nil if it does not apply, or never came.
type Round struct {
	Victims   []shard.NodeID `json:"victims"`
	ShardsHit int            `json:"shards_hit"` // With a victim in their sync set.
	Affected  []shard.NodeID `json:"affected"`   // Followers whose stream depended on a victim.

	OutOfRole *bench.Millis `json:"out_of_role_ms"`       // From the fault.
	Whole     *bench.Millis `json:"three_members_ms"`     // From the fault.
	Healthy   *bench.Millis `json:"healthy_ms"`           // From healing, until every copy is fresh.
	LastAmiss string        `json:"last_amiss,omitempty"` // What that waited for last.

	Before   bench.Figures `json:"before,omitzero"`   // Under the same load, for the faults that are compared with it.
	During   bench.Figures `json:"during"`            // Until the sync sets are whole, or else until healing.
	Repaired bench.Figures `json:"repaired,omitzero"` // From then until healing.
	Healing  bench.Figures `json:"healing"`

	RefusedReads uint64         `json:"refused_reads"` // By the affected followers, until healing.
	Reattached   []shard.NodeID `json:"reattached"`    // They left a parent that they blamed, until healing.
	MovedBack    []shard.NodeID `json:"moved_back"`    // They only returned to a better one.
	Strays       []Stray        `json:"strays"`        // Reattached, though fed by no victim or changed sync set.
	Uncounted    []shard.NodeID `json:"uncounted"`     // They did not answer, so whether they moved is not known.
	Snapshots    uint64         `json:"snapshots"`
	Takeovers    uint64         `json:"takeovers"`
	Evictions    uint64         `json:"evictions"`
	Alarms       uint64         `json:"alarms"`
	// TreeBytesRatio is the most that a victim or an affected follower received,
	// over the median of the other followers. If a follower's fault leaves no others,
	// it is over the median of those that kept their parents. Otherwise it is then zero.
	TreeBytesRatio float64 `json:"tree_bytes_ratio"`
	// FarBytesRatio is what they all received from other regions, over that median.
	FarBytesRatio float64 `json:"far_bytes_ratio"`
}

// Stray is a follower that left a healthy parent.
type Stray struct {
	Node   shard.NodeID `json:"node"`
	Reason string       `json:"reason"`
}

func (r *Round) writeGap() bench.Millis { return max(r.During.WriteGap, r.Repaired.WriteGap) }

func (r *Round) failed() (writes, reads uint64) {
	for _, f := range []bench.Figures{r.During, r.Repaired, r.Healing} {
		writes, reads = writes+f.Writes.Failed, reads+f.Reads.Failed
	}
	return writes, reads
}

// String describes the round on one line.
func (r *Round) String() string {
	writes, reads := r.failed()
	line := fmt.Sprintf("%v, write gap %v, failed %d writes and %d reads", r.Victims, r.writeGap(), writes, reads)
	if r.ShardsHit > 0 {
		line += fmt.Sprintf(", out of role %s, three members %s", orNever(r.OutOfRole), orNever(r.Whole))
	}
	if len(r.Affected) > 0 {
		line += fmt.Sprintf(", %d affected with excess lag up to %v", len(r.Affected), r.During.AffectedLag.Excess.Max)
	}
	return line + fmt.Sprintf(", %d reattached, %d snapshots, healthy %s", len(r.Reattached), r.Snapshots, orNever(r.Healthy))
}

// compare shows what the fault did to the rest of the cluster, if the time before it was measured.
func (r *Round) compare(w io.Writer) {
	if r.Before.Seconds == 0 {
		return
	}
	const line = "%-25s%v before, %v during, %v on healing\n"
	fmt.Fprintf(w, line, "Write p99", r.Before.Writes.Latency.P99, r.During.Writes.Latency.P99, r.Healing.Writes.Latency.P99)
	fmt.Fprintf(w, line, "Others' lag p99", r.Before.Lag.Whole.P99, r.During.Lag.Whole.P99, r.Healing.Lag.Whole.P99)
}

func orNever(m *bench.Millis) string {
	if m == nil {
		return "never"
	}
	return m.String()
}

// measure is a time that most rounds have.
type measure struct {
	key, label string
	of         func(*Round) (taken *bench.Millis, applies bool)
}

var measures = []measure{
	{"write_gap", "Write gap", func(r *Round) (*bench.Millis, bool) { return new(r.writeGap()), true }},
	{"healing_write_gap", "Write gap on healing", func(r *Round) (*bench.Millis, bool) { return &r.Healing.WriteGap, true }},
	{"out_of_role", "Out of its role", func(r *Round) (*bench.Millis, bool) { return r.OutOfRole, r.ShardsHit > 0 }},
	{"three_members", "Three members again", func(r *Round) (*bench.Millis, bool) { return r.Whole, r.ShardsHit > 0 }},
	{"repaired_write_p99", "Write p99 after that", func(r *Round) (*bench.Millis, bool) {
		return &r.Repaired.Writes.Latency.P99, r.Whole != nil
	}},
	{"affected_lag_p99", "Affected excess lag p99", func(r *Round) (*bench.Millis, bool) {
		return &r.During.AffectedLag.Excess.P99, r.During.AffectedLag.Excess.Count > 0
	}},
	{"affected_lag_max", "Affected excess lag max", func(r *Round) (*bench.Millis, bool) {
		during, repaired := r.During.AffectedLag.Excess, r.Repaired.AffectedLag.Excess
		return new(max(during.Max, repaired.Max)), during.Count+repaired.Count > 0
	}},
	{"read_p999", "Read p99.9", func(r *Round) (*bench.Millis, bool) {
		return &r.During.Reads.Latency.P999, r.During.Reads.Latency.Count > 0
	}},
	{"healthy", "All fresh after healing", func(r *Round) (*bench.Millis, bool) { return r.Healthy, true }},
}

// Times summarizes one measure over the rounds.
type Times struct {
	bench.Spread
	Never int `json:"never"` // Rounds in which it did not come. They are not in the percentiles.
}

// Totals sums the rounds' counts.
type Totals struct {
	FailedWrites   uint64  `json:"failed_writes"`
	FailedReads    uint64  `json:"failed_reads"`
	RefusedReads   uint64  `json:"refused_reads"`
	Reattached     int     `json:"reattached"`
	MovedBack      int     `json:"moved_back"`
	Strays         int     `json:"strays"`
	Uncounted      int     `json:"uncounted"`
	Snapshots      uint64  `json:"snapshots"`
	Alarms         uint64  `json:"alarms"`
	TreeBytesRatio float64 `json:"max_tree_bytes_ratio"`
	FarBytesRatio  float64 `json:"max_far_bytes_ratio"`
}

// Report is the result of a drill.
type Report struct {
	bench.Setup
	Fault    string           `json:"fault"`
	Times    map[string]Times `json:"times"`
	Totals   Totals           `json:"totals"`
	Rounds   []Round          `json:"rounds"`
	Wrong    bench.Wrong      `json:"wrong"`
	Passed   bool             `json:"passed"`
	Problems []string         `json:"problems,omitempty"`
}

func (r *Report) conclude(wrong bench.Wrong, unfinished error) {
	r.Times = map[string]Times{}
	for _, m := range measures {
		var all []bench.Millis
		never := 0
		for i := range r.Rounds {
			if taken, applies := m.of(&r.Rounds[i]); applies && taken != nil {
				all = append(all, *taken)
			} else if applies {
				never++
			}
		}
		if len(all)+never > 0 {
			r.Times[m.key] = Times{Spread: bench.SpreadOf(all), Never: never}
		}
	}
	t := &r.Totals
	for _, round := range r.Rounds {
		writes, reads := round.failed()
		t.FailedWrites, t.FailedReads, t.RefusedReads = t.FailedWrites+writes, t.FailedReads+reads, t.RefusedReads+round.RefusedReads
		t.Reattached, t.Strays = t.Reattached+len(round.Reattached), t.Strays+len(round.Strays)
		t.MovedBack, t.Uncounted = t.MovedBack+len(round.MovedBack), t.Uncounted+len(round.Uncounted)
		t.Snapshots, t.Alarms = t.Snapshots+round.Snapshots, t.Alarms+round.Alarms
		t.TreeBytesRatio, t.FarBytesRatio = max(t.TreeBytesRatio, round.TreeBytesRatio), max(t.FarBytesRatio, round.FarBytesRatio)
	}
	r.Wrong, r.Problems = wrong, bench.Problems(wrong, t.Alarms, unfinished)
	if problem := r.gapTooLong(); problem != "" {
		r.Problems = append(r.Problems, problem)
	}
	r.Passed = len(r.Problems) == 0
}

// gapTooLong describes a gap in writes that is over the limit, or returns "".
func (r *Report) gapTooLong() string {
	gap := max(r.Times["write_gap"].Max, r.Times["healing_write_gap"].Max)
	if gap <= longestGap {
		return ""
	}
	return fmt.Sprintf("a shard acknowledged no write for %v, and %v are allowed", gap, longestGap)
}

// Print writes the report for a reader.
func (r *Report) Print(w io.Writer) {
	fmt.Fprintf(w, "\n%s, %d times; %v\n\n", r.Fault, len(r.Rounds), r.Setup)
	for _, m := range measures {
		if times, ok := r.Times[m.key]; ok {
			fmt.Fprintf(w, "%-25sp50 %-9v p99 %-9v max %v", m.label, times.P50, times.P99, times.Max)
			if times.Never > 0 {
				fmt.Fprintf(w, "; never, in %d of the faults", times.Never)
			}
			fmt.Fprintln(w)
		}
	}
	t := r.Totals
	fmt.Fprintf(w, "%-25s%d writes, %d reads\n", "Failed", t.FailedWrites, t.FailedReads)
	fmt.Fprintf(w, "%-25s%d reads, by affected followers\n", "Refused", t.RefusedReads)
	fmt.Fprintf(w, "%-25s%d nodes, %d of them with a healthy parent; %d more moved back to a better one\n", "Reattached", t.Reattached, t.Strays, t.MovedBack)
	if t.Uncounted > 0 {
		fmt.Fprintf(w, "%-25s%d nodes did not answer, and may have moved or refused\n", "Not counted", t.Uncounted)
	}
	fmt.Fprintf(w, "%-25s%d\n", "Snapshots", t.Snapshots)
	if t.TreeBytesRatio > 0 {
		fmt.Fprintf(w, "%-25sat most %.2f times a healthy follower's\n", "Tree bytes", t.TreeBytesRatio)
	}
	if t.FarBytesRatio > 0 {
		fmt.Fprintf(w, "%-25sat most %.2f times the stream\n", "From other regions", t.FarBytesRatio)
	}
	for i := range r.Rounds {
		r.Rounds[i].compare(w)
	}
	if r.Passed {
		fmt.Fprintln(w, "\nEvery answer was right, and the cluster recovered each time.")
	} else {
		bench.PrintList(w, "FAILED", r.Problems)
	}
}
