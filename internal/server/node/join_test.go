package node_test

import (
	"context"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestAnotherClustersStoreIsRefusedEvenIfItIsSlow(t *testing.T) {
	t.Parallel()
	own := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	other := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	n, theirs := own.Nodes[3], other.Nodes[0].Argv
	n.Kill()
	args := slices.Clone(n.Argv)
	args[slices.Index(args, "--control")+1] = theirs[slices.Index(theirs, "--control")+1]

	for _, delay := range []time.Duration{0, 300 * time.Millisecond} {
		store := other.Controls[0]
		store.Pause()
		time.AfterFunc(delay, store.Resume)
		ctx, cancel := context.WithTimeout(t.Context(), answerWithin)
		out, err := exec.CommandContext(ctx, args[0], args[1:]...).CombinedOutput()
		cancel()
		if err == nil || !strings.Contains(string(out), "belongs to another cluster") || strings.Contains(string(out), "msg=started") {
			t.Fatalf("with a store %v late, the node ended with %v, and said:\n%s", delay, err, out)
		}
	}
	noError(t, n.Restart())
	devclustertest.WaitReady(t, own)
}
