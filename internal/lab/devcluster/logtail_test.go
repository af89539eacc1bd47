package devcluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestALogsTailGivesTheReasonForACrash(t *testing.T) {
	crash := "time=1 started\nfatal error: concurrent map writes\n" + strings.Repeat("\tsome/frame.go:1\n", 5000)
	for want, log := range map[string]string{"concurrent map writes": crash, "started again": crash + "time=2 started again\n"} {
		p := Process{Log: filepath.Join(t.TempDir(), "log")}
		must(t, os.WriteFile(p.Log, []byte(log), 0o600))
		if tail := p.LogTail(); !strings.Contains(tail, want) || strings.Count(tail, "\n") >= tailLines {
			t.Errorf("want %q in a short tail, got:\n%s", want, tail)
		}
	}
}
