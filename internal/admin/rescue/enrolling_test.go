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

// The node takes the id of an emptied store, which the operator then empties again, as the manual says.
func TestANodeThatLostItsDiskWithTheStoreJoinsTheRebuild(t *testing.T) {
	t.Parallel()
	t.Run("it runs on", func(t *testing.T) { emptyTheStoreTwice(t, false) })
	t.Run("it restarts", func(t *testing.T) { emptyTheStoreTwice(t, true) })
}

func emptyTheStoreTwice(t *testing.T, restarts bool) {
	l := newLab(t, devcluster.Options{})
	emptied := l.Nodes[3]
	l.cutPower()
	l.wipe(emptied.Process)
	l.start(l.Nodes[:3]...)
	l.await("the emptied node's first boot", func() bool {
		_, err := os.Stat(filepath.Join(emptied.Dir, "state"))
		return err == nil
	})
	if l.wipe(l.Controls[0]); restarts {
		emptied.Kill()
		must(t, emptied.Restart())
	}
	l.await("a rebuild with no loss", func() bool {
		_, err := l.cascade("recover", "--no-other-nodes")
		return err == nil
	})
	l.healthy()
}
