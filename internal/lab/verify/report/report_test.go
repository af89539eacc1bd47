package report

import (
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/verify/check"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

func TestReportsShowTheProofAndKeepKeysAsText(t *testing.T) {
	const markup = "<script>x</script>"
	checker := check.New(check.DefaultLimits())
	err := checker.Add(&history.History{
		Header: history.Header{Recorder: markup, Shards: 1, ShardOf: []int{0}},
		Ops:    []history.Op{{Kind: history.Get, End: time.Second, Position: 3, Items: []history.Item{{Slot: 1, Value: 9}}}},
		Events: []history.Event{{Kind: history.Fault, End: time.Second, Text: "kill " + markup}},
	})
	if err != nil {
		t.Fatal(err)
	}
	verdict := checker.Verdict()
	var page strings.Builder
	if err := HTML(&page, verdict); err != nil {
		t.Fatal(err)
	}
	for _, report := range []string{Text(verdict), page.String()} {
		for _, want := range []string{"FAIL: 1 operations", "nobody wrote", "at position 3; saw #1=9"} {
			if !strings.Contains(report, want) {
				t.Errorf("no %q in:\n%s", want, report)
			}
		}
	}
	for _, banned := range []string{"<script", "http:", "https:", "ZgotmplZ", "NaN"} {
		if strings.Contains(page.String(), banned) {
			t.Errorf("the page has %q", banned)
		}
	}
}
