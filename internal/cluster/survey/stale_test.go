package survey

import (
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestStalenessIsTracedToItsSource(t *testing.T) {
	age := func(c copies, nodes ...shard.NodeID) {
		for _, node := range nodes {
			c[node].Age, c[node].Committed.Position = 3*time.Second, 5
		}
	}
	for want, edit := range map[string]func(copies){
		"Not stale: every copy that answered has all writes confirmed more than 91ms ago": func(c copies) {
			c["n4"].Age = 90100 * time.Microsecond
		},
		"Unknown for node n4": func(c copies) { delete(c, "n4") },
		"Stale on node n4: they are fed through n3, which does not an": func(c copies) { age(c, "n4"); delete(c, "n3") },
		"Stale on nodes n3, n4: n3 has no parent":                      func(c copies) { age(c, "n3", "n4"); c["n3"].Parent = "" },
		"Stale on nodes n3, n4: n3 says: waits for a donor":            func(c copies) { age(c, "n3", "n4"); c["n3"].Problem = "waits for a donor" },
		"Stale on nodes n3, n4: the tree is changing":                  func(c copies) { age(c, "n3", "n4"); c["n3"].Parent = "n4" },
		"Stale on nodes n3, n4: n3 (r1) gets no recent proof from n1 (r1), which is fresh and 4 entries ahead": func(c copies) {
			age(c, "n3", "n4")
		},
		"Stale on nodes n1, n2, n3, n4: the primary n0 does not answer": func(c copies) {
			age(c, "n1", "n2", "n3", "n4")
			delete(c, "n0")
		},
		"Stale on nodes n0, n1, n2, n3, n4: the primary n0 gets no answers": func(c copies) { age(c, "n0", "n1", "n2", "n3", "n4") },
	} {
		var out strings.Builder
		if surveyOf(edit).ExplainFreshness(&out, 0); !strings.Contains(out.String(), want) || strings.Count(out.String(), "tale") > 1 {
			t.Errorf("got:\n%swant only %q", &out, want)
		}
	}
}
