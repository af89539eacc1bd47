// Package devclustertest starts clusters of real processes for tests.
package devclustertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

const (
	mainPackage  = "github.com/cascade-kv/cascade/cmd/cascade"
	readyTimeout = time.Minute
)

// build links the binary once. "go run" keeps executables in the build cache,
// and "-exec echo" makes it print the path. So test processes share one link,
// and nothing is left for them to delete.
var build = sync.OnceValues(func() (string, error) {
	var path string
	// A run that had to link names its own temporary copy; the next names the cache's.
	for range 2 {
		cmd := exec.Command("go", "run", "-exec", "echo", mainPackage)
		var problems strings.Builder
		cmd.Stderr = &problems
		out, err := cmd.Output()
		if err != nil {
			return "", fmt.Errorf("build cascade: %w\n%s", err, &problems)
		}
		path = strings.TrimSpace(string(out))
		if _, err := os.Stat(path); err == nil {
			return path, nil
		}
	}
	// The sources changed between the runs, or the cache keeps no executables.
	dir, err := os.MkdirTemp("", "cascade-test-")
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, "cascade")
	if out, err := exec.Command("go", "build", "-o", path, mainPackage).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build cascade: %w\n%s", err, out)
	}
	return path, nil
})

// Binary returns the path of a cascade executable built from this source tree.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start starts a cluster, waits until it is ready, and stops it when the test
// ends. Binary and Dir may be left empty. The test fails if a process crashes.
func Start(t testing.TB, o devcluster.Options) *devcluster.Cluster {
	t.Helper()
	if o.Binary == "" {
		o.Binary = Binary(t)
	}
	if o.Dir == "" {
		o.Dir = t.TempDir()
	}
	if err := os.Setenv(devcluster.ShortErasureVariable, "1"); err != nil { //nolint:usetesting // Parallel tests may not call t.Setenv.
		t.Fatal(err)
	}
	c, err := devcluster.Start(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Crashes(); err != nil {
			t.Error(err)
		}
		c.Stop()
		if t.Failed() {
			for _, p := range c.Processes() {
				t.Logf("the log of %s ends with:\n%s", p.Name, p.LogTail())
			}
		}
	})
	WaitReady(t, c)
	return c
}

// WaitReady fails the test unless the cluster becomes ready.
func WaitReady(t testing.TB, c *devcluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), readyTimeout)
	defer cancel()
	if err := c.WaitReady(ctx); err != nil {
		t.Fatal(err)
	}
}

// FreeAddr returns an address that no other test gets, even while nothing
// listens on it. A port from the system could go to another test's connection.
func FreeAddr(t testing.TB) string {
	t.Helper()
	addr, err := devcluster.ClaimAddr()
	if err != nil {
		t.Fatal(err)
	}
	return addr
}
