package sim

import (
	"fmt"
	"testing"
	"time"
)

// largeGroup spans regions, and has so many followers that a swap must tell some of them about its joiner (S10).
const largeGroup = "cluster nodes=30 regions=6\nload 20ms\nadvance 3s\n"

func TestAPrimaryRecruitsWhileItsPatienceRunsOut(t *testing.T) {
	t.Parallel()
	x := newTimeline(t, 4, 0)
	x.run("secondary", usualCores, 495*time.Millisecond) // The patience is 500 ms.
	intent := x.byID[x.store.config(0).Primary().Node].disk.intents[0]
	if x.err != nil || len(intent.Nodes) != 2 || len(x.steps) != 1 {
		t.Fatalf("the primary should have named a joiner, and sent no swap. Its intent is %v, after the steps %v: %v", intent, x.steps, x.err)
	}
	x.advance(time.Second)
	config := x.store.config(0)
	for _, node := range intent.Nodes {
		if _, listed := config.Listed(node); x.err != nil || config.Epoch != 2 || !listed {
			t.Errorf("the intent %v led to the config %v: %v", intent, config, x.err)
		}
	}
}

// Each stall ends after the primary has invited a joiner. A real fault then meets the withdrawn claim.
func TestAMemberThatAnswersInTimeKeepsItsSeatFromAnEarlyRecruit(t *testing.T) {
	for _, stalls := range []string{"b", "c"} {
		for _, dies := range []string{"a", "b", "c"} {
			t.Run(fmt.Sprint(stalls, " stalls, then ", dies, " dies"), func(t *testing.T) {
				tell(t, largeGroup+"pause "+stalls+"\nadvance 450ms\nresume "+stalls+`
					during 2s epoch=1 writable=yes
					mark
					crash `+dies+`
					advance 3s
					expect epoch=2 size=3 gap<2s`)
			})
		}
		t.Run(stalls+" stalls", func(t *testing.T) {
			tell(t, largeGroup+"pause "+stalls+"\nadvance 450ms\nresume "+stalls+`
				advance 1s
				mark
				within 12s epoch=2     # A swap that changes nothing ends the intent.
				advance 2s
				expect members=a,b,c gap<300ms`)
		})
	}
}
