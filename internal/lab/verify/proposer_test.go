//go:build faults

package verify_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/verify/check"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// waitedForAProposer reports that a failed run has met an open bug, and nothing else. Writes did not resume after the primary
// had died and the control store had restarted, a node said why at that time, and outside that one fault every check holds.
func waitedForAProposer(failure error) bool {
	if !onlyWaited(failure) {
		return false
	}
	_, dir, _ := strings.Cut(failure.Error(), " are kept in ")
	h, err := history.Read(filepath.Join(dir, "history"))
	if err != nil {
		return false
	}
	broken := slices.IndexFunc(h.Events, func(e history.Event) bool { return e.Failure != "" })
	if broken < 0 || !strings.HasPrefix(h.Events[broken].Text, "writes resume once the control store is back") {
		return false
	}
	at := h.Events[broken].End
	during := slices.IndexFunc(h.Events, func(e history.Event) bool {
		return e.Kind == history.Fault && e.Start <= at && at <= e.End && strings.Contains(e.Text, "(frozen: false), then kill")
	})
	if during < 0 {
		return false
	}
	fault := h.Events[during]
	h.Events[broken] = history.Event{Kind: history.Unclaimed, Start: fault.Start, End: fault.End}
	checker := check.New(check.DefaultLimits())
	return loggedBetween(dir, control.ErrUnvouched.Error(), h.Began.Add(fault.Start), h.Began.Add(at)) &&
		checker.Add(h) == nil && checker.Verdict().Held()
}

// loggedBetween reports that some node of a kept run logged these words in that time.
func loggedBetween(dir, words string, from, to time.Time) bool {
	logs, _ := filepath.Glob(filepath.Join(dir, "cluster", "logs", "n*.log"))
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		for line := range strings.Lines(string(text)) {
			if at := loggedAt(line); at.After(from) && at.Before(to) && strings.Contains(line, words) {
				return true
			}
		}
	}
	return false
}

// loggedAt returns the time of a line in a node's log, or zero.
func loggedAt(line string) time.Time {
	stamp, _, _ := strings.Cut(strings.TrimPrefix(line, "time="), " ")
	at, _ := time.Parse(time.RFC3339, stamp)
	return at
}
