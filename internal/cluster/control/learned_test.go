package control

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

// learner is a client that keeps what it has learned, as a node does.
type learner struct {
	*Client
	saved atomic.Pointer[Learned]
}

func dialLearner(t *testing.T, cluster shard.ClusterID, learned Learned, given ...string) *learner {
	l := new(learner)
	l.saved.Store(&learned)
	l.Client = dial(t, Options{Endpoints: given, Cluster: cluster, Logger: quiet, Learned: learned, OnLearned: func(now Learned) { l.saved.Store(&now) }})
	return l
}

func (l *learner) awaitAdded(t *testing.T, want ...string) {
	t.Helper()
	slices.Sort(want)
	eventually(t, func() error {
		signal(l.pool.unsure)
		if got := l.saved.Load().Added; !slices.Equal(got, want) {
			return fmt.Errorf("the client has added %v, want %v", got, want)
		}
		return nil
	})
}

// A client that was given one address of three is like one that started before the store grew.
func TestAClientOutlivesTheOnlyMemberThatItWasGiven(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	cluster := clusterOf(t, s.dial(0))
	given := s.members[0].Listen
	running, other := dialLearner(t, cluster, Learned{}, given), s.dial(1)
	running.awaitAdded(t, s.members[1].Listen, s.members[2].Listen)
	s.stop(0)
	eventually(t, func() error { return other.write(t.Context(), clientv3.OpPut("k", "")) })
	must(t, running.write(t.Context(), clientv3.OpPut("k", "")))
	restarted := dialLearner(t, cluster, *running.saved.Load(), given)
	eventually(t, func() error { return restarted.write(t.Context(), clientv3.OpPut("k", "")) })
	if told := dialLearner(t, cluster, *running.saved.Load(), devclustertest.FreeAddr(t)); len(told.pool.all()) != 1 {
		t.Errorf("a client that was given another address has %d endpoints", len(told.pool.all()))
	}
}

func TestAClientAddsNoMemberTwiceAndDropsThoseThatHaveLeft(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	cluster := clusterOf(t, s.dial(0))
	host, port, err := net.SplitHostPort(s.members[0].Listen)
	must(t, err)
	alias := net.JoinHostPort("::ffff:"+host, port)
	left := Learned{Given: []string{alias}, Added: []string{devclustertest.FreeAddr(t), devclustertest.FreeAddr(t)}}
	dialLearner(t, cluster, left, alias).awaitAdded(t, s.members[1].Listen, s.members[2].Listen)
}

// While the client was down, a member has left, and another cluster's store has got its address.
func TestAClientDropsAnAddedAddressThatLeadsToAnotherStore(t *testing.T) {
	t.Parallel()
	own, c, _ := placed(t, 1)
	other, _, _ := placed(t, 1)
	l := dialLearner(t, clusterOf(t, c), Learned{Given: []string{own.Listen}, Added: []string{other.Listen}}, own.Listen)
	eventually(t, func() error {
		if all := l.pool.all(); len(all) > 1 && all[1].listMembers(t.Context()).store == 0 {
			return errors.New("it has not connected")
		}
		return nil
	})
	l.awaitAdded(t)
}
