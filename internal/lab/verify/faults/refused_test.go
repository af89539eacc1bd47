//go:build faults

package faults

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

// staleFolder holds a copy of a node's folder from before the upgrade.
func staleFolder(c *devcluster.Cluster) string { return filepath.Join(c.Dir, "stale") }

func copyFolder(t *testing.T, node *devcluster.Node, to string) {
	node.Pause()
	defer node.Resume()
	if err := os.CopyFS(to, os.DirFS(node.Dir)); err != nil {
		t.Fatal(err)
	}
}

// contentsOf describes every file in a folder.
func contentsOf(t *testing.T, dir string) (all string) {
	err := filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		contents, _ := os.ReadFile(path) // A folder has none.
		all += fmt.Sprintf("%s %v %x\n", path, info.ModTime(), sha256.Sum256(contents))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

// wantSaid runs another binary with a process's flags and another folder, until it has logged some text.
// It then calls any others while that still runs.
func wantSaid(t *testing.T, binary string, like *devcluster.Process, dir, want string, meanwhile ...func()) {
	t.Helper()
	p := &devcluster.Process{Name: like.Name, Log: filepath.Join(t.TempDir(), "log"), Argv: slices.Clone(like.Argv)}
	for i, word := range p.Argv {
		p.Argv[i] = strings.Replace(word, like.Dir, dir, 1)
	}
	p.Argv[0] = binary
	if err := p.Restart(); err != nil {
		t.Fatal(err)
	}
	defer p.Kill()
	awaitLog(t, p, want)
	for _, check := range meanwhile {
		check()
	}
}

func awaitLog(t *testing.T, p *devcluster.Process, want string) {
	t.Helper()
	for deadline := time.Now().Add(healLimit); ; time.Sleep(50 * time.Millisecond) {
		ended := !p.Alive()
		if said, _ := os.ReadFile(p.Log); strings.Contains(string(said), want) {
			return
		} else if ended || time.Now().After(deadline) {
			t.Errorf("%s did not say %q:\n%s", p.Argv, want, said)
			return
		}
	}
}

// awaitPeerRefusal waits until some node has refused to talk to this one.
func awaitPeerRefusal(t *testing.T, c *devcluster.Cluster, old *devcluster.Node, supports shard.Level) {
	refuses := func(n *devcluster.Node) bool {
		said, _ := os.ReadFile(n.Log)
		return strings.Contains(string(said), fmt.Sprintf("node %s supports level %d", old.ID, supports))
	}
	for deadline := time.Now().Add(healLimit); !slices.ContainsFunc(c.Nodes, refuses); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Errorf("no node has refused %s", old.ID)
			return
		}
	}
}

// wantRefused starts a release in every part of a cluster that has left it behind.
func wantRefused(t *testing.T, release release, c *devcluster.Cluster) {
	old, node, member := release.binary(), c.Nodes[2], c.Controls[2]
	for p, onItsFolder := range map[*devcluster.Process]string{
		node.Process: "it was written by a newer version of Cascade",
		member:       tooOld,
	} {
		p.Terminate()
		before := contentsOf(t, p.Dir)
		if wantSaid(t, old, p, p.Dir, onItsFolder); contentsOf(t, p.Dir) != before {
			t.Errorf("the release changed the folder of %s", p.Name)
		}
		wantSaid(t, old, p, t.TempDir(), tooOld)
		refusedByPeers := func() { awaitPeerRefusal(t, c, node, shard.OldestLevel) }
		if p == node.Process {
			// It exits at the store's word, so only without the store is it sure to meet a peer.
			cutOff := &devcluster.Process{Name: p.Name, Dir: p.Dir, Argv: slices.Clone(p.Argv)}
			for i, word := range cutOff.Argv {
				if addrs := strings.Join(c.ControlAddrs, ","); strings.Contains(word, addrs) {
					cutOff.Argv[i] = strings.Replace(word, addrs, devclustertest.FreeAddr(t), 1)
				}
			}
			wantSaid(t, old, cutOff, staleFolder(c), "msg=started", refusedByPeers)
			wantSaid(t, old, p, staleFolder(c), tooOld)
		}
		if err := p.Restart(); err != nil {
			t.Fatal(err)
		}
	}
	order := command(t.Context(), c, "rebalance", "pause", "--control", strings.Join(c.ControlAddrs, ","))
	order.Path = old
	if out, err := order.CombinedOutput(); err == nil || !strings.Contains(string(out), tooOld) {
		t.Errorf("the release's order ended with %v: %s", err, out)
	}
	devclustertest.WaitReady(t, c)
	for _, p := range []*devcluster.Process{node.Process, member} {
		if log, _ := os.ReadFile(p.Log); strings.Contains(string(log), "the folder is not the one") || strings.Contains(string(log), "its data is not used") {
			t.Errorf("%s distrusts its folder:\n%s", p.Name, log)
		}
	}
}
