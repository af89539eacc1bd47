package rescue_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

// The power fails after a node has taken the cluster's id, and before it has saved a layout.
func TestANodeThatWasJustAddedWaitsForTheRebuild(t *testing.T) {
	l := newLab(t, devcluster.Options{Spares: 1})
	must(t, l.Grow())
	added := l.Nodes[4]
	l.await("the new node's layout", func() bool { return l.statusOf(added) != nil })
	l.cutPower()
	must(t, os.Remove(filepath.Join(added.Dir, "layout")))
	l.start(l.Nodes[:4]...)
	must(t, added.Restart())
	l.await("the new node's verdict", func() bool { return !added.Alive() || strings.Contains(added.LogTail(), control.ErrLost.Error()) })
	if !added.Alive() {
		t.Fatalf("it has exited:\n%s", added.LogTail())
	}
	l.succeed("recover", "--members-stopped", "--no-other-nodes")
	l.healthy()
}
