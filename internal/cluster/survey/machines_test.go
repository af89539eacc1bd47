package survey

import (
	"fmt"
	"strings"
	"testing"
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
