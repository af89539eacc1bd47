// Go 1.26 can crash if timers of virtual time fire on several threads under the race detector.
// See journal/fair-runs.md.
//go:build !race

package route

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/memnet"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const fakeMembers = 3

// newRegion returns one group in one region, in virtual time. Its nodes take three zones in turn, and each is a host.
func newRegion(t *testing.T, followers int) *fakeCluster {
	network := new(memnet.Network)
	f := newFakeClusterOn(t, fakeMembers+followers, network.Listen, network.Connect)
	f.change(func(l *placement.Layout) {
		for i := range l.Nodes {
			n := &l.Nodes[i]
			n.Region, n.Host, n.Zone = "near", string(n.ID), zoneOf(slices.Index(l.Groups[0].Nodes, n.ID))
		}
	})
	return f
}

func zoneOf(node int) shard.Zone { return shard.Zone(fmt.Sprint("z", node%3)) }

func (f *fakeCluster) change(edit func(*placement.Layout), routers ...*Router) {
	next := *f.layout.Load()
	next.Version++
	next.Nodes, next.Groups = slices.Clone(next.Nodes), slices.Clone(next.Groups)
	edit(&next)
	f.layout.Store(&next)
	for _, r := range routers {
		r.SetLayout(&next)
	}
}

func (f *fakeCluster) dialMany(t *testing.T, count int, opts Options) (routers []*Router) {
	opts.Region = "near"
	for range count {
		routers = append(routers, f.dial(t, opts))
	}
	return routers
}

// served is what came of a load.
type served struct {
	by      map[shard.NodeID]int
	all     int
	slowest time.Duration
}

// offer has each router start a read every gap, and fails the test if any read does.
func offer(t *testing.T, routers []*Router, gap, length time.Duration) *served {
	s := &served{by: map[shard.NodeID]int{}}
	var mu sync.Mutex
	var reading sync.WaitGroup
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(gap) {
		began := time.Now()
		for _, r := range routers {
			reading.Add(1)
			r.Submit(get("k"), Plan{Timeout: time.Second}, ReceiverFunc(func(result *Result) {
				defer reading.Done()
				mu.Lock()
				defer mu.Unlock()
				if result.Err != nil {
					t.Error(result.Err)
				}
				s.by[result.Node]++
				s.all++
				s.slowest = max(s.slowest, time.Since(began))
			}))
		}
	}
	reading.Wait()
	return s
}

// wantEven checks that these nodes served nearly all reads, and about equally many.
func (s *served) wantEven(t *testing.T, nodes ...*fakeNode) {
	t.Helper()
	sum := 0
	for _, n := range nodes {
		sum += s.by[n.id]
		if share := float64(s.by[n.id]*len(nodes)) / float64(s.all); share < 0.7 || share > 1.4 {
			t.Errorf("%s served %.2f times the mean: %v", n.id, share, s.by)
		}
	}
	if sum < s.all*95/100 {
		t.Errorf("other nodes served %d of %d reads: %v", s.all-sum, s.all, s.by)
	}
}

const busyGap = 400 * time.Microsecond

func TestBusyRoutersShareTheFollowersHoweverManyTheyAre(t *testing.T) {
	t.Parallel()
	for _, routers := range []int{1, 3, 12} {
		synctest.Test(t, func(t *testing.T) {
			f := newRegion(t, 10)
			offer(t, f.dialMany(t, routers, Options{}), busyGap, 4*time.Second).wantEven(t, f.nodes[fakeMembers:]...)
		})
	}
}

func TestTurnsPassOverAFailedFollowerUntilItIsBack(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*fakeNode){
		"silent": func(n *fakeNode) { n.behave(silent) },
		"stale":  func(n *fakeNode) { n.staleReads.Store(true) },
	}
	for name, fault := range faults {
		synctest.Test(t, func(t *testing.T) {
			f := newRegion(t, 5)
			routers, victim := f.dialMany(t, 2, Options{}), f.nodes[len(f.nodes)-1]
			offer(t, routers, busyGap, time.Second)
			fault(victim)
			offer(t, routers, busyGap, time.Second)
			during := offer(t, routers, busyGap, 4*time.Second)
			during.wantEven(t, f.nodes[fakeMembers:len(f.nodes)-1]...)
			if during.slowest >= hedgeDelay {
				t.Errorf("a read took %v, so it went to the %s follower", during.slowest, name)
			}
			victim.heal()
			victim.staleReads.Store(false)
			offer(t, routers, busyGap, 2*time.Second)
			offer(t, routers, busyGap, 4*time.Second).wantEven(t, f.nodes[fakeMembers:]...)
		})
	}
}

func TestANewFollowerGetsItsTurns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t, 5)
		last := len(f.nodes) - 1
		f.change(func(l *placement.Layout) { l.Groups[0].Nodes = l.Groups[0].Nodes[:last] })
		routers := f.dialMany(t, 2, Options{})
		offer(t, routers, busyGap, 2*time.Second).wantEven(t, f.nodes[fakeMembers:last]...)
		f.change(func(l *placement.Layout) { l.Groups[0].Nodes = l.Groups[0].Nodes[:last+1] }, routers...)
		offer(t, routers, busyGap, 3*time.Second).wantEven(t, f.nodes[fakeMembers:]...)
	})
}

