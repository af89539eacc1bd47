package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// surroundings is a router for which the node n0 always answers.
type surroundings struct {
	regions  string // A letter for each node.
	readable []shard.ID
	heard    shard.NodeID
	others   error // What comes of a call to any other node.
	noStore  bool  // n0 cannot reach the control store.
	cutOff   bool
}

func (s surroundings) Do(_ context.Context, req *wire.Request, plan route.Plan) route.Result {
	switch {
	case req.Verb == wire.Listen && !slices.Contains(s.readable, req.Shard):
		return route.Result{Err: &route.Error{Refusal: *wire.Refuse(wire.Stale, "no proof")}}
	case plan.Node != "" && plan.Node != "n0" && plan.Node != s.heard:
		return route.Result{Err: &route.Error{Refusal: *wire.Refuse(wire.Unavailable, "no answer"), Cause: s.others}}
	case req.Verb == wire.Inspect:
		var result route.Result
		result.Response.Document, _ = json.Marshal(wire.NodeStatus{Store: wire.StoreStatus{Cut: s.noStore}})
		return result
	}
	return route.Result{Node: "n0"}
}

// seemCutOff returns a gateway's verdict after a minute in them.
func (s surroundings) seemCutOff(t *testing.T) (cutOff bool) {
	synctest.Test(t, func(t *testing.T) {
		layout := &placement.Layout{Homes: make([]placement.Home, 4)}
		for i, region := range s.regions {
			layout.Nodes = append(layout.Nodes, placement.Node{ID: shard.NodeID(fmt.Sprint("n", i)), Host: fmt.Sprint("h", i), Region: shard.Region(region)})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		watch := &touch{router: s, layout: func() *placement.Layout { return layout }, region: "a"}
		watch.follow(ctx)
		cutOff = watch.cutOff()
	})
	return cutOff
}

func TestAnOutageIsToldFromACut(t *testing.T) {
	for name, s := range map[string]surroundings{
		"with one node":                  {regions: "aaaa", cutOff: true},
		"with its region":                {regions: "aabc", heard: "n1", cutOff: true},
		"every shard is down":            {regions: "aaaa", heard: "n1"},
		"every shard is down everywhere": {regions: "aabc", heard: "n3"},
		"the other nodes have crashed":   {regions: "aabc", others: syscall.ECONNREFUSED},
		"its region still serves one":    {regions: "aabc", readable: []shard.ID{2}},
		"there is only one machine":      {regions: "a"},
		"with two machines of eight":     {regions: "aaaaaaaa", heard: "n1", noStore: true, cutOff: true},
		"with two machines of four":      {regions: "aaaa", heard: "n1", noStore: true, cutOff: true},
		"with two regions of five":       {regions: "abcde", heard: "n1", noStore: true, cutOff: true},
		"the store is down too":          {regions: "aaa", heard: "n1", noStore: true},
		"its side still serves one":      {regions: "aaaaaaaa", heard: "n1", noStore: true, readable: []shard.ID{2}},
	} {
		if s.seemCutOff(t) != s.cutOff {
			t.Errorf("%s: it takes itself for cut off: %v", name, !s.cutOff)
		}
	}
}

func TestAGatewayThatIsCutOffWithANodeIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	url := "http://" + start(t, Options{Seeds: cluster.Addrs(), HTTPListen: "127.0.0.1:0", MaxAge: shard.MaxAge}).HTTP + "/readyz"
	for _, n := range cluster.Nodes[:3] {
		n.Pause()
	}
	eventually(t, "/readyz failed", func() bool {
		status, body := fetch(url)
		return status == http.StatusServiceUnavailable && strings.Contains(body, "cut off")
	})
	for _, n := range cluster.Nodes[:3] {
		n.Resume()
	}
	eventually(t, "/readyz passed again", func() bool {
		status, _ := fetch(url)
		return status == http.StatusOK
	})
}
