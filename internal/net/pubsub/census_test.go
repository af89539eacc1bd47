//go:build !race

package pubsub

import (
	"context"
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// knowingNodes gives what each node knows, or nil for one that does not answer.
type knowingNodes func(shard.NodeID) []wire.Listener

func (k knowingNodes) Do(_ context.Context, _ *wire.Request, plan route.Plan) (r route.Result) {
	known := k(plan.Node)
	if known == nil {
		time.Sleep(plan.Timeout)
		return route.Result{Err: refuse(wire.Unavailable, "no answer")}
	}
	r.Response.Document, _ = json.Marshal(known)
	return r
}

func TestACensusCountsEachListenerOnceWhereverItHasMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		having := func(id wire.ListenerID, version wire.InterestVersion, n int) wire.Listener {
			return wire.Listener{ID: id, Version: version, Audiences: []wire.Audience{{Plain: n, Sharded: 100}}}
		}
		began := time.Now()
		census := Census{Hub: NewHub(Options{Shards: 1}), Holders: func(shard.ID) []shard.NodeID { return []shard.NodeID{"a", "b", "frozen"} }}
		census.Router = knowingNodes(func(node shard.NodeID) []wire.Listener {
			switch {
			case node == "a":
				return []wire.Listener{having(1, 3, 50), having(2, 1, 2), having(4, 1, 50)}
			case node == "b" && time.Since(began) < moveTime-time.Millisecond:
				return []wire.Listener{having(1, 4, 1), {ID: 4, Version: 2}}
			case node == "b": // The frozen node's listener has arrived.
				return []wire.Listener{having(1, 4, 1), {ID: 4, Version: 2}, having(3, 9, 4)}
			}
			return nil
		})
		for _, longest := range []time.Duration{moveTime, countPatience} {
			asked := time.Now()
			if counts, bad := census.Count(t.Context(), []shard.Channel{{Name: "room"}}); bad != nil || counts[0] != 7 || time.Since(asked) > longest {
				t.Errorf("got %v and %v after %v", counts, bad, time.Since(asked))
			}
		}
		census.Router = knowingNodes(func(shard.NodeID) []wire.Listener { return nil })
		if counts, bad := census.Count(t.Context(), []shard.Channel{{Name: "room"}}); bad == nil {
			t.Errorf("nodes that are cut off gave %v", counts)
		}
	})
}
