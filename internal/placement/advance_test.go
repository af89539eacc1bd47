package placement

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

// model is a cluster in which copies take a round to build, and primaries take one
// Step a round. It is its planner's Facts.
type model struct {
	t       rapid.TB
	layout  *Layout
	built   *Layout // Whose copies serve.
	members [][]shard.NodeID
	dead    map[shard.NodeID]bool
	silence time.Duration // Of the dead, if it is not an hour.
	laggard shard.NodeID  // It answers, and never serves.
	quiet   time.Duration // Since any node gained a copy.
	weights []float64
	green   bool                   // The weights are not seasoned.
	size    int64                  // Of every shard.
	disks   map[shard.NodeID]int64 // What is free on a node that has no copy.
	foreign int64                  // What other programs keep on each of those disks.
	moves   int
	largest int // The bytes of the largest change to homes alone.

	contention map[string]Contention
	contended  map[string]bool

	onDisk func(shard.NodeID, shard.ID) bool // If set, a copy serves only once this holds.
	watch  func(before, after *Layout)       // If set, it sees every change that is no operator's order.
}

func newModel(t rapid.TB, spec Spec, nodes []Node) *model {
	spec.Nodes = len(nodes)
	l, err := Plan(spec, nodes)
	if err != nil {
		t.Fatal(err)
	}
	l.Levels = shard.Levels{Level: shard.NewestLevel, Needs: shard.NewestLevel}
	m := &model{t: t, layout: &l, built: &l, dead: map[shard.NodeID]bool{}, weights: slices.Repeat([]float64{1}, spec.Shards)}
	for _, home := range l.Homes {
		m.members = append(m.members, slices.Clone(home.Members))
	}
	return m
}

func (m *model) Answered(node shard.NodeID) bool { return !m.dead[node] }
func (m *model) Empty(node shard.NodeID) bool    { return m.built.GroupOf(node) < 0 }
func (m *model) Weights() ([]float64, bool)      { return m.weights, !m.green }

func (m *model) Members(id shard.ID) []shard.NodeID {
	if !slices.ContainsFunc(m.members[id], m.Answered) {
		return nil
	}
	return m.members[id]
}

func (m *model) SyncSet(id shard.ID) []shard.NodeID {
	if members := m.members[id]; slices.ContainsFunc(members, m.isDead) || !m.commits(id, members) {
		return nil
	}
	return m.members[id]
}

func (m *model) SinceGain(shard.NodeID) time.Duration { return m.quiet }

func (m *model) Contention(host string) Contention { return m.contention[host] }
func (m *model) ContendedHosts() map[string]bool   { return m.contended }

func (m *model) isDead(node shard.NodeID) bool { return m.dead[node] }

func (m *model) commits(id shard.ID, members []shard.NodeID) bool {
	return len(members) >= shard.MinSet && (!m.layout.NeedsTwoRegions(id) || !m.layout.InOneRegion(members))
}

func (m *model) holds(node shard.NodeID, id shard.ID) bool {
	return !m.dead[node] && slices.Contains(m.built.Keepers(id), node) && (m.onDisk == nil || m.onDisk(node, id))
}

func (m *model) Size(shard.ID) int64 { return m.size }

func (m *model) Disk(node shard.NodeID) Disk {
	bytes, known := m.disks[node]
	if !known {
		return Disk{}
	}
	return Disk{Bytes: bytes + m.foreign, Free: bytes - m.size*int64(len(m.built.ShardsOf(node)))}
}

func (m *model) Serves(node shard.NodeID, id shard.ID) bool {
	return m.holds(node, id) && m.SyncSet(id) != nil && node != m.laggard
}

func (m *model) Silence(node shard.NodeID) time.Duration {
	if m.dead[node] {
		return cmp.Or(m.silence, time.Hour)
	}
	return 0
}

// edit also checks that the change, sent as JSON, gives the same layout.
func (m *model) edit(change func(*Layout) error) error {
	next, err := m.layout.Edit(func(l *Layout) error { return errors.Join(change(l), l.ConfirmHomes()) }) // Its nodes save homes at once.
	if next == m.layout {
		return err
	}
	var c Change
	encoded, _ := json.Marshal(Diff(m.layout, next))
	_ = json.Unmarshal(encoded, &c)
	if applied, err := m.layout.Apply(c); err != nil || applied.Version != next.Version || !Diff(applied, next).empty() {
		m.t.Fatalf("the change %s does not give the next layout: %v", encoded, err)
	}
	for id, home := range c.Homes {
		if home.Move.Stage == Copying && m.layout.Homes[id].Move.Stage == "" {
			m.moves++
		}
	}
	if len(c.Groups) == 0 {
		m.largest = max(m.largest, len(encoded))
	}
	m.layout = next
	return nil
}

