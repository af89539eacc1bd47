package main

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// underHostName returns a command line that runs another as a container does, under a host name of its own.
func underHostName(name string, argv ...string) []string {
	return append([]string{"unshare", "--user", "--map-root-user", "--uts", "sh", "-c", `hostname "$0" && exec "$@"`, name}, argv...)
}

// The nodes keep their host names, and lose their --host one by one, as if they were upgraded.
func TestContainersOnOneMachineAreOneHost(t *testing.T) {
	t.Parallel()
	if probe := underHostName("probe", "true"); exec.Command(probe[0], probe[1:]...).Run() != nil {
		t.Skip("this system gives a process no host name of its own")
	}
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	await := func(what string, holds func(*survey.Survey) bool) (found *survey.Survey) {
		t.Helper()
		for ctx.Err() == nil {
			if router, err := route.Dial(ctx, cluster.Addrs(), route.Options{}); err == nil {
				found = survey.UnderNewest(ctx, router, survey.All)
				if router.Close(); holds(found) {
					return found
				}
			}
			_ = clock.Sleep(ctx, 100*time.Millisecond)
		}
		t.Fatalf("never happened: %s", what)
		return nil
	}
	whole := func(s *survey.Survey) bool {
		return s.Writable(0) && s.Layout.Hosts(shard.Nodes(s.Config(0).Members)) == shard.FullSet
	}
	warns := func(s *survey.Survey, words string) bool { return strings.Contains(fmt.Sprint(s.Problems()), words) }
	pair := shard.Nodes(await("a whole sync set", whole).Config(0).Members)[:2]
	named := map[shard.NodeID][]string{}
	for _, n := range cluster.Nodes {
		named[n.ID] = slices.Clone(n.Argv)
	}
	for _, node := range pair {
		contain(t, cluster.Node(node))
		devclustertest.WaitReady(t, cluster)
	}
	await("one host for both, and a sync set on three", func(s *survey.Survey) bool {
		return s.Layout.SameHost(pair[0], pair[1]) && whole(s) && len(s.Problems()) == 0
	})

	for _, n := range cluster.Nodes {
		if !slices.Contains(pair, n.ID) {
			contain(t, n)
		}
	}
	await("no writes on one machine, and the reason", func(s *survey.Survey) bool {
		return len(s.Silent) == 0 && !s.Writable(0) && warns(s, "all of its nodes are on 1 host")
	})
	client, err := cascade.Dial(ctx, cluster.Addr(), cascade.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	brief, stop := context.WithTimeout(ctx, 3*time.Second)
	defer stop()
	if _, err := client.Put(brief, "refused", nil); err == nil {
		t.Error("a write was confirmed on one machine")
	}

	for _, n := range cluster.Nodes {
		restartWithArgv(t, n, named[n.ID])
	}
	await("a whole sync set, once each node names its host", whole)
	if _, err := client.Put(ctx, "k", nil); err != nil {
		t.Error(err)
	}
}

// contain starts a node again under a host name of its own, and without --host.
func contain(t *testing.T, n *devcluster.Node) {
	host := slices.Index(n.Argv, "--host")
	restartWithArgv(t, n, underHostName(string(n.ID), slices.Concat(n.Argv[:host], n.Argv[host+2:])...))
}

func restartWithArgv(t *testing.T, n *devcluster.Node, argv []string) {
	n.Terminate()
	n.Argv = argv
	if err := n.Restart(); err != nil {
		t.Fatal(err)
	}
}
