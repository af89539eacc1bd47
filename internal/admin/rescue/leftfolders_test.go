package rescue_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestFollowersThatReturnToOldFoldersDoNotVouchForARestoredStore(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "left-folders-vouch-for-a-restored-store", "the confirmed write is gone")
	l := &lab{Cluster: devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 1, SyncSets: 1}), t: t}
	// Each request has a client of its own, which has seen no later position.
	ask := func(request func(context.Context, *cascade.Client) error) bool {
		ctx, cancel := context.WithTimeout(t.Context(), takeoverTime)
		defer cancel()
		client, err := cascade.Dial(ctx, strings.Join(l.Addrs(), ","), cascade.Options{Credentials: l.ClientCredentials()})
		if err != nil {
			return false
		}
		defer client.Close()
		return request(ctx, client) == nil
	}
	put := func(value string) {
		l.await("a write", func() bool {
			return ask(func(ctx context.Context, c *cascade.Client) error {
				_, err := c.Put(ctx, "k", []byte(value))
				return err
			})
		})
	}
	caughtUp := func() bool {
		s := l.survey()
		return !slices.ContainsFunc(l.Nodes, func(n *devcluster.Node) bool { return s.Status[n.ID] == nil || !s.Status[n.ID].Store.Intact })
	}
	put("old")
	l.await("every node to have caught up", caughtUp)
	members := shard.Nodes(l.survey().Config(0).Members)
	a, b := l.Node(members[0]), l.Node(members[1])
	moveFollowers := func(from, to string) {
		for _, n := range l.Nodes {
			if !slices.Contains(members, n.ID) {
				n.Terminate()
				n.Argv[slices.Index(n.Argv, n.Dir+from)] = n.Dir + to
				defer func() { must(t, n.Restart()) }()
			}
		}
	}
	restore := l.backUp(l.Controls[0])
	moveFollowers("", "-other")
	l.await("the other folders to have caught up", caughtUp)
	time.Sleep(takeoverTime) // Every node vouches.
	a.Kill()
	b.Kill()
	put("new")

	for _, n := range l.Nodes {
		n.Kill()
	}
	restore(true)
	moveFollowers("-other", "")
	must(t, errors.Join(a.Restart(), b.Restart()))
	for range 2 {
		if ask(func(ctx context.Context, c *cascade.Client) error {
			item, err := c.Get(ctx, "k")
			if err == nil && string(item.Value) != "new" {
				bug.Errorf("the confirmed write is gone, and the key holds %q", item.Value)
			}
			return err
		}) {
			return
		}
	}
}