func (m *model) admit(nodes ...Node) {
	next, _ := Admit(*m.layout, nodes...)
	if m.watch != nil {
		m.watch(m.layout, &next)
	}
	m.layout = &next
}

func (m *model) advance() {
	before := m.layout
	if _ = m.edit(func(l *Layout) error { l.Advance(m, false); return nil }); m.watch != nil {
		m.watch(before, m.layout)
	}
}

// round reports whether anything changed.
func (m *model) round() bool {
	before := m.layout
	m.advance()
	changed := m.layout != before || m.built != before
	m.built = before
	for i := range m.members {
		changed = m.mend(shard.ID(i)) || m.step(shard.ID(i)) || changed
		m.check(shard.ID(i))
	}
	return changed
}

// mend replaces dead members, and gains a third host or a second region, if the result commits.
func (m *model) mend(id shard.ID) bool {
	l, members := m.layout, slices.DeleteFunc(slices.Clone(m.members[id]), m.isDead)
	recruit := func(members []shard.NodeID) []shard.NodeID {
		for len(members) < shard.FullSet {
			recruits := l.Recruits(id, members)
			i := slices.IndexFunc(recruits, func(n shard.NodeID) bool { return m.holds(n, id) })
			if i < 0 {
				break
			}
			members = append(members, recruits[i])
		}
		return members
	}
	if len(members) == 0 {
		return false
	}
	if members = recruit(members); len(members) == shard.FullSet && l.Confined(id, members) {
		if wider := recruit(slices.Clone(members[:2])); !l.InOneRegion(wider) {
			members = wider
		}
	}
	if !m.commits(id, members) || slices.Equal(members, m.members[id]) {
		return false
	}
	m.members[id] = members
	return true
}

func (m *model) step(id shard.ID) bool {
	members := m.members[id]
	if len(m.SyncSet(id)) < shard.FullSet || slices.Equal(members, m.layout.Homes[id].Members) {
		return false
	}
	steps, _ := m.layout.Steps(id, members)
	for _, s := range steps {
		switch {
		case !m.Serves(s.Node, id):
			continue
		case s.Replaces == "":
			i := slices.Index(members, s.Node)
			members[0], members[i] = members[i], members[0]
		default:
			members[slices.Index(members, s.Replaces)] = s.Node
		}
		return true
	}
	return false
}

func (m *model) check(id shard.ID) {
	l, members := m.layout, m.members[id]
	for i, node := range slices.Concat(members, l.Homes[id].Members) {
		if !slices.Contains(l.Holders(id), node) && (i >= len(members) || !slices.Contains(l.Guests(id), node)) {
			m.t.Fatalf("shard %d has the members %v and the home %+v, and %s does not keep it", id, members, l.Homes[id], node)
		}
	}
	if l.Hosts(members) < len(members) {
		m.t.Fatalf("the members %v share a host", members)
	}
}

// rest requires the layout to come to rest.
func (m *model) rest() {
	for rounds := 0; m.round(); rounds++ {
		if rounds > 1000 {
			m.t.Fatalf("the layout never rests: %+v", m.layout)
		}
	}
}

// settle also requires every order to be carried out.
func (m *model) settle() {
	m.rest()
	l := m.layout
	for _, n := range l.Nodes {
		if state, group := l.States[n.ID], l.GroupOf(n.ID); state == Removing || state == Drained && group >= 0 || state == "" && group < 0 && !l.Full[n.ID] {
			m.t.Fatalf("%s is %q in group %d: %+v", n.ID, state, group, l)
		}
	}
	for id, home := range l.Homes {
		members := m.members[id]
		planned := members[0] == home.Members[0] && slices.Contains(members, home.Members[1]) && slices.Contains(members, home.Members[2])
		if home.Move.Stage != "" || !planned || l.Groups[home.Group].Closing && len(l.Full) == 0 || len(l.Transfers)+len(l.Newcomers) > 0 {
			m.t.Fatalf("shard %d has the members %v and the home %+v: %+v", id, members, home, l)
		}
	}
}

// shares returns how many shards each open group has, in rising order.
func (m *model) shares() (shards []int) {
	for i, g := range m.layout.EachGroup {
		if !g.Closing {
			shards = append(shards, len(m.layout.shardsIn(i)))
		}
	}
	slices.Sort(shards)
	return shards
}

