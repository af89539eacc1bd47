package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/cascade-kv/cascade/internal/placement"
)

// etcd counts the silent member as running, since its streams still carry heartbeats.
func TestNoMemberIsRemovedIfTheRestWouldHaveNoQuorum(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	leader := 0
	for i := range s.servers {
		if server := s.servers[i].Load(); server.Leader() == server.MemberID() {
			leader = i
		}
	}
	silent, healthy, c := (leader+1)%3, (leader+2)%3, s.dial(leader)
	hangDisk(t, s.servers[silent].Load())
	eventually(t, func() error {
		err := c.Remove(t.Context(), s.members[healthy].Name)
		if err == nil {
			t.Fatal("the healthy member was removed")
		}
		if errors.Is(err, errNoQuorumLeft) && strings.Contains(err.Error(), "from "+s.members[silent].Name+";") {
			return nil
		}
		return err
	})
	s.removed[silent].Store(true)
	eventually(t, func() error { return c.Remove(t.Context(), s.members[silent].Name) })
}

func TestARefusedReplacementRemovesNobody(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	c := s.dial(0)
	const free = "127.0.0.1:1" // Nothing calls a member that is only invited.
	for _, refused := range []struct{ name, peer, why string }{
		{"d", s.members[1].PeerListen, "already a member c1"},
		{"c1", free, "already a member c1"},
		{"d,e", free, "is not NAME=HOST:PORT"},
	} {
		eventually(t, func() error {
			err := c.Replace(t.Context(), "c2", refused.name, refused.peer)
			if err == nil || strings.Contains(err.Error(), "was removed") {
				t.Fatalf("replacing c2 with %s=%s gave %v", refused.name, refused.peer, err)
			}
			if strings.Contains(err.Error(), refused.why) {
				return nil
			}
			return err
		})
	}
	s.awaitWhole()
}

func TestRemovedMembersFoundNoStore(t *testing.T) {
	t.Parallel()
	s := planTrio(t)
	s.start(0, 1)
	s.members[2].Members = s.peers()
	ended := make(chan error, 1)
	background(t, func(ctx context.Context) { ended <- Serve(ctx, s.members[2]) })
	s.awaitWhole()
	c := s.dial(0)
	eventually(t, func() error { return c.Remove(t.Context(), "c2") })
	if err := <-ended; !errors.Is(err, errNotInvited) {
		t.Fatalf("the removed member ended with %v", err)
	}

	// The store is now out of its sight, and the others that it lists have no data either.
	s.stop(0, 1)
	s.members[0].Dir, s.members[1].Dir = t.TempDir(), t.TempDir()
	s.start(0, 1, 2)
	s.awaitLog(2, "founds no new one")
	if _, err := s.dial(0).Cluster(t.Context()); err == nil {
		t.Fatal("a store was founded")
	}
	s.stop(2)
	s.members[2].Dir = t.TempDir()
	s.start(2)
	s.awaitWhole()
}

// Go reads the proxy's variables once, so this takes a process of its own.
func TestMembersUseNoProxy(t *testing.T) {
	t.Parallel()
	const child = "CASCADE_TEST_PROXY"
	if os.Getenv(child) == "" {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), child+"=1", "HTTPS_PROXY=http://"+listen(t).Addr().String(), "NO_PROXY=", "no_proxy=")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	members, peers := map[string]Member{}, []string(nil)
	for _, name := range []string{"a", "b"} {
		members[name] = newMember(t, placement.Spec{Nodes: 3, Shards: 1})
		// This address leads to loopback too, but Go would use the proxy for it.
		peers = append(peers, name+"="+strings.Replace(members[name].PeerListen, "127.0.0.1", "0.0.0.0", 1))
	}
	for name, m := range members {
		m.Name, m.Members, m.adjust = name, peers, skipFsync // They make their own certificates.
		serve(t, m)
	}
	register(t, dial(t, Options{Endpoints: []string{members["a"].Listen}}), 0, 1)
}

// etcd refuses until the member that would stay has been connected for five seconds.
func TestAMemberIsRemovedJustAfterAnotherHasRestarted(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	s.stop(1)
	s.start(1)
	s.awaitWhole()
	c := s.dial(0)
	s.removed[2].Store(true)
	eventually(t, func() error {
		err := c.Remove(t.Context(), "c2")
		if errors.Is(rpctypes.Error(err), rpctypes.ErrUnhealthy) {
			t.Fatalf("the operator is told only: %v", err)
		}
		if err != nil && strings.Contains(err.Error(), "there is no member") {
			return nil // An earlier try has landed.
		}
		return err
	})
}

func TestALearnerThatDiesKeepsNoOtherMemberOut(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	c, dead := s.dial(0), newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	eventually(t, func() error { return c.Invite(t.Context(), "c3", dead.PeerListen) })
	stateOfDead := func(want MemberState) error {
		listed, err := c.Members(t.Context())
		if err == nil && listed[len(listed)-1].State != want {
			err = fmt.Errorf("the members are %+v", listed)
		}
		return err
	}
	eventually(t, func() error {
		_, _ = c.raft().MemberAdd(t.Context(), &etcdserverpb.MemberAddRequest{PeerURLs: []string{"https://" + dead.PeerListen}, IsLearner: true})
		return stateOfDead(Learning)
	})
	s.stop(2)
	s.members[2].Dir = t.TempDir()
	s.start(2)
	s.awaitLog(2, "only one member can at a time")
	eventually(t, func() error { return stateOfDead(Invited) })
	s.awaitLog(2, "now votes")
	dead.Name, dead.Members = "c3", append(s.peers(), "c3="+dead.PeerListen)
	serve(t, dead)
	eventually(t, func() error { return stateOfDead(Voting) })
}

// hookedLog runs a function when a line with some text is written.
type hookedLog struct {
	text string
	run  func()
}

func (h hookedLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), h.text) {
		h.run()
	}
	return len(line), nil
}

func TestAJoinerThatTheOthersDoNotListJoinsAgain(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	s.stop(2)
	c := s.dial(0)
	var expelled atomic.Bool
	expelLearner := func() {
		for !expelled.Load() && t.Context().Err() == nil {
			listed, _ := c.Members(t.Context())
			i := slices.IndexFunc(listed, func(m MemberInfo) bool { return m.Peer == s.members[2].PeerListen })
			expelled.Store(i >= 0 && (listed[i].State == Invited || c.expel(t.Context(), listed[i].id) == nil))
		}
	}
	s.members[2].Dir = t.TempDir()
	s.members[2].Logger = slog.New(slog.NewTextHandler(hookedLog{"joined the control store", expelLearner}, nil))
	s.start(2)
	eventually(t, func() error {
		wasExpelled := expelled.Load()
		listed, err := c.Members(t.Context())
		if err == nil && (!wasExpelled || len(listed) != len(s.members) || slices.ContainsFunc(listed, func(m MemberInfo) bool { return m.State != Voting })) {
			err = fmt.Errorf("the members are %+v", listed)
		}
		return err
	})
}
