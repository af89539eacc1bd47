package main

import (
	"context"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
)

func TestASurveyGoesByTheNewestLayout(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Spares: 3, Shards: 2, Secure: true})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	options := route.Options{Credentials: cluster.Credentials}
	first, err := route.Dial(ctx, cluster.Addrs(), options)
	if err != nil {
		t.Fatal(err)
	}
	old := first.Layout()
	first.Close()
	if err := cluster.Grow(); err != nil {
		t.Fatal(err)
	}
	operator{t, cluster}.run(ctx, "rebalance", "At rest: 2 groups")
	for {
		router := route.New(old, options)
		summary := survey.UnderNewest(ctx, router, survey.All).Summarise()
		if router.Close(); !summary.HasOutage() {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("got %+v", summary)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestUndrainDoesNotCallAStoppedNodeInService(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Secure: true})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	o := operator{t, cluster}
	o.run(ctx, "remove n3", "Removed")
	cluster.Nodes[3].Terminate()
	o.run(ctx, "undrain n3", "there is no answer from node n3")
	o.run(ctx, "rebalance", "At rest: 1 group")
	if err := cluster.Nodes[3].Restart(); err != nil {
		t.Fatal(err)
	}
	devclustertest.WaitReady(t, cluster)
	o.run(ctx, "undrain n3", "In service: node n3.")
}

func TestTheFirstCommandSeesAFrozenControlStore(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"status", "waves"} {
		t.Run(command, func(t *testing.T) {
			cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Secure: true})
			cluster.Controls[0].Pause()
			defer cluster.Controls[0].Resume()
			operator{t, cluster}.run(t.Context(), command, "cannot reach a majority of the control store")
		})
	}
}
