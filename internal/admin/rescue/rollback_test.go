package rescue_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

// takeoverTime is longer than a lone secondary needs to take over and recruit.
const takeoverTime = 6 * time.Second

// halves returns a primary with one secondary, and the other secondary with the followers.
func (l *lab) halves() (ahead, behind []shard.NodeID) {
	members := shard.Nodes(l.survey().Config(0).Members)
	ahead = members[:shard.MinSet]
	for _, n := range l.Nodes {
		if !slices.Contains(ahead, n.ID) {
			behind = append(behind, n.ID)
		}
	}
	return ahead, behind
}

func (l *lab) impose(nodes []shard.NodeID, rules fault.Rules) {
	for _, id := range nodes {
		must(l.t, l.Node(id).SetFaults(rules))
	}
}

func (l *lab) awaitTrouble(want error) {
	l.t.Helper()
	l.await(want.Error(), func() bool { return strings.Contains(fmt.Sprint(l.survey().Problems()), want.Error()) })
}

func TestAnEvictedMemberCannotTakeOverThroughARolledBackStore(t *testing.T) {
	l := newLab(t, devcluster.Options{Nodes: 6, Faults: true}) // So half of the nodes are behind.
	restore := l.backUp(l.Controls[0])
	l.healthy()
	ahead, behind := l.halves()
	evicted := l.survey().Config(0).Members[shard.MinSet].Node
	third := slices.IndexFunc(behind, func(id shard.NodeID) bool { return id != evicted })
	ahead = append(ahead, behind[third])
	behind = slices.Delete(behind, third, third+1)
	apart := fault.Rules{MuteTo: ahead, DeafTo: ahead}
	l.impose(behind, fault.Rules{MuteTo: ahead, DeafTo: ahead, NoControl: true})
	l.await("the eviction", func() bool { _, listed := l.survey().Config(0).Listed(evicted); return !listed })
	l.writesGoOn()

	l.impose(ahead, fault.Rules{NoControl: true})
	restore(true)
	l.impose(behind, apart)
	for end := time.Now().Add(takeoverTime); time.Now().Before(end); time.Sleep(writePause) {
		s := l.survey()
		for _, id := range behind {
			if c := s.Copy(id, 0); c != nil && c.Role == wire.Primary {
				t.Fatalf("%s leads in %+v, and %s leads too", id, c.Config, ahead[0])
			}
		}
	}
	l.awaitTrouble(control.ErrUnvouched)
	l.writesGoOn()

	l.impose(slices.Concat(ahead, behind), fault.Rules{})
	l.awaitTrouble(control.ErrLost)
	l.rebuild()
	l.healthy()
}

func TestAnOperatorVouchesForNodesThatAreGone(t *testing.T) {
	l := newLab(t, devcluster.Options{Nodes: 5})
	l.healthy()
	gone, _ := l.halves()
	l.Controls[0].Kill()
	for _, id := range gone {
		l.Node(id).Kill()
	}
	must(t, l.Controls[0].Restart())
	l.awaitTrouble(control.ErrUnvouched)
	l.refuse("--accept-loss", "recover")
	l.succeed("recover", "--members-stopped", "--accept-loss")
	l.writesGoOn()
	if config := l.survey().Config(0); config.Generation != 0 {
		t.Errorf("the intact member did not simply take over: %+v", config)
	}
}

func TestAnOperatorPromotesAMemberThatHasTooFewWitnesses(t *testing.T) {
	t.Parallel()
	l := load(t, devclustertest.Start(t, devcluster.Options{Nodes: 8, Shards: shards, SyncSets: 1}))
	l.healthy()
	gone, behind := l.halves()
	kept := l.survey().Config(0).Members[shard.MinSet].Node
	behind = slices.DeleteFunc(behind, func(id shard.NodeID) bool { return id == kept })
	gone = append(gone, behind[2:]...)
	for _, id := range gone {
		l.Node(id).Pause()
	}
	for _, id := range gone {
		l.Node(id).Kill()
	}
	l.awaitTrouble(errors.New(syncset.Unwitnessed))
	l.succeed("recover", "--members-stopped", "--accept-loss")
	l.writesGoOn()
}

