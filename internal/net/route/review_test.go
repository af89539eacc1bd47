package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/wire"
)

func TestReviewsReachAHealthyFollowerBehindStaleOnes(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{Prefer: "n3"})
	for _, n := range f.nodes[3:6] {
		n.behave(refusing(wire.Stale))
	}
	f.wantOnlyFarFollowersServe(t, r)
	f.nodes[4].heal()
	eventually(t, "reads are near again", func() bool {
		time.Sleep(shunFor + reviewEvery/5) // No failure is still shunned at the next review.
		return must(t, r, get("k")) == "n4"
	})
}
