package control

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/cascade-kv/cascade/internal/placement"
)

func TestOldLargeValuesDoNotFillTheStore(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 4)
	await := watch(t, c)
	value := make([]byte, 1<<20) // Some layouts of 3,000 nodes are as large.
	_, _ = rand.Read(value)
	for range maxHistoryBytes/len(value) + 8 {
		eventually(t, func() error { return c.swap(t.Context(), nil, clientv3.OpPut(draftKey, string(value))) })
	}
	maintenance := etcdserverpb.NewMaintenanceClient(c.pool.current().conn)
	eventually(t, func() error {
		// etcd counts pages as free only after later commits.
		if _, err := c.guarded(t.Context(), clientv3.OpPut(draftKey, "")); err != nil {
			return err
		}
		status, err := maintenance.Status(t.Context(), &etcdserverpb.StatusRequest{})
		if err == nil && (status.DbSize < maxHistoryBytes || status.DbSizeInUse >= maxHistoryBytes) {
			err = fmt.Errorf("%d of the store's %d bytes are in use", status.DbSizeInUse, status.DbSize)
		}
		return err
	})
	join(t, c, 3, 4)
	await(4)
}

func TestPlannerReportsALayoutThatTheStoreRefuses(t *testing.T) {
	const limit = 1 << 20 // A layout past the real one takes many seconds to encode under the race detector.
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	m.Logger = slog.New(slog.NewTextHandler(log, nil))
	m.adjust = func(config *embed.Config) { skipFsync(config); config.MaxRequestBytes = limit }
	serve(t, m)
	c := dialLone(t, Options{Endpoints: []string{m.Listen}})
	join(t, c, 0, 1)
	if err := c.swap(t.Context(), nil, clientv3.OpPut(draftKey, strings.Repeat("x", limit))); !pastLimit(err) {
		t.Errorf("a value just past the limit gave %v", err)
	}
	for i := range 3 {
		node, noise := testNode(i), make([]byte, limit*5/8)
		_, _ = rand.Read(noise)
		node.HTTP = base64.StdEncoding.EncodeToString(noise)
		eventually(t, func() error { return c.Register(t.Context(), *c.cluster.Load(), node, 1) })
	}
	eventually(t, func() error {
		if text, _ := os.ReadFile(log.Name()); !strings.Contains(string(text), "larger than max") {
			return errors.New("the planner has not said why it places nothing")
		}
		return nil
	})
}
