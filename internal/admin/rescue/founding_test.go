package rescue_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestEmptiedProcessesWaitForAnOperator(t *testing.T) {
	t.Parallel()
	l := &lab{Cluster: devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}), t: t}
	first := l.survey().Layout.Cluster
	l.refuse("already holds a cluster", "control", "found")
	for _, p := range l.Processes() {
		p.Kill()
		must(t, errors.Join(os.RemoveAll(p.Dir), os.Remove(p.Log)))
	}
	for _, p := range l.Processes() {
		must(t, p.Restart())
	}
	l.await("advice", func() bool { return strings.Contains(l.Controls[0].LogTail(), "cascade control found") })
	l.succeed("control", "found")
	devclustertest.WaitReady(t, l.Cluster)
	if l.survey().Layout.Cluster == first {
		t.Error("the new cluster has the id of the old one")
	}
}
