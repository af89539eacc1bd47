//go:build faults

package faults

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// restartWith stops each process in turn, and starts it with this binary.
func restartWith(t *testing.T, binary string, processes ...*devcluster.Process) {
	for _, p := range processes {
		p.Terminate()
		p.Argv[0] = binary
		if err := p.Restart(); err != nil {
			t.Fatal(err)
		}
	}
}

// awaitOutput repeats a command of this binary until it succeeds or, if want is given, prints that.
func awaitOutput(t *testing.T, binary string, c *devcluster.Cluster, want string, args ...string) {
	t.Helper()
	for deadline := time.Now().Add(healLimit); ; time.Sleep(pollPause) {
		cmd := command(t.Context(), c, args...)
		cmd.Path = binary
		out, err := cmd.CombinedOutput()
		if strings.Contains(string(out), want) && (err == nil || want != "") {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s ended with %v, and should say %q:\n%s", cmd, err, want, out)
		}
	}
}

func TestAReleaseStillStartsWhileAnUpgradedNodeIsDown(t *testing.T) {
	release := buildRelease(t, lastRelease)
	c := devclustertest.Start(t, devcluster.Options{Binary: release.binary(), Nodes: 5, Shards: 2})
	current, last, down := devclustertest.Binary(t), c.Nodes[0], c.Nodes[4]
	for _, p := range append(processes(c.Nodes[1:]), c.Controls...) {
		restartWith(t, current, p)
		devclustertest.WaitReady(t, c)
	}
	awaitOutput(t, current, c, heldBack+"node n0: last started", "status", addrFlag(c))
	down.Kill()
	restartWith(t, current, last.Process)
	awaitOutput(t, current, c, heldBack+"node n4: not heard from", "status", addrFlag(c))
	time.Sleep(2 * time.Second) // The planner tries twice a second.
	restartWith(t, release.binary(), last.Process, down.Process)
	devclustertest.WaitReady(t, c)
}

func TestAReleaseStillRecoversAfterThisCommitHasRebuiltTheStore(t *testing.T) {
	release := buildRelease(t, lastRelease)
	c := devclustertest.Start(t, devcluster.Options{Binary: release.binary(), Nodes: 4, Shards: 2})
	member, store := c.Controls[0], "--control="+c.ControlAddrs[0]
	member.Kill()
	if err := errors.Join(os.RemoveAll(member.Dir), member.Restart()); err != nil {
		t.Fatal(err)
	}
	awaitOutput(t, devclustertest.Binary(t), c, "cascade recover", "status", addrFlag(c))
	awaitOutput(t, devclustertest.Binary(t), c, "", "recover", store)
	awaitOutput(t, release.binary(), c, "Healthy", "status", addrFlag(c))
	awaitOutput(t, release.binary(), c, "", "recover", store)
	awaitOutput(t, release.binary(), c, "", "rebalance", "pause", store)
}
