package route

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/wire"
)

func TestReadsFindTheFreshFollowerBehindFourStaleOnes(t *testing.T) {
	for _, timeout := range []time.Duration{timeouts[0], DefaultTimeout} {
		t.Run(timeout.String(), func(t *testing.T) {
			t.Parallel()
			f := newFakeClusterOf(t, smallGroup+1)
			r := f.dial(t, Options{})
			r.mu.Lock()
			far := slices.DeleteFunc(slices.Clone(r.groups[0].order), func(p *peer) bool { return p.distance == 0 })
			r.unlock()
			fresh := far[maxRegionTries].ID
			for _, n := range f.nodes {
				if n.id != fresh {
					n.behave(refusing(wire.Stale))
				}
			}
			eventually(t, "a read is served", func() bool { return r.Do(t.Context(), get("k"), Plan{Timeout: timeout}).Err == nil })
		})
	}
}

// The first primary is down too, and of the two members that are left only one serves (S12).
func TestReadsFindTheMembersOfALargeGroupWhoseFollowersAreDown(t *testing.T) {
	t.Parallel()
	for _, stale := range []int{1, 2} {
		t.Run(strconv.Itoa(stale), func(t *testing.T) {
			t.Parallel()
			f := newFakeClusterOf(t, 63)
			r := f.dial(t, Options{})
			f.nodes[stale].behave(refusing(wire.Stale))
			for _, n := range slices.Concat(f.nodes[:1], f.nodes[3:]) {
				n.kill()
			}
			if err := r.Do(t.Context(), get("k"), Plan{Timeout: 2 * DefaultTimeout}).Err; err != nil {
				t.Error(err)
			}
		})
	}
}
