package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestLocateFailsIfNoNodeOfTheShardAnswers(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 6, Followers: devcluster.NoFollowers, Shards: 2})
	router, err := route.Dial(t.Context(), []string{cluster.Addr()}, route.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer router.Close()
	id, seed := shard.Of([]byte("k"), 2), ""
	for _, node := range cluster.Nodes {
		if slices.Contains(router.Layout().Holders(id), node.ID) {
			node.Kill()
		} else {
			seed = node.Addr
		}
	}
	var out strings.Builder
	root := newRootCommand()
	root.SetArgs([]string{"locate", "k", "--json", "--timeout", "20s", "--addr", seed})
	root.SetOut(&out)
	if err := root.ExecuteContext(t.Context()); !strings.Contains(fmt.Sprint(err), "none of the 3 nodes") || out.Len() > 0 {
		t.Errorf("got %v and %q", err, &out)
	}
}
