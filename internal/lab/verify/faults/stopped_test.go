//go:build faults

package faults

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

const levelFourRelease = "6e8a728061817e2eef110f0b0fcadfe2c8ce37da"

// earlierReleases cannot run beside this one, which must still open all that they stored.
var earlierReleases = []string{
	"99a384406d2297704ef4134bd152e848db2c9c79",
	"76475298dd11db0cdaadbe56f05c1201177a9304",
	"3b923998b1f89c905954ae17d84cc3bfcfb95459",
	"c8817e4433e34fdd1c48e80dbce97514867ae220",
	levelFourRelease,
}

func killAll(c *devcluster.Cluster) {
	for _, p := range c.Processes() {
		p.Kill()
	}
}

func wantRows(t *testing.T, c *devcluster.Cluster, name string, rows dump) {
	t.Helper()
	got, err := export(t.Context(), c, name)
	if err := errors.Join(err, got.equals(rows)); err != nil {
		t.Error(err)
	}
}

// wantTooOldToWrite checks that this commit's programs begin no work that a cluster at level 4 could not finish.
func wantTooOldToWrite(t *testing.T, current string, c *devcluster.Cluster) {
	const want = "the cluster is at feature level 4, and this release needs level 5"
	saved := filepath.Join(c.Dir, "saved")
	awaitOutput(t, current, c, "", "backup", saved, addrFlag(c))
	for _, args := range [][]string{{"restore", saved}, {"restore", saved, "--tag=stored-1"}, {"import"}, {"gateway", "--listen=" + devclustertest.FreeAddr(t)}} {
		awaitOutput(t, current, c, want, append(args, addrFlag(c))...)
	}
}

// The fixtures are copies, whose control folders are set aside. Here every folder is opened where it was written.
func TestAStoppedClusterOfAnEarlierReleaseStartsWhole(t *testing.T) {
	for _, commit := range earlierReleases {
		t.Run(commit[:7], func(t *testing.T) {
			t.Parallel()
			old, current := buildRelease(t, commit).binary(), devclustertest.Binary(t)
			c := devclustertest.Start(t, devcluster.Options{Binary: old, Nodes: 4, Shards: 4, Controls: 3})
			rows := importRows(t, c)
			if commit == levelFourRelease {
				wantTooOldToWrite(t, current, c)
			}
			killAll(c)
			restartWith(t, current, c.Processes()...)
			devclustertest.WaitReady(t, c)
			wantRows(t, c, "after", rows)
			awaitOutput(t, current, c, risen, "status", addrFlag(c))

			for _, args := range [][]string{{"put", "key", "value"}, {"export"}} {
				out, err := exec.CommandContext(t.Context(), old, append(args, addrFlag(c))...).CombinedOutput()
				if err == nil || !strings.Contains(string(out), "upgrade the caller") {
					t.Errorf("the release's %s ended with %v: %.300s", args[0], err, out)
				}
			}
			if commit == levelFourRelease {
				startArchiver(t, current, c).stop(t)
				awaitOutput(t, old, c, "format 4", "restore", archiveOf(c), "--check")
			}
		})
	}
}

// A node that is gone for good has last run the earlier release, so for all that the planner knows it still does.
func TestAClusterThatCannotBeRaisedSaysWhyAndKeepsTheWayBack(t *testing.T) {
	old, current := buildRelease(t, levelFourRelease).binary(), devclustertest.Binary(t)
	c := devclustertest.Start(t, devcluster.Options{Binary: old, Nodes: 5, Shards: 4})
	rows, living, gone := importRows(t, c), append(processes(c.Nodes[:4]), c.Controls...), c.Nodes[4]
	killAll(c)
	restartWith(t, current, living...)
	awaitLog(t, c.Controls[0], `held_back_by="node n4: last started with an older release; upgrade or remove"`)
	awaitLog(t, c.Nodes[0].Process, "this node cannot serve until the cluster's feature level has risen")

	killAll(c)
	restartWith(t, old, c.Processes()...)
	devclustertest.WaitReady(t, c)
	wantRows(t, c, "back", rows)

	killAll(c)
	restartWith(t, current, living...)
	awaitOutput(t, current, c, "", "remove", string(gone.ID), "--control="+c.ControlAddrs[0])
	awaitOutput(t, current, c, risen, "status", addrFlag(c))
	wantRows(t, c, "after", rows)
}
