package control

import (
	"context"
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

func TestThePlannerRelievesAFullEtcdThatItShares(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "shared-etcd-fills", "the store stays full")
	c, _ := smallOutside(t)
	eventually(t, func() error { return c.write(t.Context(), clientv3.OpPut("/another-program", "")) })
	fill(t, c)
	now, err := c.pool.commit(t.Context(), currentRead)
	must(t, err)
	if err := c.relieve(t.Context(), &ownHistory{client: c, log: quiet}, now.Header.Revision); errors.Is(err, errShared) {
		bug.Errorf("the store stays full: %v", err)
	} else {
		must(t, err)
	}
}

func TestAClientFollowsMembersThatMoveInTurn(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "nodes-keep-old-control-addresses", "the client has lost the store")
	s := newTrio(t)
	s.awaitWhole()
	c := s.watchAll()
	for i := range s.members {
		eventually(t, func() error { _, err := c.Members(t.Context()); return err })
		s.stop(i)
		s.members[i].Listen = devclustertest.FreeAddr(t)
		s.start(i)
		s.awaitWhole()
	}
	if _, err := c.Members(t.Context()); err != nil {
		bug.Errorf("the client has lost the store: %v", err)
	}
}

// Only the leader's database is slow here, and not its log. The swaps go through it, so each waits for that.
func TestALeaderWithASlowDiskHandsOver(t *testing.T) {
	t.Parallel()
	const fsync, shareOfAFailover = 600 * time.Millisecond, 6 * time.Second
	bug := knownbug.Sometimes(t, "one-slow-control-leader", "the slow member still leads")
	s := newTrio(t)
	s.awaitWhole()
	leader := 0
	for i := range s.servers {
		if server := s.servers[i].Load(); server.Leader() == server.MemberID() {
			leader = i
		}
	}
	c, slow := s.dial(leader), s.servers[leader].Load()
	join(t, c, 0, 0)
	watch(t, c)(3)
	from, last := readAll(t, c, 1), lastRestart(t, c)
	background(t, func(ctx context.Context) {
		for writes := slow.Backend().BatchTx(); ctx.Err() == nil; writes.Unlock() {
			writes.LockOutsideApply()
			time.Sleep(fsync)
		}
	})
	for began := time.Now(); slow.Leader() == slow.MemberID(); {
		if time.Since(began) > shareOfAFailover {
			bug.Fatalf("the slow member still leads after %v of swaps", shareOfAFailover)
		}
		if next, err := c.SwapConfigs(t.Context(), last, successors(from, pair...)); err == nil {
			from = next
		}
	}
}
