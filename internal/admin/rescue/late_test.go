package rescue_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

// cutPower kills every process, and starts the store with an empty folder.
func (l *lab) cutPower() {
	for _, p := range l.Processes() {
		p.Kill()
	}
	l.wipe(l.Controls[0])
}

func (l *lab) start(nodes ...*devcluster.Node) {
	l.t.Helper()
	for _, n := range nodes {
		must(l.t, n.Restart())
	}
	l.await("the nodes to refuse the store, or to follow its rebuild", func() bool {
		return !slices.ContainsFunc(nodes, func(n *devcluster.Node) bool {
			status := l.statusOf(n)
			return status == nil || status.Store.Trouble == "" && status.Store.Floor == 0
		})
	})
}

// statusOf asks a node under its own layout.
func (l *lab) statusOf(n *devcluster.Node) *wire.NodeStatus {
	router, err := route.Dial(l.t.Context(), []string{n.Addr}, route.Options{})
	if err != nil {
		return nil
	}
	defer router.Close()
	return survey.Ask(l.t.Context(), router, []shard.NodeID{n.ID}).Status[n.ID]
}

// afterAMove returns a cluster that has doubled and then lost its power and its store. A rebuild has begun
// from a drained node, which missed the move. first is the group that gave two shards away.
func afterAMove(t *testing.T) (l *lab, first []*devcluster.Node) {
	l = load(t, devclustertest.Start(t, devcluster.Options{Nodes: 4, Followers: devcluster.NoFollowers, Spares: 3, Shards: shards}))
	first, drained := l.Nodes[:3:3], l.Nodes[3]
	l.succeed("drain", string(drained.ID))
	drained.Kill()
	must(t, l.Grow())
	l.await("two groups", func() bool {
		s := l.survey()
		unfreed := func(n *devcluster.Node) bool { return s.Status[n.ID] == nil || len(s.Status[n.ID].Copies) != shards/2 }
		return !s.Progress().Busy() && !slices.ContainsFunc(first, unfreed)
	})
	l.writesGoOn() // Twice, which gives the first group time to erase what it has freed.
	l.writesGoOn()
	l.cutPower()

	l.start(drained)
	l.refuse("not rebuilt: 4", "recover")
	return l, first
}

func TestShardsThatMovedWaitForTheirNodes(t *testing.T) {
	t.Parallel()
	for name, emptiedAgain := range map[string]bool{"one rebuild": false, "two rebuilds": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, first := afterAMove(t)
			if emptiedAgain {
				l.cutPower()
				l.start(l.Nodes[3])
			}
			l.start(first...)
			l.refuse("not rebuilt: 2", "recover")
			l.start(l.Nodes[4:]...)
			l.succeed("recover", "--no-other-nodes")
			l.healthy()
			l.await("the layout to count in full", func() bool { return l.survey().Layout.Basis == 0 })
		})
	}
}

// An earlier release leaves no seats and no first boot, so nothing in the folder says where its copies came from.
func TestCopiesWithNoRecordOfAnUnfinishedRebuildAreNotIntact(t *testing.T) {
	t.Parallel()
	l := load(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: shards}))
	l.healthy()
	l.cutPower()
	l.start(l.Nodes[0])
	l.refuse("not rebuilt: 4", "recover")
	for _, n := range l.Nodes[1:] {
		l.start(n)
		l.await("its floor", func() bool { status := l.statusOf(n); return status != nil && status.Store.Floor != 0 })
		n.Kill()
		f, err := folder.Open(n.Dir, vfs.Default, n.ID)
		must(t, err)
		standing := f.Standing()
		standing.First = 0
		must(t, errors.Join(f.SaveStanding(standing), f.Close(), os.RemoveAll(filepath.Join(n.Dir, "seats"))))
	}
	l.start(l.Nodes[1:]...)
	l.refuse("from other nodes since the rebuild began", "recover")
	l.succeed("recover", "--members-stopped", "--accept-loss")
	l.healthy()
}

func TestFoldersThatTheirNodesHaveLeftCountForNothing(t *testing.T) {
	t.Parallel()
	l := load(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: shards}))
	for _, n := range l.Nodes {
		n.Terminate()
		must(t, errors.Join(os.Rename(n.Dir, n.Dir+".other"), n.Restart()))
		l.await("the new folder", func() bool { status := l.statusOf(n); return status != nil && status.Store.Intact })
		l.healthy()
	}
	swap := func() {
		for _, n := range l.Nodes {
			n.Kill()
			must(t, errors.Join(os.Rename(n.Dir, n.Dir+".third"), os.Rename(n.Dir+".other", n.Dir), os.Rename(n.Dir+".third", n.Dir+".other")))
		}
		l.start(l.Nodes...)
	}
	l.cutPower()
	swap()
	l.refuse("not rebuilt: 4", "recover")
	swap()
	l.succeed("recover", "--no-other-nodes")
	l.healthy()
}

func TestALossIsAcceptedOnlyForTheNamedShard(t *testing.T) {
	l := newLab(t, devcluster.Options{Nodes: 5})
	l.healthy()
	gone, _ := l.halves()
	l.Controls[0].Kill()
	for _, id := range gone {
		l.Node(id).Kill()
	}
	must(t, l.Controls[0].Restart())
	l.awaitTrouble(control.ErrUnvouched)
	before := l.survey()
	l.succeed("recover", "--shard", "0", "--members-stopped", "--accept-loss")
	l.await("shard 0", func() bool { return l.survey().Writable(0) })
	after := l.survey()
	for id := shard.ID(1); id < shards; id++ {
		if was, is := before.Config(id), after.Config(id); is.Epoch != was.Epoch {
			t.Errorf("%+v became %+v", was, is)
		}
	}
	for _, id := range gone {
		must(t, l.Node(id).Restart())
	}
	l.healthy()
}

