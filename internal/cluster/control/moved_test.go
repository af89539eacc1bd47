package control

import (
	"errors"
	"maps"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"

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

// c0 learns of the move only after some seconds. Until then it has c1 at the address that is now c2's.
func TestAnEmptiedMemberAtAnothersOldAddressExpelsNobodyElse(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	before, err := s.dial(0).Members(t.Context())
	must(t, err)
	j := joiner{Member: s.members[2], config: &embed.Config{Name: "c2"}, given: s.dial(0).options.Credentials, self: s.members[1].PeerListen}
	j.config.AdvertisePeerUrls, err = urlOf(j.self)
	must(t, err)
	time.Sleep(etcdserver.HealthInterval) // Until then etcd itself refuses to remove a voter.
	eventually(t, func() error {
		if err = j.join(t.Context(), []string{s.members[0].Listen}); !j.quorum {
			return err
		}
		return nil
	})
	if !errors.Is(err, errAnothersAddress) {
		t.Fatalf("it ended with %v", err)
	}
	s.stop(1, 2)
	one, two := &s.members[1], &s.members[2]
	one.Listen, one.PeerListen, two.Listen, two.PeerListen = two.Listen, two.PeerListen, one.Listen, one.PeerListen
	two.Dir = t.TempDir()
	s.start(1, 2)
	s.awaitLog(2, "now votes")
	s.awaitWhole()
	if after, err := s.dial(0).Members(t.Context()); err != nil || after[1].id != before[1].id {
		t.Errorf("the members were %+v, and are %+v: %v", before, after, err)
	}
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
