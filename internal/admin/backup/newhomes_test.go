package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// addHome returns once the cluster gives tags in its region.
func addHome(t *testing.T, cluster *devcluster.Cluster) (homes shard.Homes) {
	store, err := control.Dial(control.Options{Endpoints: cluster.ControlAddrs})
	must(t, err)
	defer store.Close()
	await(t, func() error {
		_, err := store.Order(t.Context(), func(l *placement.Layout) error { return l.AddHomes("r0") })
		return err
	})
	c := connect(t, cluster, "")
	awaitThat(t, "the home gives tags", func() bool { homes, _ = c.router.Homes(t.Context(), "r0", route.Plan{}); return len(homes) > 0 })
	return homes
}

func TestASegmentHasTheHomesOfItsEntries(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 4})
	a, err := connect(t, cluster, "").Follow(t.Context(), depot.Folder(t.TempDir()), FollowOptions{})
	must(t, err)
	defer a.unlock()
	w, homes := a.groups[0], addHome(t, cluster)
	last := make(chan struct{})
	close(last)
	must(t, w.keepStoring(t.Context(), last))
	if state, err := a.archive.newestState(t.Context(), 0); err != nil || !state.Homes.Keeps(homes) {
		t.Errorf("the archive has the homes %v, and not %v: %v", state.Homes, homes, err)
	}
}

func TestAnExportIsImportedOnlyUnderItsHomes(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Nodes: 3, Shards: 4}
	old, next := devclustertest.Start(t, options), devclustertest.Start(t, options)
	c, path := connect(t, old, ""), filepath.Join(t.TempDir(), "rows")
	put(t, c, "k")
	var during bytes.Buffer
	_, err := midway(c, 0, func(shard.NodeID) { addHome(t, old) }).Export(t.Context(), &during)
	must(t, err)
	_, err = c.ExportFile(t.Context(), path, false)
	after, readErr := os.ReadFile(path)
	must(t, errors.Join(err, readErr))

	c = connect(t, next, "")
	_, err = c.Import(t.Context(), bytes.NewReader(after), 1)
	wantError(t, err, "line 1: the export's cluster had homes")
	exported(t, c).mustEqual(t, table{})
	_, err = c.Import(t.Context(), &during, 1)
	wantError(t, err, "line 2: the export's cluster had homes")
	addHome(t, next)
	if done, err := connect(t, next, "").Import(t.Context(), bytes.NewReader(after), 1); err != nil || done.Rows != 1 {
		t.Errorf("with the same homes it stored %+v: %v", done, err)
	}
}
