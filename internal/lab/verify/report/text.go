// Package report presents a verdict, as text or as a page with a timeline.
package report

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/cascade-kv/cascade/internal/lab/verify/check"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// Text returns a line for each rule, the proofs of violations, and the outcome.
func Text(v check.Verdict) string {
	var b strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	for _, f := range v.Findings {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", f.Status(), f.Rule, f.Rule.Promise(), f.Rule.Claim(), detail(f))
	}
	table.Flush()
	for _, f := range v.Findings {
		for _, example := range f.Examples {
			fmt.Fprintf(&b, "\n%s: %s\n", f.Rule, example.Text)
			for _, line := range example.Proof {
				fmt.Fprintf(&b, "    %s\n", line)
			}
		}
	}
	fmt.Fprintf(&b, "\n%s\n", summary(v))
	return b.String()
}

func detail(f check.Finding) string {
	text := fmt.Sprintf("%d checked", f.Checked)
	if f.Violations > 0 {
		text += fmt.Sprintf(", %d violations", f.Violations)
	}
	if f.Undecided > 0 {
		text += fmt.Sprintf(", %d searches ran out of time", f.Undecided)
	}
	if f.Note != "" {
		text += "; " + f.Note
	}
	return text
}

func summary(v check.Verdict) string {
	outcome, faults := "FAIL", 0
	if v.Held() {
		outcome = "PASS"
	}
	var seeds []string
	for _, t := range v.Timelines {
		seeds = append(seeds, fmt.Sprint(t.Seed))
		for _, e := range t.Events {
			if e.Kind == history.Fault {
				faults++
			}
		}
	}
	return fmt.Sprintf("%s: %d operations, %d injected faults, seed %s", outcome, v.Ops, faults, strings.Join(seeds, " "))
}
