package control

import (
	"maps"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestMembersThatAllMoveFindEachOther(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	cluster := clusterOf(t, s.dial(0))
	for range 2 {
		s.stop(0, 1, 2)
		for i := range s.members {
			s.members[i].Listen, s.members[i].PeerListen = devclustertest.FreeAddr(t), devclustertest.FreeAddr(t)
		}
		s.start(0, 1, 2)
		s.awaitWhole()
	}
	s.stop(1)
	s.members[1].Dir = t.TempDir()
	s.start(1)
	s.awaitWhole()
	if now := clusterOf(t, s.dial(1)); now != cluster {
		t.Errorf("the store holds %q, not %s", now, cluster)
	}
}

func TestAMemberThatStaysLearnsWhereMostHaveMoved(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	s.stop(0, 1, 2)
	for i := range 2 {
		s.members[i].Listen, s.members[i].PeerListen = devclustertest.FreeAddr(t), devclustertest.FreeAddr(t)
	}
	s.start(0)
	serve(t, s.members[2]) // With the old list.
	s.awaitLog(2, "a control member has moved")
	s.members[1].Dir = t.TempDir()
	s.start(1)
	s.awaitWhole()
}

func TestWhoseWordCountsOnAMove(t *testing.T) {
	const self = 3
	old, two, all := addressBook{1: "a", 2: "b", 3: "c"}, addressBook{1: "A", 2: "B", 3: "c"}, addressBook{1: "A", 2: "B", 3: "C"}
	for name, c := range map[string]struct {
		own   addressBook
		books map[types.ID]addressBook
		want  movedError
	}{
		"both have moved":           {old, map[types.ID]addressBook{1: two, 2: two}, movedError{1: "A", 2: "B"}},
		"one of them is silent":     {old, map[types.ID]addressBook{1: two}, movedError{1: "A", 2: "B"}},
		"one has yet to move":       {old, map[types.ID]addressBook{1: two, 2: old}, movedError{1: "A"}},
		"this one has yet to move":  {old, map[types.ID]addressBook{1: all, 2: all}, nil},
		"this one has moved first":  {all, map[types.ID]addressBook{1: old, 2: old}, nil},
		"a stayer has yet to learn": {addressBook{1: "A", 2: "b", 3: "c"}, map[types.ID]addressBook{2: old}, nil},
	} {
		if got := c.own.moves(self, c.books); !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, addressBook(got), addressBook(c.want))
		}
	}
}

func TestAMemberThatMovesAloneSaysWhatToDo(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	s.stop(2)
	s.members[2].PeerListen = devclustertest.FreeAddr(t)
	s.start(2)
	s.awaitLog(2, "members replace c2 c2="+s.members[2].PeerListen)
}

func TestAMemberWithoutAQuorumSaysWhereItLooksForTheOthers(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	s.stop(1, 2)
	s.awaitLog(0, "has no quorum")
	s.awaitLog(0, "c1="+s.members[1].PeerListen)
}
