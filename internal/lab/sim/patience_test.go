package sim

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
)

// afterHiccups begins a story in which a node has earned about half a second of slack.
func afterHiccups(node string) string {
	return "cluster nodes=9 regions=3\nload 20ms\n" + strings.Repeat("pause "+node+"\nadvance 130ms\nresume "+node+"\nadvance 290ms\n", 8)
}

func TestSlackAndPatienceOverlapAcrossRegions(t *testing.T) {
	for node, gap := range map[string]string{"a": "1250ms", "b": "950ms"} {
		t.Run(node, func(t *testing.T) {
			tell(t, afterHiccups(node)+"mark\npause "+node+"\nadvance 2s\nexpect gap<"+gap)
		})
	}
}

func TestAStallOfThreeTimesTheUsualChangesNoSyncSet(t *testing.T) {
	for _, node := range []string{"a", "b", "c"} {
		t.Run(node, func(t *testing.T) {
			tell(t, afterHiccups(node)+"pause "+node+"\nadvance 450ms\nresume "+node+"\nduring 2s epoch=1")
		})
	}
}

func TestNobodyWaitsForARecruitOnTheLostMembersMachine(t *testing.T) {
	for node, gap := range map[string]string{"a": "950ms", "b": "800ms"} {
		t.Run(node, func(t *testing.T) {
			tell(t, "cluster nodes=15 regions=3 hosts=3\nload 20ms\nmark\npause @"+node+"\nadvance 2s\nexpect gap<"+gap)
		})
	}
}

// BenchmarkStalls counts the changes of a sync set in half an hour of stalls that all end by themselves.
// Each node has three of over 100 ms in 30 s, and the share of longer ones falls with a power of their length.
func BenchmarkStalls(b *testing.B) {
	for _, power := range []float64{2, 3, 4} {
		b.Run(fmt.Sprint("power=", power), func(b *testing.B) {
			c, err := newCluster(Seed(max(*seedFlag, 1)), shape{nodes: 6, regions: 3}, nil)
			if err != nil {
				b.Fatal(err)
			}
			for _, n := range c.nodes {
				n.stall(c.seed.stream(n.ID, "stalls"), power)
			}
			c.advance(30 * time.Minute)
			events := (&slice{cluster: c}).count(0)
			b.ReportMetric(float64(events[replica.TookOver]), "takeovers")
			b.ReportMetric(float64(events[replica.Evicted]), "evictions")
			if c.err != nil {
				b.Fatal(c.err)
			}
		})
	}
}

func (n *node) stall(draws stream, power float64) {
	n.cluster.after(draws.upTo(2*time.Second), func() {
		n.pause()
		n.cluster.after(time.Duration(float64(100*time.Millisecond)*math.Pow(10*draws.rng.Float64(), -1/power)), func() {
			n.resume()
			n.stall(draws, power)
		})
	})
}
