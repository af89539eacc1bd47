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
		t.Run(c.name, func(t *testing.T) { c.test(Open(t, "b")) })
	}
	want := "known bug b showed in " + t.Name() + "/error\n" +
		"known bug b showed in " + t.Name() + "/fatal\n" +
		"known bug b did not show in " + t.Name() + "/quiet\n" +
		"known bug b was not tried in " + t.Name() + "/skip\n"
	if got, err := os.ReadFile(path); err != nil || string(got) != want {
		t.Errorf("the report is %q (%v), want %q", got, err, want)
	}
}
