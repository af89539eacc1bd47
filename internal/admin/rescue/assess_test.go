package rescue

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const oldBoot, newBoot = 1, 2

var stored = shard.Config{Epoch: 5, Members: []shard.Member{{Node: "a", Boot: oldBoot}, {Node: "b", Boot: oldBoot}, {Node: "c", Boot: oldBoot}}}

type answer struct {
	node shard.NodeID
	boot shard.BootID
	wire.CopyStatus
}

func at(position shard.Position, epoch shard.Epoch) shard.Point {
	return shard.Point{Position: position, Epoch: epoch, Hash: shard.Hash(position) * shard.Hash(epoch)}
}

func follower(node shard.NodeID, committed, last shard.Point) answer {
	return answer{node, newBoot, wire.CopyStatus{Role: wire.Follower, Committed: committed, Last: last}}
}

// assess uses nodes a to e, of which d and e share a host.
func assess(answers ...answer) (Proposal, error) {
	s := survey.New(&placement.Layout{
		Nodes:  []placement.Node{{ID: "a", Host: "a"}, {ID: "b", Host: "b"}, {ID: "c", Host: "c"}, {ID: "d", Host: "d"}, {ID: "e", Host: "d"}},
		Groups: []placement.Group{{Nodes: []shard.NodeID{"d", "e", "a", "b", "c"}}},
		Homes:  []placement.Home{{Members: []shard.NodeID{"a", "b", "c"}}},
	})
	for _, a := range answers {
		s.Add(&wire.NodeStatus{Node: a.node, Boot: a.boot, Copies: []wire.CopyStatus{a.CopyStatus}})
	}
	return Assess(s, stored)
}

func TestPromotesTheMostAdvancedCopy(t *testing.T) {
	var empty shard.Point
	reborn := at(shard.Generation(3).Origin()+1, 9)
	for name, c := range map[string]struct {
		answers          []answer
		primary, partner shard.NodeID
		epoch            shard.Epoch
		generation       shard.Generation
	}{
		"a follower, over wiped members": {[]answer{follower("a", empty, empty), follower("d", at(8, 5), at(8, 5)), follower("e", at(9, 5), at(9, 5))}, "e", "a", 6, 1},
		"the longer log":                 {[]answer{follower("b", at(7, 5), at(12, 5)), follower("d", at(9, 5), at(9, 5))}, "b", "d", 6, 1},
		"not a discarded tail":           {[]answer{follower("a", at(7, 4), at(20, 4)), follower("d", at(9, 5), at(9, 5))}, "d", "a", 6, 1},
		"not a short log of a new epoch": {[]answer{follower("a", at(3, 4), at(4, 5)), follower("d", at(9, 4), at(9, 4))}, "d", "a", 6, 1},
		"the planned members, if equal":  {[]answer{follower("d", at(9, 5), at(9, 5)), follower("b", at(9, 5), at(9, 5)), follower("a", at(9, 5), at(9, 5))}, "a", "b", 6, 1},
		"above all that nodes have seen": {[]answer{follower("a", at(9, 5), at(9, 5)), follower("d", reborn, reborn)}, "d", "a", 10, 4},
	} {
		p, err := assess(c.answers...)
		want := shard.Config{Epoch: c.epoch, Generation: c.generation, Members: []shard.Member{{Node: c.primary, Boot: newBoot}, {Node: c.partner, Boot: newBoot}}}
		if err != nil || !reflect.DeepEqual(p.Next, want) {
			t.Errorf("%s: got %+v, %v; want %+v", name, p.Next, err, want)
		}
	}
}

func TestRefusals(t *testing.T) {
	d := follower("d", at(9, 5), at(9, 5))
	last := at(shard.MaxGeneration.Origin()+1, 5)
	for want, answers := range map[string][]answer{
		"needs no recovery: a takes":      {d, {"a", newBoot, wire.CopyStatus{Role: wire.Primary, Writable: true}}},
		"needs no recovery: its member b": {d, {"b", oldBoot, wire.CopyStatus{Role: wire.Secondary}}},
		"none of its nodes answers":       nil,
		"on another host":                 {d, follower("e", at(9, 5), at(9, 5))},
		"generations":                     {d, follower("a", last, last)},
	} {
		_, err := assess(answers...)
		if err == nil || !strings.Contains(err.Error(), want) || errors.Is(err, ErrNotWaiting) != strings.HasPrefix(want, "needs no") {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestPrintSaysWhatIsLost(t *testing.T) {
	p, err := assess(follower("b", at(7, 5), at(12, 5)), follower("d", at(9, 5), at(9, 5)), follower("e", at(9, 5), at(9, 5)))
	if err != nil {
		t.Fatal(err)
	}
	var got strings.Builder
	p.Print(&got)
	want := `shard 0: epoch 5, members a b c
  log ends at 12 (epoch 5), committed to 7: b
  log ends at 9 (epoch 5), committed to 9: d e
  no answer, and may hold more: a c
  promote b, with d, as epoch 6 of generation 1
  lost for good: any confirmed write after position 12
  kept, though perhaps never confirmed: the last 3 entries
`
	if got.String() != want {
		t.Errorf("got\n%s\nwant\n%s", &got, want)
	}
}
