// Virtual time is not run under the race detector: see virtual_test.go.
//go:build !race

package route

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// poison makes the first few nodes that get a read of the key "poison" die of it. It returns their count.
func (f *fakeCluster) poison(most int64) *atomic.Int64 {
	dead := new(atomic.Int64)
	for _, n := range f.nodes {
		n.behave(func(req *wire.Request, _ *wire.Response) bool {
			if req.Verb != wire.Get || string(req.Keys[0]) != "poison" || dead.Load() == most {
				return true
			}
			dead.Add(1)
			n.behave(silent)
			go n.kill()
			return false
		})
	}
	return dead
}

func TestAReadThatKillsEachNodeIsNotTakenToAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newVirtualCluster(t)
		r, dead := f.dial(t, Options{}), f.poison(int64(len(f.nodes)))
		result := r.Do(t.Context(), get("poison"), Plan{Timeout: patient})
		wantCode(t, result, wire.Unavailable)
		if dead.Load() != maxFailuresSeen || !isSuspected(&result.Err.Refusal) {
			t.Errorf("%d nodes died, and it failed with %v", dead.Load(), result.Err)
		}
		must(t, r, get("other"))
	})
}

func TestAReadOutlivesTwoDeathsInARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newVirtualCluster(t)
		r := f.dial(t, Options{})
		f.poison(2)
		must(t, r, get("poison"))
	})
}

// Each node that has the read is the next to be stopped, until the stops end.
func TestAReadOutlivesNodesThatAreStoppedInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newVirtualCluster(t)
		r, end := f.dial(t, Options{}), time.Now().Add(300*time.Millisecond)
		for _, n := range f.nodes {
			n.behave(func(req *wire.Request, _ *wire.Response) bool {
				if req.Verb != wire.Get || time.Now().After(end) {
					return true
				}
				n.behave(silent)
				go n.kill()
				return false
			})
		}
		must(t, r, get("k"))
	})
}

func TestAWriteThatHangsEachPrimaryIsNotTakenToAll(t *testing.T) {
	for hung, confirmed := range map[int]bool{2: true, 3: false} {
		synctest.Test(t, func(t *testing.T) {
			f := newVirtualCluster(t)
			r := f.dialDirect(t, Options{})
			for _, n := range f.nodes[:hung] {
				n.behave(silent)
			}
			_, answer := begin(r, put("k"), Plan{Timeout: patient})
			for i := range hung {
				eventually(t, "the primary has the write", func() bool { return len(f.nodes[i].seen()) > 0 })
				f.elect(shard.Epoch(i+2), f.nodes[i+1].id, f.nodes[i+2].id, f.nodes[i+3].id)
				config := *f.config.Load()
				config.Shard = put("k").Shard
				r.Learn(config)
			}
			result := <-answer
			if (result.Err == nil) != confirmed || !confirmed && (result.Err.Code != wire.Unknown || len(f.nodes[hung].seen()) > 0) {
				t.Errorf("after %d primaries had hung, it ended with %v", hung, result.Err)
			}
		})
	}
}

func TestARequestThatAnotherRouterSuspectsIsNotSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newVirtualCluster(t)
		r := f.dial(t, Options{})
		for _, n := range f.nodes {
			n.behave(func(req *wire.Request, response *wire.Response) bool {
				if req.Verb == wire.Get {
					response.Refusal = *wire.Refuse(wire.Unavailable, "as told"+suspected)
				}
				return true
			})
		}
		result := r.Do(t.Context(), get("k"), Plan{})
		wantCode(t, result, wire.Unavailable)
		if !isSuspected(&result.Err.Refusal) || slices.ContainsFunc(f.nodes, func(n *fakeNode) bool { return n.reads.Load() > 1 }) {
			t.Errorf("it was sent again, and failed with %v", result.Err)
		}
	})
}