func (m *model) retire(state State, nodes ...Node) {
	for _, n := range nodes {
		if err := m.edit(func(l *Layout) error { return l.Retire(state, n.ID) }); err != nil {
			m.t.Fatal(err)
		}
	}
}

func TestAnyOrdersAreCarriedOut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		perHost := rapid.IntRange(1, 3).Draw(t, "perHost")
		fleet := planFleet(48, rapid.IntRange(1, 4).Draw(t, "regions"), perHost)
		known := rapid.IntRange(3*perHost, 24).Draw(t, "nodes")
		m := newModel(t, Spec{
			Shards: rapid.IntRange(1, 20).Draw(t, "shards"), Followers: rapid.IntRange(0, known-3).Draw(t, "followers"),
			SyncSets: rapid.IntRange(1, 3).Draw(t, "sets"), LocalSync: rapid.Bool().Draw(t, "local"),
		}, fleet[:known])
		if m.round() {
			t.Fatalf("a first plan was changed: %+v", Diff(m.built, m.layout))
		}
		for range rapid.IntRange(1, 12).Draw(t, "orders") {
			node, policy := fleet[rapid.IntRange(0, known-1).Draw(t, "node")].ID, m.layout.Policy
			switch rapid.IntRange(0, 4).Draw(t, "order") {
			case 0:
				known = rapid.IntRange(known, len(fleet)).Draw(t, "grow")
			case 1:
				_ = m.edit(func(l *Layout) error { return l.Retire(Drained, node) })
			case 2:
				_ = m.edit(func(l *Layout) error { return l.Retire(Removing, node) })
			case 3:
				_ = m.edit(func(l *Layout) error { return l.Restore(node) })
			default:
				policy.Followers = rapid.IntRange(0, 12).Draw(t, "followers")
				_ = m.edit(func(l *Layout) error { return l.SetPolicy(policy) })
			}
			m.admit(fleet[:known]...)
			for range rapid.IntRange(0, 12).Draw(t, "rounds") {
				m.round()
			}
		}
		m.settle()
		if shares := m.shares(); shares[len(shares)-1]-shares[0] > 1 {
			t.Fatalf("the groups have %v shards", shares)
		}
	})
}

func TestDoublingMovesHalfOfTheShards(t *testing.T) {
	fleet := planFleet(504, 6, 1)
	m := newModel(t, Spec{Shards: 344, Followers: 60}, fleet[:252])
	m.admit(fleet...)
	m.settle()
	if shares := m.shares(); len(shares) != 8 || shares[7]-shares[0] > 2 || m.moves > 172 {
		t.Errorf("%d moves left the groups with %v shards", m.moves, shares)
	}
}

func TestNewGroupTakesItsShareOfEveryRegion(t *testing.T) {
	fleet := planFleet(12, 3, 1)
	for i := range fleet[6:] {
		fleet[6+i].Region = "r0"
	}
	m := newModel(t, Spec{Shards: 4, Followers: 3}, fleet[:6])
	m.admit(fleet...)
	m.settle()
	for _, team := range newRoster(m.layout, m).teams {
		if team.regions["r0"] != 4 || team.regions["r1"] != 1 || team.regions["r2"] != 1 {
			t.Errorf("group %d has the regions %v", team.group, team.regions)
		}
	}
}

func TestPrimariesReturnToAnUndrainedRegion(t *testing.T) {
	fleet := planFleet(9, 3, 1)
	m := newModel(t, Spec{Shards: 1, Followers: 6}, fleet)
	m.retire(Drained, fleet[0], fleet[3], fleet[6])
	if m.settle(); m.layout.RegionOf(m.members[0][0]) == "r0" {
		t.Fatalf("the members are %v", m.members[0])
	}
	_ = m.edit(func(l *Layout) error { return l.Restore("n0", "n3", "n6") })
	if m.settle(); m.layout.RegionOf(m.members[0][0]) != "r0" {
		t.Errorf("the members are %v", m.members[0])
	}
}

func TestDeadNodeStaysUntilASpareReplacesIt(t *testing.T) {
	fleet := planFleet(11, 1, 1)
	m := newModel(t, Spec{Shards: 2, Followers: 2}, fleet[:10])
	victim := m.layout.Homes[0].Members[1]
	m.dead[victim] = true
	if m.settle(); m.layout.States[victim] != Dead || m.layout.GroupOf(victim) != 0 || slices.Contains(m.members[0], victim) {
		t.Fatalf("%s died, and the layout is %+v", victim, m.layout)
	}
	m.admit(fleet...)
	if m.settle(); m.layout.GroupOf(victim) >= 0 || m.layout.GroupOf("n10") != 0 {
		t.Errorf("%s was not replaced: %+v", victim, m.layout)
	}
}

