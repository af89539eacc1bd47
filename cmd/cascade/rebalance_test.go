package main

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net/url"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A plain etcd takes over the member's folder, so the store runs whether or not a planner does.
func TestNewNodesWithoutAPlannerAreNoRest(t *testing.T) {
	t.Parallel()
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
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	plan := func() (stop func()) {
		ctx, cancel := context.WithCancel(ctx)
		ended := make(chan error)
		go func() {
			ended <- control.RunPlanner(ctx, control.Options{Endpoints: cluster.ControlAddrs}, nil, slog.New(slog.DiscardHandler))
		}()
		return func() {
			cancel()
			if err := <-ended; err != nil {
				t.Error(err)
			}
		}
	}
	stop := plan()
	for {
		if marks, err := etcd.Server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("/cascade/v1/planner/answer")}); err == nil && marks.Count > 0 {
			break
		}
		if clock.Sleep(ctx, 10*time.Millisecond) != nil {
			t.Fatal("the planner never started")
		}
	}
	stop()
	if err := cluster.Grow(); err != nil {
		t.Fatal(err)
	}

	output, out := io.Pipe()
	root := newRootCommand()
	root.SetArgs([]string{"rebalance", "--control", cluster.ControlAddrs[0]})
	root.SetOut(out)
	go func() { _ = out.CloseWithError(root.ExecuteContext(ctx)) }()
	lines := bufio.NewScanner(output)
	next := func(want string) {
		t.Helper()
		for lines.Scan() {
			if strings.Contains(lines.Text(), want) {
				return
			} else if strings.Contains(lines.Text(), "At rest") {
				break
			}
		}
		t.Fatalf("got %q and %v, want %q", lines.Text(), lines.Err(), want)
	}
	next("no planner answers")
	defer plan()()
	next("At rest: 2 groups")
	_, _ = io.Copy(io.Discard, output)
}

func TestAPlannerThatLacksDiskSpaceIsNotAtRest(t *testing.T) {
	progress := survey.Progress{Groups: []survey.GroupProgress{{Shards: 8}, {}}, Full: []shard.NodeID{"n3"}, Idle: []shard.NodeID{"n3"}}
	if goesOn(progress) {
		t.Error("it waits for a node that has no room")
	}
	if words, err := describeRest(progress); err == nil || !strings.Contains(err.Error(), "disk space on node n3") {
		t.Errorf("it says %q, with the error %v", words, err)
	}
	progress.Policy.Paused = true
	if words, err := describeRest(progress); err != nil || !strings.HasPrefix(words, "At rest") {
		t.Errorf("paused, it says %q, with the error %v", words, err)
	}
}

func TestRebalanceDoesNotWaitForAFullNodeToCatchUp(t *testing.T) {
	progress := survey.Progress{Full: []shard.NodeID{"n3"}, Filling: []shard.NodeID{"n3"}}
	if goesOn(progress) {
		t.Error("it waits for the node that has no room")
	}
	if progress.Filling = append(progress.Filling, "n4"); !goesOn(progress) {
		t.Error("it does not wait for a node that has room")
	}
}

func TestAWaitingCommandFailsOnceItsPolicyIsReplaced(t *testing.T) {
	judge := unlessReplaced(func(l *placement.Layout) error { l.Policy.OneRegion = false; return nil }, untilForbidden(0))
	layout := &placement.Layout{Version: 1}
	layout.Policy.Moves++ // Another order, which leaves this one standing.
	if words, err := judge(layout, survey.Progress{}); words == "" || err != nil {
		t.Errorf("while the order stands, it says %q and %v", words, err)
	}
	layout.Policy.OneRegion = true
	if words, err := judge(layout, survey.Progress{}); words != "" || err == nil {
		t.Errorf("once one region is allowed, it says %q and %v", words, err)
	}
}
