package survey_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
)

func TestAScoutHearsOfEachGroupThroughOneNodeAndStillFindsAnyThatIsSilent(t *testing.T) {
	t.Parallel()
	c := devclustertest.Start(t, devcluster.Options{Nodes: 8, Followers: 1, Shards: 2, Secure: true})
	router, err := route.Dial(t.Context(), c.Addrs(), route.Options{Credentials: c.Credentials})
	if err != nil {
		t.Fatal(err)
	}
	defer router.Close()
	layout := router.Layout()
	scout := survey.NewScout(layout, c.Credentials)
	defer scout.Close()
	await := func(what string, holds func() bool) {
		t.Helper()
		for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
			if scout.Look(layout); time.Now().After(deadline) {
				t.Fatalf("the scout never %s; it has dialled %d nodes", what, scout.Dialled())
			}
		}
	}
	hearsAllThroughFew := func() bool {
		return scout.Dialled() <= len(layout.Groups) && !slices.ContainsFunc(c.Nodes, func(n *devcluster.Node) bool { return !scout.Answered(n.ID) })
	}
	await("hears of all nodes through a few", hearsAllThroughFew)

	first, second := layout.Groups[0].Nodes, layout.Groups[1].Nodes
	asked, other := c.Node(first[len(first)-1]), c.Node(second[0])
	devcluster.PauseTogether(asked.Process, other.Process)
	await("finds just the paused nodes silent", func() bool {
		return !slices.ContainsFunc(c.Nodes, func(n *devcluster.Node) bool { return (scout.Silence(n.ID) > 0) != (n == asked || n == other) })
	})
	asked.Resume()
	other.Resume()
	await("goes back to a few connections", hearsAllThroughFew)
}
