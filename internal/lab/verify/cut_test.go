package verify_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/verify/check"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// checkCuts requires that a good recording fails only for being unfinished, wherever its recorder is killed.
func checkCuts(t *testing.T, path string) {
	t.Helper()
	const cuts = 8
	whole, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for i := 1; i < cuts; i++ {
		for _, finding := range judgeBytes(t, whole[:len(whole)*i/cuts]).Findings {
			if finding.Held() == (finding.Rule == check.Enough) {
				t.Errorf("with %d/%d of the file: %+v", i, cuts, finding)
			}
		}
	}
}

func judgeBytes(t *testing.T, recording []byte) check.Verdict {
	t.Helper()
	path, checker := filepath.Join(t.TempDir(), "cut"), check.New(check.DefaultLimits())
	if err := os.WriteFile(path, recording, 0o600); err != nil {
		t.Fatal(err)
	}
	h, err := history.Read(path)
	if err == nil {
		err = checker.Add(h)
	}
	if err != nil {
		t.Fatal(err)
	}
	return checker.Verdict()
}
