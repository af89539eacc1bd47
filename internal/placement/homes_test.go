package placement

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

var allHomes = []shard.Region{AllRegions}

// pairs has six regions, each of which is nearest to its neighbour: r0 to r1, r2 to r3, and r4 to r5.
func pairs() (d Distances) {
	for i := range 6 {
		d.Regions, d.RTT = append(d.Regions, shard.Region(fmt.Sprint("r", i))), append(d.RTT, slices.Repeat([]float64{150}, 6))
		d.RTT[i][i], d.RTT[i][i^1] = 0, 30
	}
	return d
}

func (m *model) order(change func(*Layout) error) {
	if err := m.edit(change); err != nil {
		m.t.Fatal(err)
	}
}

// checkHomes requires each home's primaries to be where it points, if any node is.
func (m *model) checkHomes() {
	l := m.layout
	for id, home := range l.homeOfEach() {
		if slices.Contains(regionsOf(l.inService()), home.Region) && l.RegionOf(m.members[id][0]) != home.Region {
			m.t.Fatalf("shard %d of %+v has the members %v: %+v", id, home, m.members[id], l)
		}
		if l.Confined(shard.ID(id), m.members[id]) {
			m.t.Fatalf("the members %v of shard %d are in one region", m.members[id], id)
		}
	}
}

func (m *model) syncSets() int { return len(slices.Concat(m.layout.plannedSets()...)) }

func TestHomesAreReachedAndKeptThroughAnyOrders(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		perHost := rapid.IntRange(1, 3).Draw(t, "perHost")
		fleet := planFleet(48, rapid.IntRange(1, 6).Draw(t, "regions"), perHost)
		known := rapid.IntRange(3*perHost, 24).Draw(t, "nodes")
		m := newModel(t, Spec{
			Shards: rapid.IntRange(6, 24).Draw(t, "shards"), Followers: rapid.IntRange(0, known-3).Draw(t, "followers"),
			SyncSets: rapid.IntRange(1, 4).Draw(t, "sets"), LocalSync: rapid.Bool().Draw(t, "local"),
			Homes: rapid.SampledFrom([][]shard.Region{nil, allHomes, {"r0"}}).Draw(t, "homes"),
		}, fleet[:known])
		m.checkHomes()
		for range rapid.IntRange(1, 10).Draw(t, "orders") {
			node, other := fleet[rapid.IntRange(0, known-1).Draw(t, "node")], fleet[rapid.IntRange(0, known-1).Draw(t, "other")]
			before, policy := m.layout.RegionHomes, m.layout.Policy
			policy.Followers = rapid.IntRange(0, 12).Draw(t, "followers")
			_ = m.edit([]func(*Layout) error{
				func(*Layout) error { known = rapid.IntRange(known, len(fleet)).Draw(t, "grow"); return nil },
				func(*Layout) error { m.weights[rapid.IntRange(0, len(m.weights)-1).Draw(t, "hot")] *= 3; return nil },
				func(l *Layout) error { return l.Retire(Drained, node.ID) },
				func(l *Layout) error { return l.Retire(Removing, node.ID) },
				func(l *Layout) error { return l.Restore(node.ID) },
				func(l *Layout) error { return l.SetPolicy(policy) },
				func(l *Layout) error { return l.AddHomes(node.Region) },
				func(l *Layout) error { return l.AddHomes(AllRegions) },
				func(l *Layout) error { return l.PointHome(node.Region, other.Region) },
			}[rapid.IntRange(0, 8).Draw(t, "order")])
			m.admit(fleet[:known]...)
			for range rapid.IntRange(0, 12).Draw(t, "rounds") {
				m.round()
			}
			if now := m.layout.RegionHomes; !now.Keeps(before) || now.Check() != nil {
				t.Fatalf("the homes %v became %v", before, now)
			}
		}
		m.settle()
		m.checkHomes()
	})
}

func TestAHomeWaitsOnlyForTheNearestRegion(t *testing.T) {
	for _, c := range []struct{ nodes, shards, sets int }{{6, 16, 6}, {18, 16, 6}, {63, 86, 6}, {189, 258, 6}, {378, 516, 6}, {504, 688, 12}, {756, 1032, 12}} {
		m := newModel(t, Spec{Shards: c.shards, Followers: min(60, c.nodes-3), Distances: pairs(), Homes: allHomes}, planFleet(c.nodes, 6, 1))
		if m.checkHomes(); m.syncSets() != c.sets {
			t.Errorf("%d nodes have %d sync sets, not %d", c.nodes, m.syncSets(), c.sets)
		}
		if m.round() {
			t.Errorf("the first plan for %d nodes was changed: %+v", c.nodes, Diff(m.built, m.layout))
		}
		for _, members := range m.members {
			for _, member := range members {
				if trip := pairs().Between(m.layout.RegionOf(members[0]), m.layout.RegionOf(member)); trip.Milliseconds() > 30 && c.nodes > 6 {
					t.Fatalf("with %d nodes, the members %v are %v apart", c.nodes, members, trip)
				}
			}
		}
	}
}

