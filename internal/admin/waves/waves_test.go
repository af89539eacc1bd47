package waves

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// fleet is a model in which a member that restarts gives its seat to the best recruit.
type fleet struct {
	placement.Layout
	restarts map[shard.NodeID]shard.BootID
	members  [][]shard.NodeID
	silent   map[shard.NodeID]bool
}

func newFleet(t testing.TB, hosts, perHost, regions, followers, shards int) *fleet {
	return newZonedFleet(t, hosts, perHost, regions, 0, followers, shards)
}

func newZonedFleet(t testing.TB, hosts, perHost, regions, zones, followers, shards int) *fleet {
	var nodes []placement.Node
	for i := range hosts * perHost {
		host := i / perHost
		nodes = append(nodes, placement.Node{ID: shard.NodeID(fmt.Sprint("n", i)), Host: fmt.Sprint("h", host), Region: shard.Region(fmt.Sprint("r", host%regions)), Addr: fmt.Sprint("a:", i)})
		if zones > 0 {
			nodes[i].Zone = shard.Zone(fmt.Sprint("z", host/regions%zones))
		}
	}
	layout, err := placement.Plan(placement.Spec{Shards: shards, Nodes: len(nodes), Followers: followers}.WithDefaults(), nodes)
	if err != nil {
		t.Fatal(err)
	}
	f := &fleet{Layout: layout, restarts: map[shard.NodeID]shard.BootID{}, silent: map[shard.NodeID]bool{}}
	for _, home := range layout.Homes {
		f.members = append(f.members, slices.Clone(home.Members))
	}
	return f
}

func (f *fleet) survey() *survey.Survey {
	s := survey.New(&f.Layout)
	for _, group := range f.Groups {
		var copies []wire.CopyStatus
		for _, id := range f.ShardsOf(group.Nodes[0]) {
			config := shard.Config{Shard: id, Epoch: 1}
			for _, node := range f.members[id] {
				config.Members = append(config.Members, shard.Member{Node: node, Boot: 1 + f.restarts[node]})
			}
			copies = append(copies, wire.CopyStatus{Config: config, Serving: true, Writable: true})
		}
		for _, node := range group.Nodes {
			if !f.silent[node] {
				s.Add(&wire.NodeStatus{Node: node, Boot: 1 + f.restarts[node], Copies: copies})
			}
		}
	}
	return s
}

// restart also checks that the wave is safe.
func (f *fleet) restart(t *testing.T, hosts []string) {
	stopping := map[shard.NodeID]bool{}
	for _, n := range f.Nodes {
		if stopping[n.ID] = slices.Contains(hosts, n.Host); stopping[n.ID] {
			f.restarts[n.ID]++
		}
	}
	away := func(n shard.NodeID) bool { return stopping[n] || f.silent[n] }
	for id, members := range f.members {
		switch stay := slices.DeleteFunc(slices.Clone(members), away); len(stay) {
		case shard.FullSet:
		case shard.FullSet - 1:
			if recruits := slices.DeleteFunc(f.Recruits(shard.ID(id), stay), away); len(recruits) > 0 {
				f.members[id] = append(stay, recruits[0])
			}
		default:
			t.Fatalf("of the members %v, only %v stay", members, stay)
		}
	}
	for _, group := range f.Groups {
		all, gone := map[shard.Region]int{}, map[shard.Region][]shard.NodeID{}
		for _, node := range group.Nodes {
			if all[f.RegionOf(node)]++; away(node) {
				gone[f.RegionOf(node)] = append(gone[f.RegionOf(node)], node)
			}
		}
		for region, nodes := range gone {
			if f.Hosts(nodes) > 1 && 4*len(nodes) > all[region] {
				t.Fatalf("%v are away, of a group's %d nodes in %s", nodes, all[region], region)
			}
		}
	}
}

// roll returns the number of waves.
func (f *fleet) roll(t *testing.T, r *Rollout) (int, error) {
	for count := 0; ; count++ {
		left, err := r.Advance(f.survey())
		if left == nil {
			return count, err
		}
		f.restart(t, left[0])
	}
}

