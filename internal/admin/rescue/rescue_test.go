package rescue_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/rescue"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	shards   = 4
	keys     = 40
	patience = 30 * time.Second
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dial(t *testing.T, c *devcluster.Cluster) *cascade.Client {
	client, err := cascade.Dial(t.Context(), c.Addr(), cascade.Options{})
	must(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// checkEverywhere waits until every node's own copy holds every key.
func checkEverywhere(t *testing.T, c *devcluster.Cluster) {
	t.Helper()
	client := dial(t, c)
	for _, n := range c.Nodes {
		for i := range keys {
			key := fmt.Sprint(i)
			item, err := client.Get(t.Context(), key, cascade.Local(n.ID), cascade.MaxAge(0))
			if err != nil || string(item.Value) != key {
				t.Fatalf("%s has %q for key %s: %v", n.ID, item.Value, key, err)
			}
		}
	}
}

func filled(t *testing.T) *devcluster.Cluster {
	c := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: shards})
	client := dial(t, c)
	for i := range keys {
		_, err := client.Put(t.Context(), fmt.Sprint(i), fmt.Append(nil, i))
		must(t, err)
	}
	return c
}

func run(t *testing.T, c *devcluster.Cluster, confirmed bool, only ...shard.ID) (int, error) {
	var out strings.Builder
	defer func() { t.Log(&out) }()
	outcome, err := rescue.Run(t.Context(), rescue.Options{Control: c.ControlAddrs, Shards: only, Confirmed: confirmed, Wait: patience, Out: &out})
	return outcome.Proposed, err
}

// recoverAll repeats the command while nodes are still starting.
func recoverAll(t *testing.T, c *devcluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for recovered := 0; recovered < shards; {
		n, err := run(t, c, true)
		if recovered += n; ctx.Err() != nil {
			t.Fatalf("recovered %d shards: %v", recovered, err)
		}
	}
	devclustertest.WaitReady(t, c)
	checkEverywhere(t, c)
}

func TestHealthyShardsAreRefused(t *testing.T) {
	t.Parallel()
	c := filled(t)
	if n, err := run(t, c, true); n != 0 || err != nil {
		t.Errorf("proposed %d shards: %v", n, err)
	}
	if _, err := run(t, c, true, 1); !errors.Is(err, rescue.ErrNotWaiting) {
		t.Errorf("a healthy shard gave %v", err)
	}
}

func TestAFollowerReplacesWipedMembers(t *testing.T) {
	t.Parallel()
	c := filled(t)
	checkEverywhere(t, c)
	members := c.Nodes[:shard.FullSet]
	for _, n := range members {
		n.Pause() // So that none of them recruits the follower.
	}
	for _, n := range members {
		n.Kill()
		must(t, errors.Join(os.RemoveAll(n.Dir), n.Restart()))
	}
	recoverAll(t, c)
}

func TestALockedShardIsNotSaidToTakeWrites(t *testing.T) {
	t.Parallel()
	t.Run("its nodes run on", func(t *testing.T) { recoverALockedShard(t, false) })
	t.Run("they restart, and have the lock only on their disks", func(t *testing.T) { recoverALockedShard(t, true) })
}

func recoverALockedShard(t *testing.T, restart bool) {
	t.Parallel()
	c := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: shards})
	l := &lab{Cluster: c, t: t}
	router, err := route.Dial(t.Context(), c.Addrs(), route.Options{})
	must(t, err)
	defer router.Close()
	lock := shard.Write{Ops: []shard.Op{{Kind: shard.OpPut, Key: shard.RestoreLock(0, shards), Value: []byte("{}")}}}
	if got := router.Do(t.Context(), &wire.Request{Verb: wire.Change, Write: lock, Restoring: true}, route.Plan{Timeout: patience}); got.Err != nil {
		t.Fatal(got.Err)
	}
	if restart {
		c.Controls[0].Kill()
		for _, n := range c.Nodes {
			n.Terminate()
		}
		for _, n := range c.Nodes {
			must(t, n.Restart())
		}
		l.await("every copy", func() bool {
			answers := l.survey()
			return !slices.ContainsFunc(c.Nodes, func(n *devcluster.Node) bool { return answers.Copy(n.ID, 0) == nil })
		})
	}
	l.wipe(c.Controls[0])
	l.advised()
	out, err := l.cascade("recover", "--no-other-nodes")
	if err != nil || !strings.Contains(out, "taking writes: 3.") || !strings.Contains(out, "refusing writes: 1, since "+wire.Restoring) {
		t.Errorf("got %v, and:\n%s", err, out)
	}
}

func TestOneShardGoesOnWithoutAMemberAfterALossOfPower(t *testing.T) {
	t.Parallel()
	c := filled(t)
	checkEverywhere(t, c)
	at, err := dial(t, c).Locate(t.Context(), 0)
	must(t, err)
	for _, n := range c.Nodes {
		n.Pause()
	}
	for _, n := range c.Nodes {
		must(t, n.CutPower())
	}
	for _, n := range c.Nodes {
		if n.ID != at.Secondaries[1] {
			must(t, n.Restart())
		}
	}
	options := rescue.Options{Control: c.ControlAddrs, Shards: []shard.ID{0}, Wait: patience}
	var shown strings.Builder
	for deadline := time.Now().Add(patience); !strings.Contains(shown.String(), "promote "+string(at.Primary)); {
		shown.Reset()
		options.Out = &shown
		if _, err := rescue.Run(t.Context(), options); time.Now().After(deadline) {
			t.Fatalf("got %q, %v", &shown, err)
		}
	}
	if strings.Count(shown.String(), "promote ") != 1 {
		t.Errorf("two ways were shown for one shard:\n%s", &shown)
	}
	options.Confirmed = true
	if outcome, err := rescue.Run(t.Context(), options); err != nil || outcome.Proposed != 1 {
		t.Errorf("got %+v, %v", outcome, err)
	}
}

func TestACopiedClusterIsAdopted(t *testing.T) {
	t.Parallel()
	original := filled(t)
	original.Stop()
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(original.Dir)))
	c, err := devcluster.Start(t.Context(), devcluster.Options{Binary: devclustertest.Binary(t), Dir: dir})
	must(t, err)
	defer c.Stop()
	recoverAll(t, c)
}
