package main

import (
	"context"
	"net/url"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/cascade-kv/cascade/internal/devcluster"
	"github.com/cascade-kv/cascade/internal/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/knownbug"
)

// A plain etcd takes over the member's folder, so the store runs and no planner does.
func TestNewNodesWithoutAPlannerAreNoRest(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "at-rest-without-a-planner")
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Spares: 3, Shards: 2})
	member := cluster.Controls[0]
	member.Terminate()
	config := embed.NewConfig()
	config.Dir, config.ZapLoggerBuilder = member.Dir, embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenClientUrls = []url.URL{{Scheme: "http", Host: cluster.ControlAddrs[0]}}
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: devclustertest.FreeAddr(t)}}
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		t.Fatal(err)
	}
	defer etcd.Close()
	if err := cluster.Grow(); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*restFor)
	defer cancel()
	var out strings.Builder
	root := newRootCommand()
	root.SetArgs([]string{"rebalance", "--control", cluster.ControlAddrs[0]})
	root.SetOut(&out)
	if err := root.ExecuteContext(ctx); err == nil {
		bug.Errorf("three new nodes are unused, and rebalance said:\n%s", &out)
	}
}