func TestTheWavesDoNotGrowWithTheFleet(t *testing.T) {
	for _, c := range []struct{ hosts, perHost, regions, followers, most int }{
		{3, 1, 1, 0, 3}, {6, 1, 3, 3, 6}, {63, 1, 6, 60, 8}, {3000, 1, 6, 60, 8}, {1000, 3, 6, 60, 12}, {300, 10, 6, 60, 16},
	} {
		f := newFleet(t, c.hosts, c.perHost, c.regions, c.followers, 96)
		count, err := f.roll(t, new(Rollout))
		if t.Logf("%+v: %d waves", c, count); err != nil || count > c.most {
			t.Errorf("%+v: %d waves, %v", c, count, err)
		}
		for _, n := range f.Nodes {
			if f.restarts[n.ID] != 1 {
				t.Fatalf("%+v: %s restarted %d times", c, n.ID, f.restarts[n.ID])
			}
		}
	}
}

func wantObstacle(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want %q", err, words)
	}
}

func TestNoWaveFollowsOneThatIsNotBack(t *testing.T) {
	f, r := newFleet(t, 32, 1, 2, 13, 4), new(Rollout)
	first, _ := r.Advance(f.survey())
	f.restart(t, first[0][1:])
	if again, err := r.Advance(f.survey()); err != nil || !slices.Equal(again[0], first[0][:1]) {
		t.Fatalf("got %v, %v; want only the host that has yet to restart", again, err)
	}
	f.restart(t, first[0][:1])
	f.silent[r.Wave[0]] = true
	_, err := r.Advance(f.survey())
	wantObstacle(t, err, "the last wave is not back")
}

func TestADeadNodeCountsAsAwayAndIsNamedAtTheEnd(t *testing.T) {
	f, r := newFleet(t, 32, 1, 2, 13, 4), new(Rollout)
	dead := f.Groups[0].Nodes[0]
	f.silent[dead] = true
	_, err := f.roll(t, r)
	wantObstacle(t, err, "0 hosts are left, and the restart cannot end without node "+string(dead))
	f.States = map[shard.NodeID]placement.State{dead: placement.Removing}
	if count, err := f.roll(t, r); count > 0 || err != nil {
		t.Errorf("got %d more waves, %v", count, err)
	}
}

func TestNoWaveStartsUnlessEverySyncSetCanChange(t *testing.T) {
	f := newFleet(t, 8, 1, 1, 5, 1)
	for words, harm := range map[string]func(*wire.NodeStatus){
		"control store":      func(s *wire.NodeStatus) { s.Store.Cut = true },
		"has yet to replace": func(s *wire.NodeStatus) { s.Boot++ },
		"no writes":          func(s *wire.NodeStatus) { s.Copies[0].Writable = false },
		"2 of 3 members":     func(s *wire.NodeStatus) { s.Copies[0].Config.Members = s.Copies[0].Config.Members[:2] },
	} {
		s := f.survey()
		harm(s.Status[f.members[0][0]])
		_, err := new(Rollout).Advance(s)
		wantObstacle(t, err, words)
	}
}

// Such a node still serves its other shards, and may be their member.
func TestNodesWithOneStaleCopyDoNotStopTogether(t *testing.T) {
	for _, hosts := range []int{6, 24} {
		for _, count := range []int{1, shard.FullSet, hosts - 1} {
			f := newFleet(t, hosts, 1, 1, hosts-shard.FullSet, 2)
			s, stale := f.survey(), f.Groups[0].Nodes[hosts-count:] // The members rank last.
			for _, node := range stale {
				status := *s.Status[node]
				status.Copies = slices.Clone(status.Copies)
				status.Copies[1].Serving = false
				s.Add(&status)
			}
			switch left, err := new(Rollout).Advance(s); {
			case len(stale) > hosts/stopShare:
				wantObstacle(t, err, "cannot end without")
			case err != nil:
				t.Errorf("%d of %d: %v", count, hosts, err)
			default:
				f.restart(t, left[0])
			}
		}
	}
}

func TestNoWaveTakesTheThirdDiskThatAShardNeeds(t *testing.T) {
	f := newFleet(t, 3, 1, 1, 0, 2)
	f.Homes[1].Held.Disks = placement.Still
	_, err := f.roll(t, new(Rollout))
	wantObstacle(t, err, "shard 1 needs three disks")
}

