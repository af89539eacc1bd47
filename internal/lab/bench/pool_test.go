package bench

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAPooledCrowdMakesEveryRequestAndReportsItsRealHopsApart(t *testing.T) {
	opts := crowdLoad(Plain)
	opts.Pooled, opts.WriteRate, opts.ReadRate, opts.Duration = 0.8, 500, 2000, time.Second
	r := mustRun(t, new(fakeCluster).start(t, 4), opts)
	if !r.Passed || math.Abs(r.Hop.Share-0.2) > 0.06 || r.Hop.FramesPerRead == 0 {
		t.Fatalf("problems %q, and the hop %+v", r.Problems, r.Hop)
	}
	for name, pair := range map[string][2]Traffic{"reads": {r.Hop.Reads, r.Reads}, "writes": {r.Hop.Writes, r.Writes}} {
		if hop, all := pair[0].Latency.Count, pair[1].Latency.Count; hop < all/12 || hop > all/3 {
			t.Errorf("%d of %d %s took the real hop", hop, all, name)
		}
	}
	var out strings.Builder
	if r.Print(&out); !strings.Contains(out.String(), "% of the requests went through gateways") {
		t.Error(out.String())
	}
}

func TestWrongAnswersToPooledReadsFailTheRun(t *testing.T) {
	opts := crowdLoad(Plain)
	opts.Pooled, opts.Scratch = 0.999999, true
	corrupt := func(_ *fakeShard, req *wire.Request, answer *wire.Response) {
		if req.Verb == wire.Get && len(answer.Rows) == 1 {
			answer.Rows[0].Value = []byte("never written to this key")
		}
	}
	opts.WriteRate = 0 // So no lag is sampled, and nothing is read back.
	if r := mustRun(t, (&fakeCluster{lie: corrupt}).start(t, 2), opts); r.Passed || r.Wrong.Count < r.Reads.Answered {
		t.Fatalf("passed %v with %d wrong answers of %d", r.Passed, r.Wrong.Count, r.Reads.Answered)
	}
}

func TestPooledPartsGiveEachFollowerAboutOneStream(t *testing.T) {
	for _, c := range []struct{ nodes, shards, parts, mostGroups int }{{63, 86, 1, 1}, {252, 344, 2, 4}, {3000, 4096, 40, 17}} {
		whole := fleetOf(t, c.nodes, c.shards)
		surveyed, portion := map[shard.NodeID]int{}, 0.0
		streams, loads := map[placement.GroupID]int{}, map[placement.GroupID]float64{}
		for _, region := range regionsOf(whole.Nodes) {
			for part := 1; part <= c.parts; part++ {
				own, err := Share{Region: region, Part: part, Parts: c.parts}.scope(whole, true)
				if err != nil || own.groups() > c.mostGroups {
					t.Fatalf("part %d of %d has %d groups: %v", part, c.parts, own.groups(), err)
				}
				for _, n := range own.nodes {
					surveyed[n.ID]++
				}
				portion += own.portion
				for id, g := range own.layout.EachGroup {
					streams[id] += min(len(g.Nodes), 1) * own.standIns(region)
				}
				for _, id := range own.shards {
					loads[whole.Homes[id].Group] += own.portion / float64(len(own.shards))
				}
			}
		}
		if len(surveyed) != c.nodes || math.Abs(portion-1) > 1e-9 {
			t.Errorf("the parts survey %d of %d nodes, and make %v of the load", len(surveyed), c.nodes, portion)
		}
		for id, g := range whole.EachGroup {
			perFollower, load := float64(streams[id])/float64(len(g.Nodes)-3), loads[id]*float64(len(whole.Groups))
			if perFollower < 0.9 || perFollower > 1.4 || math.Abs(load-1) > 0.05 {
				t.Errorf("with %d nodes, group %d has %.2f streams a follower, and %.2f times the mean load", c.nodes, id, perFollower, load)
			}
		}
	}
}

func TestTheDataComesInRoundsOfAboutOneSize(t *testing.T) {
	const size = 256 << 10
	opts, own := Options{Workload: Plain, Keys: 10_000, ValueBytes: 200}, wholeScope(fleetOf(t, 63, 86))
	l := &Load{opts: opts, scope: own, workload: newPlain(opts, own), samples: make([]item, 86)}
	stored := map[slot]bool{}
	for round, bytes := range l.rounds(size) {
		for _, b := range round {
			bytes -= b.bytes
			for _, row := range b.rows {
				stored[row.slot] = true
			}
		}
		if bytes != 0 || len(round) > 2*86 {
			t.Fatalf("a round has %d batches, and %d bytes that it does not count", len(round), -bytes)
		}
	}
	if len(stored) != opts.Keys {
		t.Errorf("the rounds have %d of %d keys", len(stored), opts.Keys)
	}
	for _, bytes := range l.rounds(size) {
		if bytes > size+batchBytes {
			t.Errorf("a round has %d bytes", bytes)
		}
	}
}
