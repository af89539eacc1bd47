package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestBackupCommands(t *testing.T) {
	t.Setenv("CASCADE_ADDR", devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2}).Addr())
	const first, second = `{"key":"{u}a","value_base64":"/wA="}` + "\n", `{"key":"{u}b","value":"text"}` + "\n"
	dir := filepath.Join(t.TempDir(), "backup")
	if err := os.MkdirAll(filepath.Join(dir, "lost+found"), 0o700); err != nil { // As on a new volume.
		t.Fatal(err)
	}
	for _, step := range []struct{ line, input, output, says string }{
		{"import", first + "oops\n" + second, "", "again with --from-line 2"},
		{"import --from-line 2", "skipped\n" + second, "", "imported 1 rows"},
		{"import", `{"key":"k","value":"","expires_at_ms":1893456000000000}`, "", "if it is in microseconds"},
		{"import", `{"key":"k","value":"","expires_at_ms":1893456000000000000}`, "", "if it is in nanoseconds"},
		{"backup DIR", "", "", "backed up 2 rows of 2 shards"},
		{"restore DIR", "", "", "already has data"},
		{"del --tag u", "", "", ""},
		{"restore DIR", "", "", "restored 2 rows"},
		{"export", "", first + second, "exported 2 rows"},
		{"export --resume", "", "", "only an export to a FILE"},
	} {
		var output, said strings.Builder
		root, args := newRootCommand(), strings.Fields(step.line)
		args[len(args)-1] = strings.Replace(args[len(args)-1], "DIR", dir, 1)
		root.SetArgs(args)
		root.SetIn(strings.NewReader(step.input))
		root.SetOut(&output)
		root.SetErr(&said)
		if err := root.ExecuteContext(t.Context()); err != nil {
			said.WriteString(err.Error())
		}
		if step.output != "" && output.String() != step.output || !strings.Contains(said.String(), step.says) {
			t.Fatalf("%s wrote %q, and said %q", step.line, &output, &said)
		}
	}
}