func TestTurningHomesOnCopiesEachShardAtMostOnce(t *testing.T) {
	m := newModel(t, Spec{Shards: 192, Followers: 9}, planFleet(144, 6, 1))
	m.order(func(l *Layout) error { return l.AddHomes(AllRegions) })
	m.settle()
	if m.checkHomes(); m.syncSets() != 12 || m.moves > 192 {
		t.Errorf("%d moves left 12 groups with %d sync sets", m.moves, m.syncSets())
	}
	if shares := m.shares(); shares[len(shares)-1]-shares[0] > 1 {
		t.Errorf("the groups have %v shards", shares)
	}
	m.moves = 0
	m.order(func(l *Layout) error { return l.PointHome("r0", "r3") })
	m.settle()
	if m.checkHomes(); m.syncSets() != 12 || m.moves > 0 {
		t.Errorf("pointing a home took %d moves, and left %d sync sets", m.moves, m.syncSets())
	}
}

func TestHomesArriveWhileMovesArePaused(t *testing.T) {
	m := newModel(t, Spec{Shards: 24, Followers: 3}, planFleet(18, 3, 1))
	m.order(func(l *Layout) error { l.Policy.Paused = true; return l.AddHomes(AllRegions) })
	m.settle()
	if m.checkHomes(); m.moves > 0 {
		t.Errorf("%d shards were copied", m.moves)
	}
}

func TestGrowthGivesEachHomeItsOwnGroups(t *testing.T) {
	fleet := planFleet(72, 3, 1)
	m := newModel(t, Spec{Shards: 96, Followers: 9, Homes: allHomes}, fleet[:12])
	m.admit(fleet...)
	m.settle()
	if m.checkHomes(); m.syncSets() != 6 || m.shares()[5]-m.shares()[0] > 2 || m.moves > 96 {
		t.Errorf("%d moves left %d sync sets, and groups with %v shards", m.moves, m.syncSets(), m.shares())
	}
}

func TestABusyHomeGetsMoreGroups(t *testing.T) {
	m := newModel(t, Spec{Shards: 96, Followers: 3, Homes: allHomes}, planFleet(36, 3, 1))
	for id, home := range m.layout.homeOfEach() {
		m.weights[id] = map[shard.Region]float64{"r0": 2.6, "r1": 0.65, "r2": 0.65, "": 0.1}[home.Name]
	}
	m.settle()
	m.checkHomes()
	all, mean := m.layout.burdens(m.weights)
	if leaders := newGathering(m.layout).leaders(all, "r0"); len(leaders) != 4 || slices.MaxFunc(all, lighter).weight > 1.15*mean {
		t.Errorf("%d groups lead the busy home, and the heaviest has %.1f of the mean", len(leaders), slices.MaxFunc(all, lighter).weight/mean)
	}
}

func TestADrainedRegionGetsItsHomeBackAndNoShardMoves(t *testing.T) {
	fleet := planFleet(32, 4, 1)
	m := newModel(t, Spec{Shards: 32, Followers: 3, Homes: allHomes}, fleet)
	m.settle()
	leads := func() (all [][]shard.Region) {
		for _, g := range m.layout.Groups {
			all = append(all, g.Leads)
		}
		return all
	}
	before := leads()
	there := slices.DeleteFunc(slices.Clone(fleet), func(n Node) bool { return n.Region != "r1" })
	m.retire(Drained, there...)
	if m.settle(); !reflect.DeepEqual(leads(), before) {
		t.Errorf("the groups led %v, and now lead %v", before, leads())
	}
	for _, n := range there {
		m.order(func(l *Layout) error { return l.Restore(n.ID) })
	}
	m.settle()
	m.checkHomes()
}

