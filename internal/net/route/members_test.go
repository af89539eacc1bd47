// Go 1.26 can crash if timers of virtual time fire on several threads under the race detector.
// See journal/fair-runs.md.
//go:build !race

package route

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/memnet"
	"github.com/cascade-kv/cascade/internal/wire"
)

// After an outage the members have proofs first, and many clients have dialled them in search of a way for their writes.
func TestReadsOfALargeGroupWaitForItsFollowersToHaveProofs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := new(memnet.Network)
		f := newFakeClusterOn(t, smallGroup+3, network.Listen, network.Connect)
		r := f.dial(t, Options{})
		if err := r.Do(t.Context(), get("k"), Plan{Node: "n0"}).Err; err != nil {
			t.Fatal(err)
		}
		for _, n := range f.nodes[3:] {
			n.behave(refusing(wire.Stale))
			time.AfterFunc(3*time.Second, n.heal)
		}
		done, before := make(waiter, 300), f.nodes[0].reads.Load()
		for range cap(done) {
			r.Submit(get("k"), Plan{Timeout: patient}, done)
			time.Sleep(10 * time.Millisecond)
		}
		for range cap(done) {
			if result := <-done; result.Err != nil {
				t.Fatal(result.Err)
			}
		}
		if reads := f.nodes[0].reads.Load() - before; reads > 0 {
			t.Errorf("the primary got %d reads", reads)
		}
	})
}

// The followers have no proof at first, and are slow after that.
func TestACrowdsReadsLeaveAMemberSoonAfterTheFollowersServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const staleFor, slowness = 700 * time.Millisecond, 50 * time.Millisecond
		network := new(memnet.Network)
		f := newFakeClusterOn(t, smallGroup+3, network.Listen, network.Connect)
		r := f.dial(t, Options{})
		for _, n := range f.nodes[3:] {
			n.behave(refusing(wire.Stale))
			time.AfterFunc(staleFor, func() {
				n.behave(func(*wire.Request, *wire.Response) bool { time.Sleep(slowness); return true })
			})
		}
		r.mu.Lock()
		r.groups[0].reader, r.crowd.until = r.peers["n0"], r.now().Add(time.Hour)
		r.unlock()
		for began := time.Now(); must(t, r, get("k")) == "n0"; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > crowdedDialGap {
				t.Fatal("the primary still serves the reads")
			}
		}
	})
}
