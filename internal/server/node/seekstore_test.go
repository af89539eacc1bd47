package node_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestNodesLearnFromEachOtherWhereTheStoreHasMoved(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	restart := func(p *devcluster.Process, flags ...string) {
		p.Terminate()
		p.Argv = append(p.Argv, flags...)
		noError(t, p.Restart())
	}
	moved, follower := devclustertest.FreeAddr(t), cluster.Nodes[3]
	restart(cluster.Controls[0], "--listen", moved)
	for i, arg := range follower.Argv {
		follower.Argv[i] = strings.ReplaceAll(arg, cluster.ControlAddrs[0], moved)
	}
	restart(follower.Process)
	for _, member := range cluster.Nodes[:3] {
		found := func() bool { return strings.Contains(member.LogTail(), moved) && usesStore(member) }
		for deadline := time.Now().Add(answerWithin); !found(); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s has not found the store", member.ID)
			}
		}
	}
}

func usesStore(n *devcluster.Node) bool {
	reply, err := http.Get("http://" + n.HTTP + "/metrics")
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	page, _ := io.ReadAll(reply.Body)
	return strings.Contains(string(page), "\ncascade_control_store_usable 1")
}
