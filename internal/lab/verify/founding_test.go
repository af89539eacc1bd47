//go:build faults

package verify_test

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// TestALateClusterHaltsItsSuccessor is no scenario, since an operator founds the second
// cluster by mistake while every node that knows better is frozen or stopped.
func TestALateClusterHaltsItsSuccessor(t *testing.T) {
	for way, hide := range map[string]func(*devcluster.Process){"frozen": (*devcluster.Process).Pause, "stopped": (*devcluster.Process).Kill} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			c := devclustertest.Start(t, devcluster.Options{Nodes: 6, Shards: 1})
			store, members, followers := c.Controls[0], c.Nodes[:3], c.Nodes[3:]
			operate := func(args ...string) string {
				out, err := exec.CommandContext(t.Context(), store.Argv[0], args...).CombinedOutput()
				if err != nil {
					t.Fatalf("cascade %v: %v: %s", args, err, out)
				}
				return string(out)
			}
			startEmpty := func() {
				lost := []*devcluster.Process{store, followers[0].Process, followers[1].Process, followers[2].Process}
				for _, p := range lost {
					p.Kill()
				}
				for _, p := range lost {
					if err := errors.Join(os.RemoveAll(p.Dir), p.Restart()); err != nil {
						t.Fatal(err)
					}
				}
			}
			operate("put", "k", "confirmed", "--addr", c.Addr())
			for _, n := range members {
				hide(n.Process)
			}
			store.Argv[slices.Index(store.Argv, "--nodes")+1], store.Argv[slices.Index(store.Argv, "--followers")+1] = "3", "0"
			startEmpty()
			operate("control", "found", "--control", c.ControlAddrs[0])
			devclustertest.WaitReady(t, c)

			for _, n := range members {
				if n.Resume(); !n.Alive() {
					_ = exec.CommandContext(t.Context(), n.Argv[0], n.Argv[1:]...).Run() // It is refused.
				}
			}
			began := time.Now()
			for _, n := range followers {
				select {
				case <-n.Exited():
				case <-time.After(time.Minute):
				}
				if !strings.Contains(n.LogTail(), control.ErrSecondCluster.Error()) || n.Alive() {
					t.Fatalf("%s was not halted", n.ID)
				}
			}
			t.Logf("the second cluster halted after %v", time.Since(began))

			startEmpty()
			rebuild := []string{"recover", "--control", c.ControlAddrs[0]}
			if !members[0].Alive() {
				if err := errors.Join(members[0].Restart(), members[1].Restart(), members[2].Restart()); err != nil {
					t.Fatal(err)
				}
				// No running member can say that the emptied nodes were never in the sync set.
				rebuild = append(rebuild, "--members-stopped", "--accept-loss")
			}
			t.Log(operate(rebuild...))
			devclustertest.WaitReady(t, c)
			if got := operate("get", "k", "--addr", followers[0].Addr); strings.TrimSpace(got) != "confirmed" {
				t.Errorf("the recovered cluster holds %q", got)
			}
		})
	}
}
