//go:build faults

package verify_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/verify/check"
	"github.com/cascade-kv/cascade/internal/verify/history"
)

// aFullFollowerMissedTheDeletes reports that a failed run has met an open bug, and nothing else. The node that was restarted
// ran out of room and was fed no more, so the deletes did not free it. Status has no other complaint, and every other check holds.
func aFullFollowerMissedTheDeletes(failure error) bool {
	if !onlyWaited(failure) {
		return false
	}
	_, dir, _ := strings.Cut(failure.Error(), " are kept in ")
	h, err := history.Read(filepath.Join(dir, "history"))
	if err != nil {
		return false
	}
	broken := slices.IndexFunc(h.Events, func(e history.Event) bool { return e.Failure != "" })
	if broken < 0 || !strings.HasPrefix(h.Events[broken].Text, "deletes bring the space") {
		return false
	}
	node := aloneFullAndUnfed(h.Events[broken].Failure)
	if node == "" || !ranOutAfterARestart(filepath.Join(dir, "cluster", "logs", node+".log"), h.Began.Add(h.Events[broken].End)) {
		return false
	}
	h.Events[broken].Failure = ""
	checker := check.New(check.DefaultLimits())
	return checker.Add(h) == nil && checker.Verdict().Held()
}

var reportedProblem = regexp.MustCompile(`What:(.*?) Shards:\[.*?\] Nodes:\[(.*?)\]`)

// aloneFullAndUnfed returns the one node that status calls both, if it says nothing else but that the planner lacks room.
func aloneFullAndUnfed(status string) string {
	nodes := map[string]string{}
	for _, problem := range reportedProblem.FindAllStringSubmatch(status, -1) {
		if what := problem[1]; !strings.HasPrefix(what, "too little free disk") {
			nodes[what] = strings.TrimSpace(nodes[what] + " " + problem[2])
		}
	}
	if full := nodes["the disk is full"]; len(nodes) == 2 && full == nodes["no parent will feed it"] && !strings.Contains(full, " ") {
		return full
	}
	return ""
}

// ranOutAfterARestart reports that by some time a node had started twice, and that its last word on its disk was that it had run out.
func ranOutAfterARestart(log string, by time.Time) bool {
	text, _ := os.ReadFile(log)
	starts, last := 0, ""
	for line := range strings.Lines(string(text)) {
		switch at := loggedAt(line); {
		case at.After(by):
		case strings.Contains(line, "msg=started"):
			starts++
		case strings.Contains(line, `msg="the disk `):
			last = line
		}
	}
	return starts > 1 && strings.Contains(last, "has run out of room")
}
