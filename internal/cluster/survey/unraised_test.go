package survey

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// The rule of CascadeControlStoreUnusable needs most nodes.
func TestOneNodeThatIsCutFromTheStoreNamesAnAlertThatFires(t *testing.T) {
	bug := knownbug.Always(t, "status-names-an-alert-that-never-fires", "one node of five names")
	s := surveyOf(func(copies) {})
	s.Status["n4"].Store.Cut = true
	problems := s.Problems()
	if len(problems) != 1 {
		t.Fatalf("got %+v", problems)
	}
	if alert := problems[0].Alert; alert == ControlStoreUnusable {
		bug.Errorf("one node of five names %s", alert)
	}
}
