package dashboard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAGoClientsWaitShows(t *testing.T) {
	c := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	router, err := route.Dial(t.Context(), c.Addrs(), route.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer router.Close()
	node := c.Nodes[2]
	ask := func(timeout time.Duration) *route.Error {
		return router.Do(t.Context(), &wire.Request{Verb: wire.Locate}, route.Plan{Node: node.ID, Timeout: timeout}).Err
	}
	if err := ask(patience); err != nil {
		t.Fatal(err)
	}
	node.Pause()
	_ = ask(time.Second)
	router.Close() // Further bytes would make the wait look shorter.
	time.Sleep(wire.LongWait)
	node.Resume()
	await(t, c.Nodes[0].URL+"/api/overview", func(o Overview) bool {
		return slices.ContainsFunc(o.Problems, func(p Problem) bool { return strings.Contains(p.What, "waited") && strings.Contains(p.Where, "n2") })
	})
}
