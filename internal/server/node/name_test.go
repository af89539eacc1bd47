package node_test

import (
	"bufio"
	"context"
	"net/http"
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

// namesakeOf returns the command of a node, with another folder and other addresses.
func namesakeOf(ctx context.Context, t *testing.T, n *devcluster.Node, dir string) (cmd *exec.Cmd, addr, http string) {
	addr, http = devclustertest.FreeAddr(t), devclustertest.FreeAddr(t)
	args := slices.Concat(n.Argv[1:], []string{"--dir", dir, "--listen", addr, "--resp", "127.0.0.1:0", "--http", http})
	return exec.CommandContext(ctx, n.Argv[0], args...), addr, http
}

func awaitReady(t *testing.T, addr string) {
	t.Helper()
	for deadline := time.Now().Add(answerWithin); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if reply, err := http.Get("http://" + addr + "/readyz"); err == nil {
			if reply.Body.Close(); reply.StatusCode == http.StatusOK {
				return
			}
		}
	}
	t.Fatalf("the node at %s is not ready", addr)
}

func TestASecondNodeWithOneIDIsRefused(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()
	before, err := client.Locate(t.Context(), 0)
	noError(t, err)
	first, copied := cluster.Node(before.Primary), filepath.Join(t.TempDir(), "copy")
	first.Pause()
	err = os.CopyFS(copied, os.DirFS(first.Dir))
	first.Resume()
	noError(t, err)

	for _, dir := range []string{t.TempDir(), copied} {
		ctx, cancel := context.WithTimeout(t.Context(), answerWithin)
		second, _, _ := namesakeOf(ctx, t, first, dir)
		out, err := second.CombinedOutput()
		cancel()
		if want := "this --id is in use: node " + string(first.ID) + " is running at " + first.Addr; err == nil || !strings.Contains(string(out), want) {
			t.Fatalf("the second node ended with %v, and said:\n%s", err, out)
		}
	}
	awaitReady(t, first.HTTP)
	_, err = client.Put(t.Context(), "k", nil)
	noError(t, err)
}

func TestAFrozenNodeThatLostItsIDStops(t *testing.T) {
	t.Parallel()
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Nodes: 4, Shards: 1, Binary: devclustertest.Binary(t), Dir: t.TempDir()})
	noError(t, err)
	t.Cleanup(cluster.Stop)
	devclustertest.WaitReady(t, cluster)
	first := cluster.Nodes[3]
	first.Pause()
	second, addr, http := namesakeOf(t.Context(), t, first, t.TempDir())
	noError(t, second.Start())
	t.Cleanup(func() { _ = second.Wait() })
	awaitReady(t, http)

	first.Resume()
	select {
	case <-first.Exited():
	case <-time.After(answerWithin):
	}
	if first.Alive() || !strings.Contains(first.LogTail(), "is running at "+addr) {
		t.Fatalf("the first node is alive: %t, and said:\n%s", first.Alive(), first.LogTail())
	}
	awaitReady(t, http)
}

// The holder knows only the paused member, so its watch for claims is surely there.
func TestAHolderWhoseControlMemberIsPausedKeepsItsID(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Controls: 3})
	first := cluster.Nodes[3]
	second, _, _ := namesakeOf(t.Context(), t, first, t.TempDir())
	first.Terminate()
	first.Argv = slices.Clone(first.Argv)
	first.Argv[slices.Index(first.Argv, "--control")+1] = cluster.ControlAddrs[0]
	noError(t, first.Restart())
	devclustertest.WaitReady(t, cluster)

	cluster.Controls[0].Pause()
	defer cluster.Controls[0].Resume()
	log, err := second.StderrPipe()
	noError(t, err)
	noError(t, second.Start())
	t.Cleanup(func() { _ = second.Wait() })
	defer time.AfterFunc(2*answerWithin, func() { _ = second.Process.Kill() }).Stop()
	var last string
	for lines := bufio.NewScanner(log); !strings.Contains(last, "msg=started") && lines.Scan(); {
		if last = lines.Text(); strings.Contains(last, "waiting longer") {
			cluster.Controls[0].Resume()
		}
	}
	if !strings.Contains(last, "is running at "+first.Addr) {
		t.Fatalf("the second node was not refused, and last said: %s", last)
	}
}