func TestLaterHomesTakeOnlyFreeShards(t *testing.T) {
	fleet := planFleet(14, 7, 1)
	m := newModel(t, Spec{Shards: 16, Homes: allHomes}, fleet[:3])
	m.admit(fleet...)
	for _, n := range fleet[3:6] {
		m.order(func(l *Layout) error { return l.AddHomes(n.Region) })
	}
	owners := m.layout.homeOfEach()
	for _, home := range m.layout.RegionHomes {
		if first, last := home.Shards(16); owners[first] != home || owners[last] != home {
			t.Errorf("%+v shares a shard", home)
		}
	}
	if err := m.edit(func(l *Layout) error { return l.AddHomes("r6") }); err == nil {
		t.Errorf("seven homes were given: %v", m.layout.RegionHomes)
	}
}

func TestBadOrdersForHomesAreRefused(t *testing.T) {
	m := newModel(t, Spec{Shards: 2}, planFleet(3, 3, 1))
	for name, order := range map[string]func(*Layout) error{
		"an unknown region":      func(l *Layout) error { return l.AddHomes("mars") },
		"more homes than shards": func(l *Layout) error { return l.AddHomes(AllRegions) },
		"an unknown home":        func(l *Layout) error { return l.PointHome("r0", "r1") },
		"an unknown target":      func(l *Layout) error { return errors.Join(l.AddHomes("r0"), l.PointHome("r0", "mars")) },
		"slots out of range": func(l *Layout) error {
			return l.AdoptHomes(shard.Homes{{Name: "a", Region: "a", Last: shard.MaxShards}})
		},
	} {
		if m.edit(order) == nil || len(m.layout.RegionHomes) > 0 {
			t.Errorf("%s was taken", name)
		}
	}
}

func TestAdoptedHomesKeepTheirTagsInAnyNumberOfShards(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		homed := func(regions int) *model {
			return newModel(t, Spec{Shards: rapid.IntRange(regions, 100).Draw(t, "shards"), Followers: 9, Homes: allHomes}, planFleet(12, regions, 1))
		}
		old, m := homed(3).layout.RegionHomes, homed(rapid.IntRange(2, 4).Draw(t, "regions"))
		m.order(func(l *Layout) error { return l.AdoptHomes(old) })
		if now := m.layout.RegionHomes; !now.Keeps(old) || now.Check() != nil {
			t.Fatalf("the homes %v became %v", old, now)
		}
		m.settle()
		m.checkHomes()
	})
}

func BenchmarkAdvanceWithHomes(b *testing.B) {
	for name, homes := range map[string][]shard.Region{"none": nil, "all": allHomes} {
		b.Run(name, func(b *testing.B) {
			m := newModel(b, Spec{Shards: 4096, Followers: 60, Homes: homes}, planFleet(3000, 6, 10))
			for b.Loop() {
				m.order(func(l *Layout) error { l.Advance(m, false); return nil })
			}
			b.ReportMetric(float64(m.syncSets()), "sync-sets")
			b.ReportMetric(float64(m.moves), "moves")
		})
	}
}

// A surplus set that such shards kept alive could draw free shards, outgrow the home's own, and take turns with it for ever.
func TestAHomeWithoutNodesKeepsNoSurplusSyncSet(t *testing.T) {
	fleet := planFleet(4, 3, 1)
	m := newModel(t, Spec{Shards: 14, Followers: 1, SyncSets: 4, Homes: []shard.Region{"r0"}}, fleet)
	m.retire(Drained, fleet[2])
	m.settle()
	m.order(func(l *Layout) error { return l.AddHomes(AllRegions) })
	if m.settle(); m.syncSets() != 2 {
		t.Errorf("two regions have %d sync sets", m.syncSets())
	}
}

// Such a set left for a region with more hosts whenever it had only free shards, and came back with the next of the home's.
func TestAHomesSyncSetRestsWhileItHasOnlyFreeShards(t *testing.T) {
	fleet := planFleet(12, 2, 2)
	m := newModel(t, Spec{Shards: 24, Followers: 3, SyncSets: 3, LocalSync: true}, fleet)
	for _, step := range []struct {
		order  func(*Layout) error
		rounds int
	}{
		{func(l *Layout) error { l.Policy.Followers = 2; return nil }, 6},
		{func(*Layout) error { m.weights[18] = 3; return nil }, 12},
		{func(l *Layout) error { m.weights[22] = 3; return l.Retire(Drained, "n3") }, 9},
		{func(*Layout) error { m.weights[19] = 3; return nil }, 9},
		{func(l *Layout) error { return l.AddHomes("r1") }, 12},
		{func(l *Layout) error { return l.Retire(Drained, "n5") }, 4},
		{func(*Layout) error { m.weights[12] = 3; return nil }, 0},
	} {
		m.order(step.order)
		for range step.rounds {
			m.round()
		}
	}
	m.settle()
	m.checkHomes()
}