func TestAThinRouterAndOneThatPrefersKeepTheirFollower(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t, 5)
		thin := offer(t, f.dialMany(t, 1, Options{}), 10*time.Millisecond, 20*time.Second)
		pinned := offer(t, f.dialMany(t, 1, Options{Prefer: "n4"}), busyGap, time.Second)
		if len(thin.by) != 1 || pinned.by["n4"] != pinned.all {
			t.Errorf("the thin one read from %v, and the other from %v", thin.by, pinned.by)
		}
	})
}

func TestFeedsKeepOneFollowerWhileTurnsPass(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t, 5)
		routers, feed := f.dialMany(t, 1, Options{}), &wire.Request{Verb: wire.Follow, MaxAge: shard.MaxAge}
		wantSteady := func() shard.NodeID {
			t.Helper()
			first := must(t, routers[0], feed)
			for range 10 {
				offer(t, routers, busyGap, 150*time.Millisecond)
				if by := must(t, routers[0], feed); by != first {
					t.Fatalf("a feed went from %s to %s", first, by)
				}
			}
			return first
		}
		first := wantSteady()
		f.nodes[slices.Index(f.layout.Load().Groups[0].Nodes, first)].behave(refusing(wire.Stale))
		must(t, routers[0], feed)
		if wantSteady() == first {
			t.Error("a stale follower has kept the feeds")
		}
	})
}

func (f *fakeCluster) followersIn(zones ...shard.Zone) (nodes []*fakeNode) {
	for i, n := range f.nodes {
		if i >= fakeMembers && slices.Contains(zones, zoneOf(i)) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func TestReadsStayInTheirZoneAndOutliveIt(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{busyGap, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f := newRegion(t, 18) // A zone has more followers than one pass tries.
			routers, home := f.dialMany(t, 1, Options{Zone: "z1"}), f.followersIn("z1")
			wantHome := func() {
				t.Helper()
				s := offer(t, routers, gap, 3*time.Second)
				for node := range s.by {
					if f.layout.Load().ZoneOf(node) != "z1" {
						t.Fatalf("with a read every %v, these served: %v", gap, s.by)
					}
				}
			}
			wantHome()
			for _, n := range home {
				n.behave(silent)
			}
			offer(t, routers, gap, time.Second)
			if lost := offer(t, routers, gap, 5*time.Second); gap == busyGap {
				lost.wantEven(t, f.followersIn("z0", "z2")...)
			}
			for _, n := range home {
				n.heal()
			}
			offer(t, routers, gap, 6*time.Second)
			wantHome()
		})
	}
}

func TestReadsLeaveAContendedHostWithoutCrowdingItsZone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t, 9)
		routers, home := f.dialMany(t, 1, Options{Zone: "z1"}), f.followersIn("z1")
		offer(t, routers, busyGap, 2*time.Second).wantEven(t, home...)
		f.change(func(l *placement.Layout) {
			l.ContendedHosts = map[string]bool{string(home[0].id): true, string(home[1].id): true}
		}, routers...)
		offer(t, routers, busyGap, time.Second)
		s := offer(t, routers, busyGap, 2*time.Second)
		if s.by[home[0].id]+s.by[home[1].id] > 0 || s.by[home[2].id] > s.all*2/5 {
			t.Errorf("%s and %s are contended, and %s is not: %v", home[0].id, home[1].id, home[2].id, s.by)
		}
	})
}

func (r *Router) connected() (nodes []shard.NodeID) {
	r.mu.Lock()
	defer r.unlock()
	for id, p := range r.peers {
		if p.conn != nil {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

func TestIdleConnectionsAreClosed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t, 5)
		routers := f.dialMany(t, 1, Options{Prefer: "n4"})
		r := routers[0]
		f.nodes[4].staleReads.Store(true)
		must(t, r, get("k"))
		f.nodes[4].staleReads.Store(false)
		offer(t, routers, 100*time.Millisecond, 10*time.Second)
		if open := r.connected(); len(open) < 2 {
			t.Fatalf("a hedge left connections to %v", open)
		}
		time.Sleep(time.Minute)
		if open := r.connected(); !slices.Equal(open, []shard.NodeID{"n4"}) {
			t.Errorf("after a minute, it is connected to %v", open)
		}
		must(t, r, put("k"))
		way := len(r.connected())
		time.Sleep(5 * time.Minute)
		if open := r.connected(); len(open) != way {
			t.Errorf("a client that writes seldom kept %v of %d connections", open, way)
		}
		time.Sleep(6 * time.Minute)
		if open := r.connected(); len(open) > 0 {
			t.Errorf("an idle client is connected to %v", open)
		}
		if by := must(t, r, get("k")); by != "n4" {
			t.Errorf("%s served the next read", by)
		}
		must(t, r, put("k"))
	})
}
