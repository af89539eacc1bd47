package control

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/devcluster/devclustertest"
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
	s.start(0, 1)
	serve(t, s.members[2]) // With the old list.
	s.awaitLog(2, "a control member has moved")
	s.awaitWhole()
	s.stop(1)
	s.members[1].Dir = t.TempDir()
	s.start(1)
	s.awaitWhole()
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
