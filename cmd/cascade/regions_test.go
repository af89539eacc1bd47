package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestAControlMemberRefusesATableThatItWouldMisread(t *testing.T) {
	t.Parallel()
	binary, file := devclustertest.Binary(t), filepath.Join(t.TempDir(), "regions.json")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for table, want := range map[string]string{
		`{"regions":["a","b"],"rtt_ms":[[0,0.07],[0.07,0]]}`:                 "in seconds",
		`{"regions":["a","b"],"rtt_ms":[[0,70],[70,0]],"regions":["c","d"]}`: "is given twice",
	} {
		if err := os.WriteFile(file, []byte(table), 0o600); err != nil {
			t.Fatal(err)
		}
		out, err := exec.CommandContext(ctx, binary, "control", "--nodes", "3", "--regions", file, "--dir", t.TempDir(),
			"--listen", devclustertest.FreeAddr(t), "--peer-listen", devclustertest.FreeAddr(t)).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s: got %q (%v), want %q", table, out, err, want)
		}
	}
}
