package verify_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/verify"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

func TestACrowdIsRecordedAndChecked(t *testing.T) {
	r := recording(1, verify.MinClients, 2*time.Second)
	r.Addr, r.Path, r.Crowd = devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 2}).Addr(), filepath.Join(t.TempDir(), "history"), 100
	h := recordAndCheck(t, r)
	sessions := map[history.Session]bool{}
	for _, op := range h.Ops {
		if op.Via == history.GoClient {
			sessions[op.Session] = true
		}
	}
	if len(sessions) < r.Crowd/2 {
		t.Errorf("with a crowd of %d, %d Go sessions made a request", r.Crowd, len(sessions))
	}
}
