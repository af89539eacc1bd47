package node_test

import (
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/devcluster"
	"github.com/cascade-kv/cascade/internal/devcluster/devclustertest"
)

func TestANodeSaysThatAnotherTookItsID(t *testing.T) {
	t.Parallel()
	first := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1}).Nodes[3]
	addr := devclustertest.FreeAddr(t)
	second := exec.CommandContext(t.Context(), first.Argv[0], slices.Concat(first.Argv[1:],
		[]string{"--dir", t.TempDir(), "--listen", addr, "--resp", "127.0.0.1:0", "--http", "127.0.0.1:0"})...)
	if err := second.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = second.Wait() })
	for deadline := time.Now().Add(answerWithin); !strings.Contains(first.LogTail(), "other="+addr); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the first node logged nothing of the second")
		}
	}
	reply, err := http.Get("http://" + first.HTTP + "/readyz")
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if why, _ := io.ReadAll(reply.Body); reply.StatusCode == http.StatusOK || !strings.Contains(string(why), addr) {
		t.Errorf("/readyz gave %s: %s", reply.Status, why)
	}
}