func TestAMemberThatIsFreedAfterALossSavesItsWrites(t *testing.T) {
	t.Parallel()
	l := &lab{Cluster: devclustertest.Start(t, devcluster.Options{Nodes: 5, Spares: 3, Shards: 1, Faults: true}), t: t}
	members, followers := l.Nodes[:3:3], l.Nodes[3:5:5]
	old := members[0]
	for _, n := range followers {
		n.Kill()
	}
	_, err := dial(t, l.Cluster).Put(t.Context(), "given up", nil)
	must(t, err)
	for _, n := range members {
		n.Pause()
	}
	for _, n := range members {
		n.Kill()
	}
	must(t, errors.Join(l.Controls[0].Restart(), followers[0].Restart(), followers[1].Restart()))
	l.wipe(members[2].Process) // It is the third disk.
	l.await("the followers", func() bool { return l.statusOf(followers[0]) != nil && l.statusOf(followers[1]) != nil })
	l.succeed("recover", "--members-stopped", "--accept-loss")
	if config := l.survey().Config(0); config.Epoch < 1000 || config.Generation == 1 {
		t.Errorf("the store has restarted, so a silent node may have a later epoch or generation than %+v", config)
	}
	must(t, l.Grow())
	l.await("the new nodes", func() bool { return len(l.survey().Layout.Nodes) == len(l.Nodes) })
	l.succeed("drain", string(old.ID), "--detach")
	l.await("the drain", func() bool { return l.survey().Layout.GroupOf(old.ID) == placement.NoGroup })

	// It hears of its drain before any node can offer it a snapshot.
	var others []shard.NodeID
	for _, n := range l.Nodes[1:] {
		others = append(others, n.ID)
	}
	must(t, errors.Join(old.SetFaults(fault.Rules{MuteTo: others, DeafTo: others}), old.Restart()))
	l.await("its layout", func() bool { return strings.Contains(old.LogTail(), "state changed") })
	must(t, old.SetFaults(fault.Rules{}))
	l.await("the release", func() bool { status := l.statusOf(old); return status != nil && len(status.Copies) == 0 })
	l.await("the saved write", func() bool {
		files, _ := filepath.Glob(filepath.Join(old.Dir, "overwritten", "abandoned-*.jsonl"))
		return slices.ContainsFunc(files, func(file string) bool {
			text, _ := os.ReadFile(file)
			return strings.Contains(string(text), "given up")
		})
	})
}

func TestAFolderThatWasLeftIsNoWitness(t *testing.T) {
	t.Parallel()
	l := &lab{Cluster: devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}), t: t}
	moved, stayed := l.Nodes[0], l.Nodes[1]
	caughtUp := func(n *devcluster.Node) {
		l.await("a whole folder", func() bool { status := l.statusOf(n); return status != nil && status.Store.Intact })
	}
	caughtUp(moved)
	caughtUp(stayed)
	moved.Kill()
	must(t, errors.Join(os.Rename(moved.Dir, moved.Dir+".old"), moved.Restart()))
	caughtUp(moved)
	cluster := l.survey().Layout.Cluster
	for _, p := range l.Processes() {
		p.Kill()
	}
	must(t, errors.Join(os.RemoveAll(moved.Dir), os.Rename(moved.Dir+".old", moved.Dir), l.Controls[0].Restart(), moved.Restart()))
	l.await("a warning", func() bool { return strings.Contains(moved.LogTail(), "another folder") })

	must(t, stayed.Restart())
	store, err := control.Dial(control.Options{Endpoints: l.ControlAddrs, Cluster: cluster})
	must(t, err)
	defer store.Close()
	var vouchers []shard.NodeID
	l.await("a vouch", func() bool {
		restart, err := store.LastRestart(t.Context())
		if err == nil && restart.InQuestion() {
			found, _ := store.Vouchers(t.Context(), restart, []shard.NodeID{moved.ID, stayed.ID})
			vouchers = found.Nodes
		}
		return slices.Contains(vouchers, stayed.ID)
	})
	if slices.Contains(vouchers, moved.ID) {
		t.Error("the old folder vouched for the store")
	}
}

// Such a folder is a witness shard by shard, so it must find out too.
func TestAFolderThatNeverCaughtUpFindsThatItWasLeft(t *testing.T) {
	t.Parallel()
	l := &lab{Cluster: devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}), t: t}
	moved := l.Nodes[0]
	moved.Kill()
	old, err := folder.Open(moved.Dir, vfs.Default, moved.ID)
	must(t, err)
	must(t, errors.Join(old.SaveStanding(folder.Standing{First: old.Boots()[0]}), old.Close(), os.Rename(moved.Dir, moved.Dir+".old"), moved.Restart()))
	store, err := control.Dial(control.Options{Endpoints: l.ControlAddrs, Cluster: l.survey().Layout.Cluster})
	must(t, err)
	defer store.Close()
	l.await("the other folder's registration", func() bool {
		last, err := store.LastBoot(t.Context(), moved.ID)
		status := l.statusOf(moved)
		return err == nil && status != nil && status.Boot == last
	})
	moved.Kill()
	must(t, errors.Join(os.RemoveAll(moved.Dir), os.Rename(moved.Dir+".old", moved.Dir), moved.Restart()))
	l.await("a warning", func() bool { log, _ := os.ReadFile(moved.Log); return strings.Contains(string(log), "another folder") })
}
