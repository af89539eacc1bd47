package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// largeGroup spans regions, and has so many followers that a swap must tell some of them about its joiner (S10).
const largeGroup = "cluster nodes=30 regions=6\nload 20ms\nadvance 3s\n"

func TestAPrimaryRecruitsWhileItsPatienceRunsOut(t *testing.T) {
	t.Parallel()
	x := newTimeline(t, 4, 0)
	x.run("secondary", usualCores, 495*time.Millisecond) // The patience is 500 ms.
	before := x.store.config(0)
	invited := slices.IndexFunc(x.nodes, func(n *node) bool { // Only members and joiners get entries that have not committed.
		_, listed := before.Listed(n.ID)
		return !listed && n.process != nil && n.status(0).Last != n.status(0).Committed
	})
	if x.err != nil || invited < 0 || len(x.steps) != 0 {
		t.Fatalf("the primary should have invited a joiner, and done no more. It invited node %d, after the steps %v: %v", invited, x.steps, x.err)
	}
	x.advance(time.Second)
	config := x.store.config(0)
	if _, listed := config.Listed(x.nodes[invited].ID); x.err != nil || config.Epoch != 2 || !listed {
		t.Errorf("the invitation of %s led to the config %v: %v", x.nodes[invited].ID, config, x.err)
	}
}

// Each stall ends after the primary has invited a joiner. A real fault then follows.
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
				during 14s epoch=1     # No intent is left for a swap to end.
				expect members=a,b,c gap<300ms`)
		})
	}
}

// An intent that named the early joiner would be in force again after the restart, and the shard would wait for that node.
func TestAStallLeavesNoFollowerForAPowerLossToWaitFor(t *testing.T) {
	var followers []string
	for i := range 9 {
		followers = append(followers, fmt.Sprint("f", i+1))
	}
	all := "a b c " + strings.Join(followers, " ")
	for i, away := range followers {
		t.Run(away+" stays away", func(t *testing.T) {
			others := strings.Join(slices.Concat(followers[:i], followers[i+1:]), " ")
			tell(t, "cluster nodes=12 regions=3\nload 20ms\nadvance 3s\npause b\nadvance 450ms\nresume b"+`
				during 2s epoch=1 writable=yes
				crash `+all+`
				restart-store
				start a b c `+others+`
				within 10s writable=yes`)
		})
	}
}
