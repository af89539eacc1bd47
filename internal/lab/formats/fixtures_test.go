package formats

import (
	"archive/zip"
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/rescue"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

const (
	patience = time.Minute
	advice   = "go generate ./internal/lab/formats"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dial(t *testing.T, c *devcluster.Cluster) *cascade.Client {
	client, err := cascade.Dial(t.Context(), c.Addr(), cascade.Options{})
	must(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func run(t *testing.T, c *devcluster.Cluster, args ...string) string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), devclustertest.Binary(t), append(args, "--addr", c.Addr())...).CombinedOutput()
	if err != nil {
		t.Fatalf("cascade %s: %v\n%s", args[0], err, out)
	}
	return string(out)
}

// eachFixture unpacks each fixture for a test of its own.
func eachFixture(t *testing.T, test func(t *testing.T, dir string, rows []row)) {
	t.Parallel()
	if _, err := os.Stat(present); err != nil {
		t.Fatalf("%v; keep the other fixtures, and add this one with: %s", err, advice)
	}
	paths, err := filepath.Glob("testdata/*.zip")
	must(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Cleanup(func() {
				if t.Failed() && path == present {
					t.Logf("If a format has changed, raise its number and go on reading the old one. Only if it was never released: %s", advice)
				}
			})
			archive, err := zip.OpenReader(path)
			must(t, err)
			defer archive.Close()
			dir := t.TempDir()
			must(t, os.CopyFS(dir, archive))
			var rows []row
			readJSON(t, filepath.Join(dir, rowsName), &rows)
			test(t, dir, rows)
		})
	}
}

// wantRows checks that every node holds the rows, and that the cluster holds no others.
func wantRows(t *testing.T, c *devcluster.Cluster, rows []row, sameVersions bool) {
	client, existing := dial(t, c), 0
	for _, want := range rows {
		if want.Version != 0 {
			existing++
		}
		for _, n := range c.Nodes {
			got, err := client.Get(t.Context(), string(want.Key), cascade.Local(n.ID), cascade.MaxAge(0))
			must(t, err)
			if !bytes.Equal(got.Value, want.Value) || !got.ExpiresAt.Equal(want.ExpiresAt) ||
				got.Exists() != (want.Version != 0) || sameVersions && got.Version != want.Version {
				t.Errorf("%s has %q at version %d as %.30q until %v; want version %d, %.30q until %v",
					n.ID, want.Key, got.Version, got.Value, got.ExpiresAt, want.Version, want.Value, want.ExpiresAt)
			}
		}
	}
	if exported := strings.Count(run(t, c, "export"), `{"key`); exported != existing || existing == 0 {
		t.Errorf("the cluster has %d rows, want %d", exported, existing)
	}
}

// adopt starts a cluster from a copy of its folder, which takes a recovery.
func adopt(t *testing.T, dir string) *devcluster.Cluster {
	c, err := devcluster.Start(t.Context(), devcluster.Options{Binary: devclustertest.Binary(t), Dir: dir})
	must(t, err)
	t.Cleanup(c.Stop)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for recovered := 0; recovered < c.Spec.Shards; { // It is repeated while nodes are starting.
		outcome, err := rescue.Run(ctx, rescue.Options{Control: c.ControlAddrs, Confirmed: true, Wait: patience, Out: t.Output()})
		must(t, c.Crashes())
		if recovered += outcome.Proposed; ctx.Err() != nil {
			t.Fatalf("recovered %d shards: %v", recovered, err)
		}
	}
	devclustertest.WaitReady(t, c)
	return c
}

func TestEveryFolderOpensWithItsDataWhole(t *testing.T) {
	eachFixture(t, func(t *testing.T, dir string, rows []row) {
		c := adopt(t, filepath.Join(dir, clusterName))
		client := dial(t, c)
		for _, id := range []string{"round1", "round2"} { // Remembered, so they count no second time.
			_, _, err := client.Increment(t.Context(), counterKey, 1, cascade.RequestID(id))
			must(t, err)
		}
		wantRows(t, c, rows, true)
		for _, n := range c.Nodes {
			if log, err := os.ReadFile(n.Log); err != nil || bytes.Contains(log, []byte("repairing damage")) {
				t.Errorf("%s did not read its own folder (%v):\n%s", n.ID, err, log)
			}
		}
	})
}

func TestEveryBackupRestores(t *testing.T) {
	eachFixture(t, func(t *testing.T, dir string, rows []row) {
		c := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 3})
		run(t, c, "restore", filepath.Join(dir, backupName))
		wantRows(t, c, rows, false)
	})
}
