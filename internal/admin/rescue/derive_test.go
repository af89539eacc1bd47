package rescue

import (
	"errors"
	"reflect"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const testFloor = 2 * epochGap

// scene is what nodes a to e report. At first a leads the stored config, and all is well.
type scene map[shard.NodeID]*wire.NodeStatus

func newScene() scene {
	s := scene{}
	for node, role := range map[shard.NodeID]wire.Role{"a": wire.Primary, "b": wire.Secondary, "c": wire.Secondary, "d": wire.Follower, "e": wire.Follower} {
		s[node] = &wire.NodeStatus{
			Node: node, Boot: 7, Store: wire.StoreStatus{Floor: testFloor, Intact: true},
			Copies: []wire.CopyStatus{{Config: shard.Config{Epoch: 5, Members: running("a", "b", "c")}, Role: role, Committed: at(9, 5), Last: at(9, 5), Past: new(wire.Past)}},
		}
	}
	return s
}

func running(nodes ...shard.NodeID) (members []shard.Member) {
	for _, node := range nodes {
		members = append(members, shard.Member{Node: node, Boot: 7})
	}
	return members
}

func (s scene) silence(nodes ...shard.NodeID) {
	for _, node := range nodes {
		delete(s, node)
	}
}

func (s scene) restart(last shard.Point, nodes ...shard.NodeID) {
	for _, node := range nodes {
		s[node].Boot, s[node].Copies[0] = 8, wire.CopyStatus{Role: wire.Follower, Last: last, Past: new(wire.Past)}
	}
}

func (s scene) evidence() evidence {
	answers := survey.New(&placement.Layout{
		Version: 3,
		Groups:  []placement.Group{{Nodes: []shard.NodeID{"d", "e", "a", "b", "c"}}},
		Homes:   []placement.Home{{Members: []shard.NodeID{"a", "b", "c"}}},
	})
	for _, status := range s {
		answers.Add(status)
	}
	return collect(answers, 0, testFloor, control.Origin{})
}

func TestDerivedConfigsHoldEveryCommit(t *testing.T) {
	alone := func(node shard.NodeID, boot shard.BootID, absent shard.NodeID) []shard.Member {
		return []shard.Member{{Node: node, Boot: boot}, {Node: absent, Boot: shard.NoBoot}}
	}
	for name, c := range map[string]struct {
		change  func(scene)
		stopped bool
		want    []shard.Member
		refusal error
	}{
		"a healthy shard needs no follower": {change: func(s scene) { s.silence("d", "e") }, want: running("a", "b", "c")},
		"a proposed joiner may have taken over, with another": {
			change:  func(s scene) { s["a"].Copies[0].Proposed = running("d"); s.silence("d", "e") },
			stopped: true, refusal: errMayLose,
		},
		"so may the joiner of a secondary": {
			change:  func(s scene) { s["b"].Copies[0].Proposed = running("d"); s.silence("d", "e") },
			stopped: true, refusal: errMayLose,
		},
		"an unsealed member may yet learn of a win": {change: func(s scene) { s["b"].Store.Floor = 0 }, refusal: errUnsealed},
		"a silent member may be running":            {change: func(s scene) { s.silence("c") }, refusal: errUnconfirmed},
		"a stopped member is left out":              {change: func(s scene) { s.silence("c") }, stopped: true, want: alone("a", 7, "b")},
		"two silent members may have gone on alone": {change: func(s scene) { s.silence("b", "c") }, stopped: true, refusal: errMayLose},
		"an emptied member is as good as silent": {
			change:  func(s scene) { s.silence("b"); s.restart(shard.Point{}, "c"); s["c"].Store.Intact = false },
			stopped: true, refusal: errMayLose,
		},
		"a takeover that only logs remember": {
			change: func(s scene) { s["a"].Copies[0].Last = at(20, 5); s.restart(at(12, 6), "b", "c") },
			want:   alone("b", 8, "a"),
		},
		"a removal that nobody remembers": {
			change: func(s scene) { s.restart(at(12, 5), "c"); s.restart(at(14, 5), "a") },
			want:   alone("a", 8, "b"),
		},
		"a running primary, though a log that was read later is longer": {
			change: func(s scene) { s.restart(at(9, 5), "c"); s["b"].Copies[0].Last = at(12, 5) },
			want:   alone("a", 7, "b"),
		},
		"a follower's log that is not yet on its disk": {
			change: func(s scene) {
				s.restart(at(8, 5), "a", "b", "c", "e")
				s["d"].Copies[0].Unsynced = true
			},
			refusal: errUnsynced,
		},
		"a primary that stepped down and was sealed before it read why": {
			change: func(s scene) { s["a"].Copies[0].Role, s["a"].Copies[0].Outdated = wire.Secondary, true },
			want:   alone("a", 7, "b"),
		},
		"a highest log that lacks a commit": {
			change:  func(s scene) { s.restart(at(9, 5), "a"); s.restart(at(8, 6), "b") },
			refusal: errMayLose,
		},
	} {
		s := newScene()
		c.change(s)
		got, err := s.evidence().derive(c.stopped)
		if !errors.Is(err, c.refusal) || !reflect.DeepEqual(got.Members, c.want) || err == nil && got.Epoch != testFloor {
			t.Errorf("%s: got %+v, %v; want %v, %v", name, got, err, c.want, c.refusal)
		}
	}
}
