package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestBackupCommands(t *testing.T) {
	t.Setenv("CASCADE_ADDR", devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2}).Addr())
	const first, second = `{"key":"{u}a","value_base64":"/wA="}` + "\n", `{"key":"{u}b","value":"text"}` + "\n"
	const seventh = `{"database":7,"key":"{u}a","value":"own"}` + "\n" + `{"database":7,"key":"s","type":"set","members":[{"name":"m"}]}` + "\n"
	const counts = " add 0 keys, replace 1 and delete 0, and leave 1 as they are.\n"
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
		{"import", `{"key":"cascade:restoring:{}0007}s","value":""}`, "", "is Cascade's own"},
		{"import", `{"database":4096,"key":"k","value":""}`, "", "from 0 to 4095"},
		{"import", seventh, "", "imported 2 rows"},
		{"del --tag u", "", "", ""},
		{"backup DIR7", "", "", "backed up 2 rows"},
		{"put --database 7 {u}a changed", "", "", ""},
		{"put --database 8 {u}a other", "", "", ""},
		{"restore --database 7 --dry-run DIR7", "", "replace {u}a\nThis would" + counts, "changed nothing"},
		{"restore --database 7 DIR7", "", "replace {u}a\nThis will" + counts, "restored database 7"},
		{"get --database 7 {u}a", "", "own", ""},
		{"del --database 7 {u}a", "", "", ""},
		{"del --database 7 s", "", "", ""},
		{"restore DIR7", "", "", `already has data, such as the key "{u}a" in database 8,`},
		{"del --database 8 {u}a", "", "", ""},
		{"restore DIR7", "", "", "restored 2 rows"},
		{"export", "", strings.Join(slices.Sorted(strings.Lines(seventh)), ""), "exported 2 rows"},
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
