package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

func TestABadSectorIsRepairedOnlyOnceNoShardNeedsTheFolder(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true})
	member := cluster.Node(configOf(t, cluster).Secondaries()[0].Node)
	var others []*devcluster.Process
	for _, n := range cluster.Nodes {
		if n != member {
			others = append(others, n.Process)
		}
	}
	devcluster.PauseTogether(others...)
	if _, listed := configOf(t, cluster).Listed(member.ID); !listed {
		t.Skip("the member was replaced before the others were paused")
	}
	member.Kill()
	segments, err := filepath.Glob(filepath.Join(member.Dir, "log", "0*"))
	noError(t, err)
	noError(t, member.OrderFaults(fault.Rules{BadFile: filepath.Base(segments[0])}))

	noError(t, member.Restart())
	select {
	case <-member.Exited():
	case <-time.After(2 * time.Minute):
		t.Fatal("the node runs on, though nobody has replaced it")
	}
	if _, err := os.Stat(segments[0]); err != nil || !strings.Contains(member.LogTail(), "the folder was left as it is") {
		t.Fatalf("got %v, and the log:\n%s", err, member.LogTail())
	}

	for _, p := range others {
		p.Resume()
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if _, listed := configOf(t, cluster).Listed(member.ID); !listed {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("the member is not replaced")
		}
	}
	noError(t, member.Restart())
	devclustertest.WaitReady(t, cluster)
	if _, err := os.Stat(segments[0]); err == nil {
		t.Error("the log still has the segment with the bad sector")
	}
}

func configOf(t *testing.T, cluster *devcluster.Cluster) shard.Config {
	store, err := control.Dial(control.Options{Endpoints: cluster.ControlAddrs})
	noError(t, err)
	defer store.Close()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if id, err := store.Cluster(t.Context()); err == nil {
			store.Bind(id, 0)
		}
		if configs, err := store.ReadConfigs(t.Context(), []shard.ID{0}); err == nil {
			return configs[0]
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func TestOneProcessRepairsASecondBadSector(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true})
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()
	n := cluster.Nodes[3]
	n.Terminate()
	n.Argv = append(n.Argv, "--erase-within", "10s") // So it soon flushes.
	segments, err := filepath.Glob(filepath.Join(n.Dir, "log", "0*"))
	noError(t, errors.Join(err, n.OrderFaults(fault.Rules{BadFile: filepath.Base(segments[0])}), n.Restart()))
	devclustertest.WaitReady(t, cluster)
	_, err = client.Put(t.Context(), "{t}k", nil)
	noError(t, err)

	scans := 0
	awaitDisk(t, "it starts over for the state too", func() bool {
		select {
		case <-n.Exited():
			t.Fatalf("the node has exited:\n%s", n.LogTail())
		default:
		}
		scans++ // No page of a new prefix is cached.
		_, _ = client.Scan(t.Context(), cascade.Range{Prefix: fmt.Sprint("{t}", scans), Limit: 1}, cascade.Local(n.ID))
		if files, _ := filepath.Glob(filepath.Join(n.Dir, "state", "*.sst")); len(files) > 0 {
			noError(t, n.OrderFaults(fault.Rules{BadFile: filepath.Base(files[0])}))
		}
		log, _ := os.ReadFile(n.Log)
		return bytes.Count(log, []byte("starting over to repair")) >= 2
	})
}

// The store is rebuilt first, so the node must ask it under a floor that it may no longer be able to read.
func TestABadSectorInASmallFileIsRepaired(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true})
	store, n := cluster.Controls[0], cluster.Nodes[3]
	store.Kill()
	noError(t, errors.Join(os.RemoveAll(store.Dir), store.Restart()))
	awaitDisk(t, "the store is rebuilt", func() bool {
		return exec.CommandContext(t.Context(), n.Argv[0], "recover", "--control", cluster.ControlAddrs[0]).Run() == nil
	})
	for i, name := range []string{"layout", "cascade-node", "cascade-node.copy", "standing", "boots"} {
		devclustertest.WaitReady(t, cluster)
		n.Terminate()
		noError(t, errors.Join(n.OrderFaults(fault.Rules{BadFile: name}), n.Restart()))
		devclustertest.WaitReady(t, cluster)
		if log, _ := os.ReadFile(n.Log); bytes.Count(log, []byte("giving up a file with a bad sector")) != i+1 {
			t.Fatalf("the node has not given up %s:\n%s", name, log)
		}
	}
}

func TestASmallFileThatAllMembersCannotReadIsKept(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Faults: true})
	devcluster.PauseTogether(cluster.Nodes[0].Process, cluster.Nodes[1].Process, cluster.Nodes[2].Process)
	for _, n := range cluster.Nodes {
		n.Kill()
		noError(t, errors.Join(n.OrderFaults(fault.Rules{BadFile: "boots"}), n.Restart()))
	}
	for _, member := range configOf(t, cluster).Members {
		n := cluster.Node(member.Node)
		awaitDisk(t, "the member exits", func() bool { return !n.Alive() })
		if !strings.Contains(n.LogTail(), "the folder was left as it is") {
			t.Fatal(n.LogTail())
		}
	}
	for _, n := range cluster.Nodes {
		n.Kill()
		noError(t, errors.Join(n.OrderFaults(fault.Rules{}), n.Restart()))
	}
	devclustertest.WaitReady(t, cluster)
}
