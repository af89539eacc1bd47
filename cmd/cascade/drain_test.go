package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// operator runs commands on a secure cluster, with the nodes' credentials.
type operator struct {
	*testing.T
	cluster *devcluster.Cluster
}

// run fails the test unless the command's output, or its error, has the wanted text.
func (o operator) run(ctx context.Context, line, want string) {
	o.Helper()
	var out strings.Builder
	root, target := newRootCommand(), "--control="+o.cluster.ControlAddrs[0]
	if strings.HasPrefix(line, "status") || strings.HasPrefix(line, "backup") || line == "waves" {
		target = "--addr=" + o.cluster.Nodes[1].Addr
	}
	root.SetArgs(append(strings.Fields(line), target, "--credentials", o.cluster.Credentials.Dir()))
	root.SetOut(&out)
	root.SetErr(&out)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(&out, "error:", err)
	}
	if !strings.Contains(out.String(), want) {
		o.Fatalf("%s: want %q in:\n%s", line, want, &out)
	}
}

// TestClusterMovesToNewNodes replaces every node under a client that was dialled before.
func TestClusterMovesToNewNodes(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Spares: 3, Shards: 2, Secure: true})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	o := operator{t, cluster}
	client, err := cascade.Dial(ctx, cluster.Addr(), cascade.Options{Credentials: cluster.ClientCredentials()})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	first, err := client.Put(ctx, "{u}k", []byte("before"))
	if err != nil {
		t.Fatal(err)
	}
	watched := make(chan string, 1)
	go func() {
		for event, err := range client.Watch(ctx, cascade.Feed{Tag: "u", After: first.Position}) {
			if err != nil {
				watched <- err.Error()
			} else {
				watched <- string(event.Changes[0].Value)
			}
			return
		}
	}()

	o.run(ctx, "drain n0", "error: that would leave nodes on 2 hosts")
	o.run(ctx, "drain n9", `error: the cluster has no node "n9"`)
	o.run(ctx, "remove --region mars", `error: no node has the region "mars"`)
	o.run(ctx, "rebalance --followers 1", "error: with 3 nodes in service")
	o.run(ctx, "rebalance --followers mars=1", `error: there is no region "mars"`)
	o.run(ctx, "rebalance --followers 3,r0=1", "give either one number, or numbers for regions")
	o.run(ctx, "rebalance --followers r0=x", "is neither a number nor a region with one")
	o.run(ctx, "rebalance --moves 0", "error: a group must be allowed")
	o.run(ctx, "rebalance pause --detach", "The order is stored")
	if err := cluster.Grow(); err != nil {
		t.Fatal(err)
	}
	o.run(ctx, "rebalance resume", "At rest: 2 groups with 1 shard.")
	o.run(ctx, "drain --host n0", "Drained: node n0.")
	devclustertest.WaitReady(t, cluster)
	o.run(ctx, "status", "Drained: node n0.")
	o.run(ctx, "backup "+filepath.Join(t.TempDir(), "backup"), "2 shards")
	o.run(ctx, "undrain n0", "In service: node n0.")
	o.run(ctx, "remove n0 n1 n2 --detach", "The order is stored")
	if err := cluster.Controls[0].Restart(); err != nil {
		t.Fatal(err)
	}
	o.run(ctx, "remove n0 n1 n2", "Removed, and safe to stop: nodes n0, n1, n2.")
	for _, n := range cluster.Nodes[:3] {
		n.Kill()
	}

	if item, err := client.Get(ctx, "{u}k"); err != nil || string(item.Value) != "before" {
		t.Errorf("got %q, %v", item.Value, err)
	}
	if _, err := client.Put(ctx, "{u}k", []byte("after")); err != nil {
		t.Fatal(err)
	}
	if got := <-watched; got != "after" {
		t.Errorf("the watch gave %q", got)
	}
}

func TestAnOrderThatIsWithdrawnFails(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Secure: true})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	o := operator{t, cluster}
	cluster.Nodes[1].Kill() // The others are then too few to do without n0.
	root, out := newRootCommand(), make(progress, 1)
	root.SetArgs([]string{"remove", "n0", "--control", cluster.ControlAddrs[0], "--credentials", cluster.Credentials.Dir()})
	root.SetOut(out)
	ended := make(chan error, 1)
	go func() { ended <- root.ExecuteContext(ctx) }()
	select {
	case <-out:
	case err := <-ended:
		t.Fatalf("remove ended with %v", err)
	}
	o.run(ctx, "undrain n0 --detach", "The order is stored")
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "not carried out") {
		t.Errorf("remove ended with %v", err)
	}
}

// progress gets a value when a command prints something.
type progress chan struct{}

func (p progress) Write(text []byte) (int, error) {
	select {
	case p <- struct{}{}:
	default:
	}
	return len(text), nil
}
