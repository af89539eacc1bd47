//go:build faults

package faults

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	goclient "github.com/cascade-kv/cascade"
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

// While the level is held, the release reads every entry. After the rise its feed ends loudly at one that it cannot.
func TestAReleaseWatchesNewLifetimesOnlyUntilTheLevelRises(t *testing.T) {
	old, current := buildRelease(t, lastRelease).binary(), devclustertest.Binary(t)
	c := devclustertest.Start(t, devcluster.Options{Binary: old, Nodes: 3, Shards: 1})
	store := "--control=" + c.ControlAddrs[0]
	awaitOutput(t, current, c, "", "level", "hold", store)
	for _, p := range c.Processes() {
		restartWith(t, current, p)
		devclustertest.WaitReady(t, c)
	}
	client, err := goclient.Dial(t.Context(), c.Addr(), goclient.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	putAndExpire := func(key string) {
		_, putErr := client.Put(t.Context(), key, make([]byte, 5000))
		_, err := client.Expire(t.Context(), key, goclient.TTL(time.Hour))
		if err := errors.Join(putErr, err); err != nil {
			t.Fatal(err)
		}
	}
	watch := func(binary string) *devcluster.Process {
		p := &devcluster.Process{Name: "watch", Log: filepath.Join(t.TempDir(), "log"), Argv: []string{binary, "watch", "u", "--after=0", addrFlag(c)}}
		if err := p.Restart(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(p.Kill)
		return p
	}
	putAndExpire("{u}held")
	if _, err := client.Put(t.Context(), "{u}seen", nil); err != nil {
		t.Fatal(err)
	}
	watcher := watch(old)
	awaitLog(t, watcher, "{u}seen")

	awaitOutput(t, current, c, "", "level", "release", store)
	for _, n := range c.Nodes {
		awaitLog(t, n.Process, `msg="the cluster's feature level" level=5`)
	}
	putAndExpire("{u}risen")
	awaitLog(t, watcher, "this program is too old to read")
	awaitLog(t, watch(current), "\texpire\t{u}risen\t")
}
