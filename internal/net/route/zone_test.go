// Go 1.26 can crash if timers of virtual time fire on several threads under the race detector.
// See journal/fair-runs.md.
//go:build !race

package route

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWritesLeaveTheZoneOfASilentForwarderAtTheFirstTry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t, 9)
		r := f.dialMany(t, 1, Options{})[0]
		layout := f.layout.Load()
		lost := layout.ZoneOf(through(t, r))
		r.mu.Lock()
		for _, p := range r.forwardersOf(put("k").Shard).near[1:4] { // As if they had been recruited.
			p.memberships++
		}
		r.mu.Unlock()
		for _, n := range f.followersIn(lost) {
			n.behave(silent)
		}
		began := time.Now()
		if way := through(t, r); layout.ZoneOf(way) == lost || time.Since(began) >= extraDialGap {
			t.Errorf("after %v, the write went through %s", time.Since(began), way)
		}
	})
}
