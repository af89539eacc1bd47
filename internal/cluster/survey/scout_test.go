package survey

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestOnlyLastingLoadOrSizeGainsWeight(t *testing.T) {
	const shards, usual = 16, 10_000
	layout := &placement.Layout{
		Nodes: []placement.Node{{ID: "a"}}, Groups: []placement.Group{{Nodes: []shard.NodeID{"a"}}}, Homes: make([]placement.Home, shards),
	}
	s := NewScout(layout, nil)
	defer s.Close()
	s.nodes["a"] = new(sighting)
	now, totals, sizes := time.Now(), wire.Traffic{Reads: make([]uint64, shards), Writes: make([]uint64, shards)}, map[shard.ID]uint64{}
	for id := range shard.ID(shards) {
		totals.Shards = append(totals.Shards, id)
	}
	// serve gives the first shard this many times the usual reads for a while.
	serve := func(d time.Duration, heat uint64) ([]float64, bool) {
		for range d / time.Second {
			reads := make([]uint64, shards)
			for id := range reads {
				reads[id] = totals.Reads[id] + usual
			}
			reads[0] += (heat - 1) * usual
			now, totals.Period, totals.Reads = now.Add(time.Second), totals.Period+time.Second, reads
			s.take(s.nodes["a"], &wire.Pulse{Traffic: totals, Sizes: sizes})
			s.weigh(now)
		}
		return s.Weights()
	}
	serve(time.Second, 100)
	if weights, _ := serve(20*time.Second, 1); weights[0] > 1.2 {
		t.Errorf("a burst at the first look left the weight %.2f", weights[0])
	}
	serve(40*time.Second, 1)
	if weights, seasoned := serve(20*time.Second, 100); weights[0] > 1.2 || seasoned {
		t.Errorf("a hot spell gave the weight %.2f (seasoned: %t)", weights[0], seasoned)
	}
	if weights, seasoned := serve(loadMemory, 100); weights[0] < 3 || !seasoned {
		t.Errorf("lasting heat gave the weight %.2f (seasoned: %t)", weights[0], seasoned)
	}
	sizes[1] = 1 << 30
	if weights, _ := serve(time.Second, 100); weights[1] < 3*weights[2] {
		t.Errorf("a large shard weighs %.2f, and an empty one %.2f", weights[1], weights[2])
	}
}

func TestAScoutTimesANodeFromItsLastNewCopy(t *testing.T) {
	seen := &sighting{askedAt: time.Now()}
	s := &Scout{nodes: map[shard.NodeID]*sighting{"a": seen}}
	for i, step := range []struct {
		serving []shard.ID
		want    time.Duration
	}{{nil, 0}, {nil, time.Minute}, {[]shard.ID{0}, 0}, {[]shard.ID{0}, time.Minute}, {[]shard.ID{1}, 0}} {
		seen.askedAt = seen.askedAt.Add(time.Minute)
		if s.take(seen, &wire.Pulse{Copies: []wire.AlikeCopies{{Shards: step.serving, Serving: true}}}); s.SinceGain("a") != step.want {
			t.Errorf("answer %d: got %v, want %v", i, s.SinceGain("a"), step.want)
		}
	}
}

func TestAShardWeighsWhatItCostsAFollowerOfTheBusiestRegion(t *testing.T) {
	layout := &placement.Layout{Homes: []placement.Home{{Group: 0}, {Group: 1}}, Groups: make([]placement.Group, 2)}
	s := &Scout{layout: layout, nodes: map[shard.NodeID]*sighting{}, sizes: make([]float64, 2)}
	// Both shards get 6,000 reads a second, on as many nodes. Most of the second's are in the region with one.
	for i, reads := range []float64{2000, 2000, 2000, 500, 500, 5000} {
		node := placement.Node{ID: shard.NodeID(rune('a' + i)), Region: []shard.Region{"large", "large", "small"}[i%3]}
		layout.Nodes, layout.Groups[i/3].Nodes = append(layout.Nodes, node), append(layout.Groups[i/3].Nodes, node.ID)
		s.nodes[node.ID] = &sighting{rates: map[shard.ID]rate{shard.ID(i / 3): {reads: reads}}}
	}
	if rates := s.shardRates(); rates[1] != 2.5*rates[0] {
		t.Errorf("the shards have the loads %v", rates)
	}
}

func TestAScoutTurnsTimesIntoAUseAndStartsAgainAfterARestart(t *testing.T) {
	var seen sighting
	times := wire.ProcessorTimes{Processors: "p", Count: 2, Lived: time.Hour, Ran: time.Minute, Worked: time.Hour}
	seen.takeTimes(times)
	times.Lived, times.Ran, times.Queued = times.Lived+2*time.Second, times.Ran+time.Second, 4*time.Second
	times.Worked, times.Stolen = times.Worked+2*time.Second, time.Second
	seen.takeTimes(times)
	if want := (placement.ProcessorUse{Processors: "p", Count: 2, Ran: 0.5, Queued: 2, Taken: 0.75, Stolen: 0.25}); seen.use == nil || *seen.use != want {
		t.Fatalf("got %+v, want %+v", seen.use, want)
	}
	times.Lived = time.Second
	if seen.takeTimes(times); seen.use != nil {
		t.Errorf("after a restart, got %+v", seen.use)
	}
}

func TestAMachineThatStaysFullIsAWarning(t *testing.T) {
	s := New(&placement.Layout{Nodes: []placement.Node{{ID: "a"}, {ID: "b"}}})
	s.Add(&wire.NodeStatus{Node: "a", Fullness: 0.55})
	s.Add(&wire.NodeStatus{Node: "b", Fullness: 0.65})
	problems := s.Problems()
	if len(problems) != 1 || problems[0].Severity != Warning || len(problems[0].Nodes) != 1 || problems[0].Nodes[0] != "b" {
		t.Errorf("got %+v", problems)
	}
}
