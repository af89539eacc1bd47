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
