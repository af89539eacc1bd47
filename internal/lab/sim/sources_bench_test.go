package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// BenchmarkOneMachinesFault runs a group of 63 nodes on 24 machines in six regions. It reports
// the excess lag of one region's other followers over 8 s of a fault, and the whole group's traffic.
func BenchmarkOneMachinesFault(b *testing.B) {
	const near, far = "eu-west", "ap-southeast"
	const pause, slow, capped = "pause @X", "delay @X * 120ms", "uplink @X 2 all"
	for _, f := range []struct{ name, region, victim, fault string }{
		{"none", near, "", ""},
		{"head-pauses", near, "head", pause}, {"head-pauses", far, "head", pause},
		{"head-slows", near, "head", slow}, {"head-slows", far, "head", slow},
		{"head-capped", near, "head", capped}, {"head-capped", far, "head", capped},
		{"secondary-pauses", near, "b", pause}, {"secondary-pauses", far, "b", pause},
		{"primary-pauses", near, "a", pause}, {"primary-pauses", far, "a", pause},
	} {
		b.Run(f.name+"/"+f.region, func(b *testing.B) {
			for b.Loop() {
				s := &story{}
				if err := s.begin(strings.Fields("cluster nodes=63 regions=6 hosts=4 shards=2"), 1, nil); err != nil {
					b.Fatal(err)
				}
				s.play(strings.Fields("load 8ms 2500"), nil)
				s.advance(2 * time.Second)
				s.mark()
				victim := shard.NodeID(f.victim)
				if f.victim == "head" {
					victim = s.layout.Neighbours(0, s.named(f.region)[0].ID)[0]
				}
				if f.fault != "" {
					s.play(strings.Fields(strings.Replace(f.fault, "X", string(victim), 1)), nil)
				}
				s.reportLag(b, slices.DeleteFunc(s.named(f.region), func(n *node) bool { return n.Host == s.layout.HostOf(victim) }))
			}
		})
	}
}

func (s *story) reportLag(b *testing.B, followers []*node) {
	const watched = 8 * time.Second
	t, seen := s.truths[0], make([]int, len(followers))
	for i := range seen {
		seen[i] = len(t.timeline)
	}
	var lags []time.Duration
	s.await(watched, watchStep, func() bool {
		for i, n := range followers {
			for ; seen[i] < len(t.timeline) && t.timeline[seen[i]].position <= n.disk.states[0].point.Position; seen[i]++ {
				lags = append(lags, s.now.sub(t.timeline[seen[i]].at)-s.delay(world.Regions[0], n.Region))
			}
		}
		return false
	})
	for i := range followers { // What has yet to arrive is at least this late.
		for _, c := range t.timeline[seen[i]:] {
			lags = append(lags, s.now.sub(c.at)-s.delay(world.Regions[0], followers[i].Region))
		}
	}
	if s.err != nil {
		b.Fatal(s.err)
	}
	slices.Sort(lags)
	b.ReportMetric(lags[len(lags)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(lags[len(lags)-1].Seconds()*1000, "worst-ms")
	b.ReportMetric(float64(s.network.frames-s.marked.frames)/watched.Seconds(), "frames/s")
	b.ReportMetric(s.imported(followers[0].Region), "imported")
}

func (s *story) imported(region shard.Region) float64 {
	bytes := 0
	for _, l := range slices.Concat(s.network.links...) {
		if l.to.Region == region && l.from.Region != region {
			bytes += l.bytes
		}
	}
	return float64(bytes) / float64(s.committedBytes-s.marked.committed)
}
