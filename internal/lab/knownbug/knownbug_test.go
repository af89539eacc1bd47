package knownbug

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAMarkedTestPassesAndSaysWhetherItsBugShowed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report")
	t.Setenv(ReportVariable, path)
	for _, c := range []struct {
		name string
		test func(testing.TB)
	}{
		{"error", func(bug testing.TB) { bug.Errorf("got %d", 1) }},
		{"fatal", func(bug testing.TB) {
			bug.Fatalf("got %d", 1)
			t.Error("the test went on")
		}},
		{"quiet", func(testing.TB) {}},
		{"skip", func(bug testing.TB) { bug.SkipNow() }},
	} {
		t.Run(c.name, func(t *testing.T) { c.test(Sometimes(t, "b", "got 1")) })
	}
	want := "known bug b showed in " + t.Name() + "/error\n" +
		"known bug b showed in " + t.Name() + "/fatal\n" +
		"known bug b did not show in " + t.Name() + "/quiet\n" +
		"known bug b was not tried in " + t.Name() + "/skip\n"
	if got, err := os.ReadFile(path); err != nil || string(got) != want {
		t.Errorf("the report is %q (%v), want %q", got, err, want)
	}
}

// watched notes that a test has failed, in place of failing it.
type watched struct {
	testing.TB
	failed bool
}

func (w *watched) Error(...any)          { w.failed = true }
func (w *watched) Errorf(string, ...any) { w.failed = true }
func (w *watched) Fatalf(string, ...any) { w.failed = true }

func TestAMarkExcusesOnlyItsOwnBug(t *testing.T) {
	for name, c := range map[string]struct {
		test  func(testing.TB)
		fails bool
	}{
		"the symptom":         {func(t testing.TB) { Always(t, "b", "too slow").Error("it was too slow") }, false},
		"another failure":     {func(t testing.TB) { Sometimes(t, "b", "too slow").Error("a write was lost") }, true},
		"another, and fatal":  {func(t testing.TB) { Sometimes(t, "b", "too slow").Fatalf("%d writes were lost", 2) }, true},
		"a bug that has gone": {func(t testing.TB) { Always(t, "b", "too slow") }, true},
		"no symptom":          {func(t testing.TB) { Sometimes(t, "b", ".*") }, true},
	} {
		t.Setenv(ReportVariable, "")
		var w watched
		t.Run(name, func(t *testing.T) { w.TB = t; c.test(&w) })
		if w.failed != c.fails {
			t.Errorf("%s: the test failed: %v", name, w.failed)
		}
	}
}
