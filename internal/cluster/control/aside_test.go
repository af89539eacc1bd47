package control

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/wire"
)

// watchAll returns a client of all the members that looks after them as a node does.
func (s *trio) watchAll() *Client {
	c := dial(s.t, Options{Endpoints: []string{s.members[0].Listen, s.members[1].Listen, s.members[2].Listen}})
	background(s.t, func(ctx context.Context) { c.WatchRefusal(ctx, func() int { return 3 }) })
	return c
}

// setAside hangs the disk of a member that does not lead, which then answers and cannot serve.
func (s *trio) setAside() (which int, mend func()) {
	if server := s.servers[0].Load(); server.Leader() == server.MemberID() {
		which = 1
	}
	writes := s.servers[which].Load().Backend().BatchTx()
	writes.LockOutsideApply()
	mend = sync.OnceFunc(writes.Unlock)
	s.t.Cleanup(mend)
	other := s.dial(2)
	eventually(s.t, func() error { return other.write(s.t.Context(), clientv3.OpPut("k", "")) })
	return which, mend
}

func TestAMemberThatTakesNoPartIsUnreached(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	c := s.watchAll()
	await := func(want ...string) {
		t.Helper()
		eventually(t, func() error {
			if got, cut := c.Unreached(); cut || !slices.Equal(got, want) {
				return fmt.Errorf("cut off: %t, with %v unreached; want %v", cut, got, want)
			}
			return nil
		})
	}
	which, mend := s.setAside()
	await(s.members[which].Listen)
	mend()
	await()
}

// The member that cannot serve is the first to connect, while the listing's first call waits for another.
func TestTheMembersAreListedByOneThatHasAnswered(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	which, _ := s.setAside()
	c := dial(t, Options{Endpoints: []string{s.members[2].Listen, s.members[which].Listen}})
	eventually(t, func() error { _, err := c.pool.commit(t.Context(), currentRead); return err })
	c.pool.preferred.Store(c.pool.all()[1]) // As announce does.
	eventually(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), memberTimeout)
		defer cancel()
		_, err := c.raft().MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
		return err
	})
}

func TestALostMajorityIsNamed(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	c := s.watchAll()
	s.stop(0, 1)
	must(t, os.RemoveAll(s.members[0].Dir))
	must(t, os.RemoveAll(s.members[1].Dir))
	s.start(0, 1)
	eventually(t, func() error {
		if got := c.Refusal(); got != wire.MajorityLost {
			return fmt.Errorf("the refusal is %q", got)
		}
		return nil
	})
	s.awaitLog(2, "this one too")
}

func TestAMemberThatHearsNoOtherFailsSoundingsButIsNotNamedAmongTheDead(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	c := s.watchAll()
	s.stop(0, 1)
	eventually(t, func() error {
		if !c.pool.all()[2].silent() {
			return errors.New("the survivor still takes part")
		}
		return nil
	})
	eventually(t, func() error {
		if got, cut := c.Unreached(); !cut || !slices.Equal(got, []string{s.members[0].Listen, s.members[1].Listen}) {
			return fmt.Errorf("cut off: %t, with %v unreached", cut, got)
		}
		return nil
	})
}
