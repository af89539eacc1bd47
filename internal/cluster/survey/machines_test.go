package survey

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
)

func TestStatusSaysWhileWritesAreConfirmedOnTwoDisks(t *testing.T) {
	for hosts, want := range map[int]bool{3: true, 4: false} {
		s := surveyOf(func(c copies) { c["n0"].Config = config(2, "n0", "n1") })
		s.Layout.Groups[0].Nodes = s.Layout.Groups[0].Nodes[:hosts]
		if problems := fmt.Sprint(s.Problems()); strings.Contains(problems, "confirmed on two disks") != want {
			t.Errorf("on %d hosts, the problems are %s", hosts, problems)
		}
	}
}

func TestStatusWarnsOfARegionWhoseOnlyHostWritesNeed(t *testing.T) {
	for name, c := range map[string]struct {
		edit func(*placement.Layout)
		want bool
	}{
		"two far hosts":         {func(*placement.Layout) {}, false},
		"one far node":          {func(l *placement.Layout) { l.Nodes[3].Region = "r0" }, true},
		"far nodes on one host": {func(l *placement.Layout) { l.Nodes[1].Host, l.Nodes[3].Host = "h", "h" }, true},
		"a third region":        {func(l *placement.Layout) { l.Nodes[3].Region = "r2" }, false},
		"one region allowed":    {func(l *placement.Layout) { l.Nodes[3].Region, l.Policy.OneRegion = "r0", true }, false},
	} {
		s := surveyOf(func(copies) {})
		c.edit(s.Layout)
		if problems := fmt.Sprint(s.Problems()); strings.Contains(problems, "a single host") != c.want {
			t.Errorf("%s: got %s", name, problems)
		}
	}
}
