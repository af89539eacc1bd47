// Go 1.26 can crash if timers of virtual time fire on several threads under the race detector.
// See journal/fair-runs.md.
//go:build !race

package route

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/wire"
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

func TestAHostMayBecomeContendedWhileAFollowerIsOfferedATurn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t, 9)
		routers := f.dialMany(t, 1, Options{})
		for _, n := range f.nodes {
			n.behave(func(*wire.Request, *wire.Response) bool { time.Sleep(busyGap / 4); return true })
		}
		var changes sync.WaitGroup
		changes.Go(func() {
			for i := range int(20 * time.Second / busyGap) {
				time.Sleep(busyGap / 5)
				if r := routers[0]; offering(r) {
					f.change(func(l *placement.Layout) {
						l.ContendedHosts = map[string]bool{string(f.nodes[i%12].id): true, string(f.nodes[(i+5)%12].id): true}
					}, r)
				}
			}
		})
		if s := offer(t, routers, busyGap, 4*time.Second); s.all == 0 {
			t.Error("no read was served")
		}
		changes.Wait()
	})
}

func offering(r *Router) bool {
	r.mu.Lock()
	defer r.unlock()
	return r.groups[0].turn.offering
}

func TestTheFirstReadsAfterAZonesLossNeedNoNewConnection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t, 9)
		routers := f.dialMany(t, 1, Options{Zone: "z1"})
		offer(t, routers, time.Second, 3*spareIdle)
		open := routers[0].connected()
		if len(open) != 2 {
			t.Errorf("a thin client is connected to %v", open)
		}
		for _, n := range f.followersIn("z1") {
			n.behave(silent)
		}
		if by := must(t, routers[0], get("k")); !slices.Contains(open, by) {
			t.Errorf("%s served the read, and connections were open to %v", by, open)
		}
	})
}

func TestAClientDialsNoOtherZoneBesideItsFirstHandshake(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t, 9)
		r := f.dialMany(t, 1, Options{Zone: "z1"})[0]
		for _, n := range f.followersIn("z1") {
			n.freeze()
		}
		r.Submit(get("k"), Plan{Timeout: time.Second}, make(waiter, 1))
		time.Sleep(dialAfter / 2)
		r.mu.Lock()
		defer r.unlock()
		if p := r.groups[0].reader; p.Zone != "z1" {
			t.Errorf("it reads from %s", p.Zone)
		}
	})
}