func TestALoneMemberThatWasStoppedInOrderNeedsNoOperator(t *testing.T) {
	t.Parallel()
	l := load(t, devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: shards, SyncSets: 1}))
	l.healthy()
	members := shard.Nodes(l.survey().Config(0).Members)
	last := l.Node(members[0])
	for _, c := range l.Controls {
		c.Pause() // So that the sync sets stay as they are.
	}
	for _, id := range members[1:] {
		l.Node(id).Kill()
	}
	last.Terminate()
	must(t, last.CutPower())
	for _, c := range l.Controls {
		c.Resume()
	}
	must(t, last.Restart())
	l.writesGoOn()
}

func TestRecoverLetsALoneMemberGoOnAtNewPositions(t *testing.T) {
	t.Parallel()
	l := load(t, devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: shards, SyncSets: 1}))
	l.healthy()
	members := shard.Nodes(l.survey().Config(0).Members)
	for _, id := range members {
		l.Node(id).Pause()
	}
	for _, id := range members {
		must(t, l.Node(id).CutPower())
	}
	must(t, l.Node(members[shard.MinSet]).Restart())
	l.await("every shard's wait", func() bool {
		return slices.ContainsFunc(l.survey().Problems(), func(p survey.Problem) bool { return p.What == syncset.Unheard && len(p.Shards) == shards })
	})
	if said, err := l.cascade("recover"); err != nil || !strings.Contains(said, "promote "+string(members[shard.MinSet])) || l.survey().Writable(0) {
		t.Fatalf("a disk that may have gone back was trusted without the flags: %s", said)
	}
	l.succeed("recover", "--members-stopped", "--accept-loss")
	l.writesGoOn()
	if config := l.survey().Config(0); config.Generation == 0 {
		t.Errorf("new writes may take the positions of lost ones: %+v", config)
	}
}

func TestTwoHostsOfFourTakeWritesOnlyOnceADeadNodeIsRemoved(t *testing.T) {
	l := newLab(t, devcluster.Options{SyncSets: 1})
	l.healthy()
	_, gone := l.halves()
	for _, id := range gone {
		l.Node(id).Pause()
	}
	for _, id := range gone {
		l.Node(id).Kill()
	}
	l.awaitTrouble(errors.New(syncset.NoThirdDisk))
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if written, err := l.client.Put(ctx, "two disks", nil); err == nil {
		t.Fatalf("a write was confirmed: %+v", written)
	}
	_, err := l.client.Get(t.Context(), "two disks", cascade.MaxAge(0))
	must(t, err)
	l.succeed("remove", string(gone[0]), "--detach")
	l.writesGoOn()
}

// No disk or witness shows the loss, but the machines have run on.
func TestNotesExposeARestoreOfEveryMember(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("nodes keep notes only on Linux")
	}
	t.Parallel()
	l := &lab{Cluster: devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}), t: t}
	var restores []func(inPlace bool)
	for _, n := range l.Nodes {
		restores = append(restores, l.backUp(n.Process))
		// A node that is no member yet would not sync the write, and so have nothing to lose.
		l.await("a full sync set", func() bool { return len(l.survey().Problems()) == 0 })
	}
	_, err := dial(t, l.Cluster).Put(t.Context(), "later", nil)
	must(t, err)
	for _, n := range l.Nodes {
		n.Kill()
	}
	for i, n := range l.Nodes {
		restores[i](true)
		l.await("a warning", func() bool { return strings.Contains(n.LogTail(), folder.ErrWentBack.Error()) })
	}
	l.awaitTrouble(errors.New("no member that answers has an intact disk"))
}
