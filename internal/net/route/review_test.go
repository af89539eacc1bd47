package route

import (
	"sync/atomic"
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

// Reads to a node that has long refused them wait for a beat of up to half a second.
func TestAReviewThatIsServedEndsTheWaitForBeats(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{Prefer: "n3"})
	f.nodes[3].behave(refusing(wire.Stale))
	look := func() (reads, refuses bool) {
		r.mu.Lock()
		defer r.unlock()
		p := r.peers["n3"]
		return r.groups[0].reader == p, p.refusesSince != 0
	}
	eventually(t, "reads have left n3 for its refusal", func() bool {
		must(t, r, get("k"))
		reads, refuses := look()
		return !reads && refuses
	})
	f.nodes[3].heal()
	eventually(t, "a review has chosen n3", func() bool {
		r.mu.Lock()
		r.review(get("k"), r.now())
		r.unlock()
		reads, _ := look()
		return reads
	})
	if _, refuses := look(); refuses {
		t.Error("the new reader still counts as one that refuses")
	}
}

func TestOneShardDoesNotWinTheReadsBack(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{Prefer: "n3"})
	f.nodes[3].behave(refusing(wire.Stale))
	must(t, r, get("k"))
	var asked atomic.Int64
	f.nodes[3].behave(func(req *wire.Request, response *wire.Response) bool {
		return req.Verb != wire.Get || asked.Add(1)%2 == 0 || refusing(wire.Stale)(req, response)
	})
	eventually(t, "n3 has had its reviews", func() bool {
		r.mu.Lock()
		defer r.unlock()
		g, p := r.groups[0], r.peers["n3"]
		if asked.Load() == 0 {
			g.reader = r.peers["n4"]
		} else if g.reader == p {
			t.Fatal("reads have moved to a node that refuses half of them")
		}
		p.shunnedUntil = r.now() // Its last failure is recent, however slowly the test runs.
		r.review(get("k"), r.now())
		return asked.Load() > 6
	})
}