// Otherwise the shard would count three hosts, and confirm writes on two disks after one more death (S12).
func TestANewcomerThatFallsSilentReplacesNoDeadNode(t *testing.T) {
	fleet := planFleet(5, 1, 1)
	m := newModel(t, Spec{Shards: 1, Followers: 1}, fleet[:4])
	m.dead[m.layout.Homes[0].Members[1]] = true
	m.settle()
	newcomer := fleet[4].ID
	for m.admit(fleet...); !m.layout.Newcomers[newcomer]; {
		m.round()
	}
	m.dead[newcomer] = true
	if m.rest(); !m.layout.NeedsThreeDisks(0) {
		t.Errorf("two disks are enough in %+v", m.layout)
	}
}

func TestPlannerThatHearsFewNodesGivesUpNone(t *testing.T) {
	m := newModel(t, Spec{Shards: 2, Followers: 3}, planFleet(6, 1, 1))
	m.dead = map[shard.NodeID]bool{"n0": true, "n1": true, "n2": true}
	if m.round() {
		t.Errorf("the layout became %+v", m.layout)
	}
}

func TestHeavyShardGetsLessCompany(t *testing.T) {
	m := newModel(t, Spec{Shards: 12}, planFleet(6, 1, 1))
	m.weights[0], m.green = 7, true
	if m.settle(); m.moves > 0 {
		t.Errorf("a short watch moved %d shards", m.moves)
	}
	m.green = false
	if m.settle(); !slices.Equal(m.shares(), []int{3, 9}) {
		t.Errorf("the groups have %v shards", m.shares())
	}
	moves := m.moves
	for _, noise := range []float64{7.8, 6.2} {
		m.weights[0] = noise
		if m.settle(); m.moves != moves {
			t.Errorf("a weight of %v moved a shard", noise)
		}
	}
}

func TestNoMoveStartsWhileManyNodesAreSilent(t *testing.T) {
	fleet := planFleet(18, 1, 1)
	m := newModel(t, Spec{Shards: 4, Followers: 6}, fleet[:9])
	_ = m.edit(func(l *Layout) error { l.Policy.ReplaceAfter = 24 * time.Hour; return nil })
	m.dead = map[shard.NodeID]bool{"n5": true, "n6": true}
	m.admit(fleet...)
	if m.settle(); m.moves > 0 {
		t.Errorf("%d shards moved", m.moves)
	}
	clear(m.dead)
	if m.settle(); m.moves != 2 {
		t.Errorf("afterwards %d shards moved", m.moves)
	}
}

func TestPauseAndThrottle(t *testing.T) {
	fleet := planFleet(6, 1, 1)
	m := newModel(t, Spec{Shards: 16}, fleet[:3])
	pause := func(paused bool) {
		_ = m.edit(func(l *Layout) error { l.Policy.Paused, l.Policy.Moves = paused, 2; return nil })
	}
	pause(false)
	m.admit(fleet...)
	m.round()
	pause(true)
	if m.settle(); !slices.Equal(m.shares(), []int{2, 14}) {
		t.Errorf("paused, the groups have %v shards", m.shares())
	}
	pause(false)
	if m.settle(); !slices.Equal(m.shares(), []int{8, 8}) {
		t.Errorf("resumed, the groups have %v shards", m.shares())
	}
}

// BenchmarkGrow adds one group to 47, and BenchmarkApply is each node's cost for a step of that.
func BenchmarkGrow(b *testing.B) {
	fleet := planFleet(3024, 6, 10)
	for b.Loop() {
		m := newModel(b, Spec{Shards: 4096, Followers: 60}, fleet[:2961])
		m.admit(fleet...)
		m.settle()
		b.ReportMetric(float64(m.moves), "moves")
		b.ReportMetric(float64(m.layout.Version), "layouts")
		b.ReportMetric(float64(m.largest), "bytes/change")
	}
}

func BenchmarkRoundAtRest(b *testing.B) {
	m := newModel(b, Spec{Shards: 4096, Followers: 60}, planFleet(3024, 6, 10))
	for b.Loop() {
		_ = m.edit(func(l *Layout) error { l.Advance(m, false); return nil })
	}
}

func BenchmarkApply(b *testing.B) {
	l := mustPlan(b, Spec{Shards: 4096, Followers: 60}, planFleet(3024, 6, 10))
	change := Change{From: 1, Version: 2, Homes: map[shard.ID]Home{7: l.Homes[8]}}
	for b.Loop() {
		if _, err := l.Apply(change); err != nil {
			b.Fatal(err)
		}
	}
}