func TestNoWaveTakesTheSecondRegionThatAShardNeeds(t *testing.T) {
	f, r := newFleet(t, 3, 1, 2, 0, 2), new(Rollout)
	_, err := f.roll(t, r)
	if wantObstacle(t, err, "shard 0 needs two regions"); f.restarts["n1"] > 0 {
		t.Error("the only far host was restarted")
	}
	f.Policy.OneRegion = true
	if _, err := f.roll(t, r); err != nil || len(f.restarts) != len(f.Nodes) {
		t.Errorf("with one region allowed, the restarts are %v: %v", f.restarts, err)
	}
}

func TestEverySmallFleetWithAReserveRestartsWhole(t *testing.T) {
	for hosts := 4; hosts <= 24; hosts++ {
		for regions := 1; regions <= 4; regions++ {
			f := newFleet(t, hosts, 1, regions, hosts-shard.FullSet, 4)
			if _, err := f.roll(t, new(Rollout)); err != nil || len(f.restarts) != hosts {
				t.Errorf("of %d hosts in %d regions, %d restarted: %v", hosts, regions, len(f.restarts), err)
			}
		}
	}
}

func TestADiskThatIsFullOrBehindIsNoReserve(t *testing.T) {
	for _, disk := range []wire.DiskStatus{{Overdue: time.Minute}, {Stalled: time.Minute}, {Space: wire.Full}} {
		f := newFleet(t, 4, 1, 1, 1, 1)
		s, follower := f.survey(), f.Recruits(0, f.members[0])[0]
		s.Status[follower].Disk = disk
		restarted := &Rollout{Boots: map[shard.NodeID]shard.BootID{follower: s.Status[follower].Boot + 1}}
		_, err := restarted.Advance(s)
		wantObstacle(t, err, "needs three disks")
	}
}

func TestAFollowerWhoseLanesAreHeldIsNoReserve(t *testing.T) {
	f := newFleet(t, 4, 1, 1, 1, 1)
	s, follower := f.survey(), f.Recruits(0, f.members[0])[0]
	s.Status[follower].Held = true
	restarted := &Rollout{Boots: map[shard.NodeID]shard.BootID{follower: s.Status[follower].Boot + 1}}
	_, err := restarted.Advance(s)
	wantObstacle(t, err, "needs three disks")
}

func TestAnotherFileIsNotTakenForARollout(t *testing.T) {
	for _, text := range []string{"notes", `{"cluster":"ours"}`, `{"cluster":"other","boots":{}}`} {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := Load(path, "ours")
		wantObstacle(t, err, "name a new file")
	}
}

func BenchmarkAdvance(b *testing.B) {
	s := newFleet(b, 1000, 3, 6, 60, 4096).survey()
	for b.Loop() {
		if _, err := new(Rollout).Advance(s); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAWaveStopsOneZoneOfARegionAndFinishesItFirst(t *testing.T) {
	for _, c := range []struct{ hosts, regions, followers, most int }{{9, 1, 6, 6}, {63, 1, 60, 6}, {3000, 6, 60, 9}} {
		f, r := newZonedFleet(t, c.hosts, 1, c.regions, 3, c.followers, 96), new(Rollout)
		reached, count := map[shard.Region]shard.Zone{}, 0
		for ; ; count++ {
			left, err := r.Advance(f.survey())
			if err != nil {
				t.Fatal(err)
			} else if left == nil {
				break
			}
			stopping := map[shard.Region]shard.Zone{}
			for _, n := range f.Nodes {
				if !slices.Contains(left[0], n.Host) {
					continue
				}
				if zone := stopping[n.Region]; zone != "" && zone != n.Zone || n.Zone < reached[n.Region] {
					t.Fatalf("%+v: wave %d has %+v, with %v and after %v", c, count, n, stopping, reached)
				}
				stopping[n.Region], reached[n.Region] = n.Zone, n.Zone
			}
			f.restart(t, left[0])
		}
		if t.Logf("%+v: %d waves", c, count); count > c.most {
			t.Errorf("%+v: %d waves", c, count)
		}
	}
}
