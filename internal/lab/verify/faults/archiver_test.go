//go:build faults

package faults

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	goclient "github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// archiver is a run of "cascade backup --follow". All of a cluster's runs write one archive.
type archiver struct{ *devcluster.Process }

func archiveOf(c *devcluster.Cluster) string { return filepath.Join(c.Dir, "archive") }

// startArchiver returns once it has caught up.
func startArchiver(t *testing.T, binary string, c *devcluster.Cluster) *archiver {
	argv := command(t.Context(), c, "backup", archiveOf(c), "--follow", addrFlag(c)).Args
	argv[0] = binary
	p := &devcluster.Process{Name: "archiver", Log: filepath.Join(t.TempDir(), "log"), Argv: argv}
	if err := p.Restart(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	awaitLog(t, p, "ready")
	return &archiver{p}
}

func (a *archiver) stop(t *testing.T) {
	if err := a.Crash(); err != nil {
		t.Error(err)
	}
	if a.Terminate(); strings.Contains(a.LogTail(), "ALERT") {
		t.Errorf("the archive has a gap:\n%s", a.LogTail())
	}
}

// wantArchived restores the archive, and compares what the import and the applications have stored, and a home's tag.
func wantArchived(t *testing.T, c *devcluster.Cluster) {
	target := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 4})
	output := func(c *devcluster.Cluster, args ...string) string {
		cmd := command(t.Context(), c, append(args, addrFlag(c))...)
		cmd.Stderr = t.Output()
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("%s: %v", cmd, err)
		}
		return string(out)
	}
	lasting := func(c *devcluster.Cluster) []string {
		return slices.DeleteFunc(slices.Sorted(strings.Lines(output(c, "export"))), func(line string) bool {
			return !strings.Contains(line, "{stored-") && !strings.Contains(line, "application-")
		})
	}
	output(target, "restore", archiveOf(c))
	got, want := lasting(target), lasting(c)
	if !slices.Equal(got, want) || !slices.ContainsFunc(want, func(line string) bool { return strings.Contains(line, `"type":"hash"`) }) {
		t.Errorf("the archive's %d lines are not the cluster's %d, or have no hash", len(got), len(want))
	}
	if got, want := tagOf(t, target), tagOf(t, c); got != want {
		t.Errorf("the restored home gives the tag %s, want %s", got, want)
	}
}

func tagOf(t *testing.T, c *devcluster.Cluster) string {
	client, err := goclient.Dial(t.Context(), c.Addr(), goclient.Options{Credentials: c.ClientCredentials()})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	tag, err := client.Tag(t.Context(), "r0", "u42")
	if err != nil {
		t.Fatal(err)
	}
	return tag
}
