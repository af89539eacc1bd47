package node_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestNodesLearnFromEachOtherWhereTheStoreHasMoved(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()
	before, err := client.Locate(t.Context(), 0)
	noError(t, err)
	restart := func(p *devcluster.Process, flags ...string) {
		p.Terminate()
		p.Argv = append(p.Argv, flags...)
		noError(t, p.Restart())
	}
	moved, follower := devclustertest.FreeAddr(t), cluster.Nodes[3]
	restart(cluster.Controls[0], "--listen", moved)
	for i, arg := range follower.Argv {
		follower.Argv[i] = strings.ReplaceAll(arg, cluster.ControlAddrs[0], moved)
	}
	restart(follower.Process)
	awaitReady(t, follower.HTTP)
	cluster.Node(before.Primary).Kill()
	for deadline := time.Now().Add(answerWithin); ; time.Sleep(20 * time.Millisecond) {
		if _, err = client.Put(t.Context(), "k", nil); err == nil || time.Now().After(deadline) {
			noError(t, err)
			return
		}
	}
}

// The same --control may lead a copy to a store of its own. Here it leads nowhere.
func TestACopiedFolderDoesNotDialTheMembersThatItsOriginalHasLearned(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Controls: 3})
	n := cluster.Nodes[3]
	n.Argv[slices.Index(n.Argv, "--control")+1] = cluster.ControlAddrs[0]
	noError(t, n.Restart())
	awaitLearned := func(want bool) {
		t.Helper()
		for deadline := time.Now().Add(answerWithin); ; time.Sleep(20 * time.Millisecond) {
			saved, _ := os.ReadFile(filepath.Join(n.Dir, "control-addresses"))
			if strings.Contains(string(saved), cluster.ControlAddrs[1]) == want {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("the folder has %q", saved)
			}
		}
	}
	awaitLearned(true)
	n.Kill()
	cluster.Controls[0].Kill()
	original := n.Dir + ".original"
	noError(t, os.Rename(n.Dir, original))
	noError(t, exec.CommandContext(t.Context(), "cp", "-a", original, n.Dir).Run())
	noError(t, n.Restart())
	awaitLearned(false)
}
