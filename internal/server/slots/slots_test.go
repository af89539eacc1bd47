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
		w.maps[n.ID] = New(t.Context(), Options{Self: n.ID, Unlisted: n, Layout: w.layout.Load, Now: now, Fed: func() bool { return false }, Probe: func(ctx context.Context, to shard.NodeID) error {
			_, deaf := w.cutOff.Load(to)
			if _, mute := w.cutOff.Load(n.ID); (deaf || mute) && !w.layout.Load().SameHost(n.ID, to) {
				<-ctx.Done()
			}
			return ctx.Err()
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
				if _, elsewhere := w.maps[r.Owner.ID].Refer(shard.Slot(slot), now()); elsewhere || n.Region != "c" && !slices.Contains(layout.Holders(id), r.Owner.ID) {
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

func TestANodeThatIsCutOffNamesTheOwnersThatTheOthersDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		cut := w.maps[w.maps["n00"].Ranges()[0].Owner.ID]
		if cut.CutOff() {
			t.Fatal("a node that reaches the others is cut off")
		}
		w.cutOff.Store(cut.opts.Self, true)
		time.Sleep(verdictLife + probeEvery)
		if own, others := cut.Ranges(), w.maps["n01"].Ranges(); !cut.CutOff() || !slices.Equal(own, others) {
			t.Errorf("it names %v, and the others %v", own, others)
		}
		time.Sleep(verdictLife + probeTimeout)
		cut.opts.Fed = func() bool { return true }
		if cut.CutOff() {
			t.Error("a node that gets proofs is cut off")
		}
	})
}

func TestAMachineThatIsCutOffSendsItsClientsToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, layout, machine := newWorld(t), newLayout(), []shard.NodeID{"n00", "n01", "n02"}
		for i, id := range machine {
			layout.Nodes[i].Host = "big"
			w.cutOff.Store(id, true)
		}
		w.layout.Store(layout)
		for _, r := range w.maps["n00"].Ranges() {
			if slices.Contains(machine, r.Owner.ID) {
				t.Fatalf("it names %s", r.Owner.ID)
			}
		}
		time.Sleep(verdictLife + probeTimeout)
	})
}

func TestNodesWithDifferentLayoutsDoNotSendAClientToAndFro(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		early, late, moved := newWorld(t), newWorld(t), newLayout()
		moved.Homes[0].Group = 1
		from := early.maps[early.maps["n00"].Ranges()[0].Owner.ID]
		early.layout.Store(moved)
		for range 2 {
			to, _ := from.Refer(0, now())
			if !slices.Contains(moved.Holders(0), to.ID) {
				t.Fatalf("the client was sent to %q", to.ID)
			}
			if back, _ := late.maps[to.ID].Refer(0, now()); back.ID != from.opts.Self {
				t.Fatalf("the node with the old layout names %q", back.ID)
			}
			if _, again := from.Refer(0, now()); again {
				t.Error("the client is sent away again")
			}
			time.Sleep(referEvery)
		}
	})
}

func TestARemovedNodeNamesTheOwnersOfItsRegion(t *testing.T) {
	w, layout := newWorld(t), newLayout()
	first, alone := layout.Nodes[0], layout.Nodes[12]
	layout.Nodes, layout.Groups[0].Nodes = layout.Nodes[1:12], layout.Groups[0].Nodes[1:6]
	w.layout.Store(layout)
	if got, want := w.maps[first.ID].Ranges(), w.maps["n01"].Ranges(); !slices.Equal(got, want) {
		t.Errorf("it names %v, and its neighbour %v", got, want)
	}
	if got := w.maps[alone.ID].Ranges(); len(got) != 1 || got[0].Owner != alone {
		t.Errorf("the last node of a region names %v", got)
	}
}
