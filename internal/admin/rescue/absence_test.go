package rescue_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// To the members, this is a resume of their machines and the store's, past the arrival of the silent node.
func TestAnOperatorVouchesForMembersThatWereAwayAsTheStoreRestarted(t *testing.T) {
	t.Parallel()
	l := load(t, devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: shards, SyncSets: 1, Faults: true}))
	l.healthy()
	l.Controls[0].Kill()
	members := shard.Nodes(l.survey().Config(0).Members)
	l.Nodes[slices.IndexFunc(l.Nodes, func(n *devcluster.Node) bool { return !slices.Contains(members, n.ID) })].Kill()
	l.impose(members, fault.Rules{WallOffset: 10 * time.Second})
	l.awaitTrouble(errors.New(syncset.Unconfirmed))
	must(t, l.Controls[0].Restart())
	l.awaitTrouble(control.ErrUnvouched)
	l.succeed("recover", "--members-stopped", "--accept-loss")
	l.writesGoOn()
}
