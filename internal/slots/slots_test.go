package slots

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

const testShards = 47

// now follows the time of a synctest bubble.
func now() shard.Instant { return shard.Instant(time.Now().UnixNano()) }

// newLayout has two groups. Regions a and b have three nodes of each, and c has one of the first.
func newLayout() *placement.Layout {
	l := &placement.Layout{Groups: make([]placement.Group, 2), Homes: make([]placement.Home, testShards)}
	for i := range 13 {
		n := placement.Node{ID: shard.NodeID(fmt.Sprintf("n%02d", i)), Region: shard.Region(rune('a' + i/6)), Host: fmt.Sprint("h", i)}
		l.Nodes, l.Groups[i%2].Nodes = append(l.Nodes, n), append(l.Groups[i%2].Nodes, n.ID)
	}
	for id := range l.Homes {
		l.Homes[id].Group = placement.GroupID(id % 2)
	}
	return l
}

// world is maps that share a layout, and whose probes reach all but the cut-off nodes.
type world struct {
	layout atomic.Pointer[placement.Layout]
	cutOff sync.Map
	maps   map[shard.NodeID]*Map
}

func newWorld(t *testing.T) *world {
	w := &world{maps: map[shard.NodeID]*Map{}}
	w.layout.Store(newLayout())
	for _, n := range w.layout.Load().Nodes {
		w.maps[n.ID] = New(t.Context(), Options{Self: n.ID, Layout: w.layout.Load, Now: now, Probe: func(ctx context.Context, to shard.NodeID) bool {
			_, deaf := w.cutOff.Load(to)
			if _, mute := w.cutOff.Load(n.ID); deaf || mute {
				<-ctx.Done()
			}
			return ctx.Err() == nil
		}})
	}
	return w
}

func TestNodesOfARegionAgreeOnOwnersInIt(t *testing.T) {
	w := newWorld(t)
	layout := w.layout.Load()
	for _, n := range layout.Nodes {
		next := 0
		for _, r := range w.maps[n.ID].Ranges() {
			if r.First != next || r.Owner.Region != n.Region {
				t.Fatalf("%s gave %+v after slot %d", n.ID, r, next-1)
			}
			for _, slot := range []int{r.First, r.Last} {
				id := shard.ID(slot * testShards / shard.MaxShards)
				if w.maps[r.Owner.ID].Owner(id) != r.Owner || n.Region != "c" && !slices.Contains(layout.Holders(id), r.Owner.ID) {
					t.Errorf("%s named %s for shard %d", n.ID, r.Owner.ID, id)
				}
			}
			next = r.Last + 1
		}
		if next != shard.MaxShards {
			t.Errorf("%s covers %d slots", n.ID, next)
		}
	}
}

// While a stand-in serves a shard, no node may read it behind the primary.
func TestNobodyReadsBehindAStandIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		first := w.maps["n00"].Owner(0).ID
		watch := func(span time.Duration) (standIn, quick bool) {
			for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				standIn = false
				for _, id := range []shard.NodeID{"n00", "n02", "n04"} {
					if id != first && w.maps[id].Owner(0).ID == id {
						if standIn = true; w.maps[id].MaxAge(0, now()) > 0 {
							t.Fatalf("the stand-in %s reads behind the primary", id)
						}
					}
				}
				if quick = w.maps[first].MaxAge(0, now()) > 0; quick && standIn {
					t.Fatal("the first reads behind the primary while another stands in")
				}
			}
			return standIn, quick
		}
		want := func(when string, span time.Duration, standIn, quick bool) {
			if s, q := watch(span); s != standIn || q != quick {
				t.Fatalf("%s: stand-in %v, quick reads %v", when, s, q)
			}
		}
		want("at first", 2*settleTime, false, true)
		w.cutOff.Store(first, true)
		want("cut off", 2*settleTime, true, false)
		w.cutOff.Delete(first)
		want("just back", settleTime-probeEvery, false, false)
		want("back", settleTime, false, true)
		moving := newLayout()
		moving.Homes[0].Move = placement.Move{Stage: placement.Copying, Other: 1}
		w.layout.Store(moving)
		want("during a move", 2*settleTime, false, false)
	})
}

func TestNodesWithDifferentLayoutsDoNotSendAClientToAndFro(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		early, late, moved := newWorld(t), newWorld(t), newLayout()
		moved.Homes[0].Group = 1
		from := early.maps[early.maps["n00"].Owner(0).ID]
		if !from.First(0) {
			t.Fatal("the owner is not first")
		}
		early.layout.Store(moved)
		if to := from.Owner(0).ID; late.maps[to].Owner(0).ID != to {
			t.Errorf("%s sends the client to %s, which sends it on", from.opts.Self, to)
		}
		time.Sleep(probeTimeout)
		if to := from.Owner(0).ID; !slices.Contains(moved.Holders(0), to) {
			t.Errorf("the client stays on %s", to)
		}
	})
}
