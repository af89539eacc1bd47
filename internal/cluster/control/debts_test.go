package control

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.uber.org/zap"
)

// peerOf returns a client that calls a member's peer port as one of its store.
func (s *trio) peerOf(i int) lobbyClient {
	config, err := s.members[i].etcdConfig(zap.NewAtomicLevel())
	must(s.t, err)
	client, err := newLobbyClient(config)
	must(s.t, err)
	client.header = http.Header{storeHeader: {s.servers[i].Load().Cluster().ID().String()}}
	return client
}

// tell gives a member some debts, and returns all that it knows.
func (s *trio) tell(i int, told ...debt) (known []debt) {
	body, err := json.Marshal(told)
	must(s.t, err)
	eventually(s.t, func() error {
		text, err := s.peerOf(i).ask(s.t.Context(), http.MethodPost, s.members[i].PeerListen, debtsPath+s.servers[i].Load().MemberID().String(), string(body))
		return errors.Join(err, json.Unmarshal(text, &known))
	})
	return known
}

func (s *trio) paidDebts(i int) int64 {
	all := &etcdserverpb.RangeRequest{Key: []byte(paidPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(paidPrefix))}
	var found *etcdserverpb.RangeResponse
	eventually(s.t, func() (err error) { found, err = s.servers[i].Load().Range(s.t.Context(), all); return err })
	return found.Count
}

// Two members are restored from when the store had three. They are a majority of that list, so they wait for no other promise.
func TestMembersFromBeforeTheStoreGrewCannotVoteASwapAwayUnnoticed(t *testing.T) {
	t.Parallel()
	const current = 0
	restored, behind := []int{1, 2}, []int{3, 4}
	s := planStore(t, 5)
	all := s.members
	s.members = all[:3]
	s.start(current, 1, 2)
	c := s.dial(current)
	join(t, c, 0, 3)
	watch(t, c)(3)
	first := readAll(t, c, 1)
	s.awaitWhole()
	rollBack := s.snapshot(restored...)
	for _, i := range behind {
		s.members = all[:i+1]
		eventually(t, func() error { return c.Invite(t.Context(), all[i].Name, all[i].PeerListen) })
		s.start(i)
		s.awaitWhole()
	}
	s.stop(0, 1, 2, 3, 4) // etcd panics at its stop if a link was cut that it has kept since a member joined.
	s.start(0, 1, 2, 3, 4)
	s.awaitWhole()
	for _, i := range restored { // Their next start lets another member stand for election first.
		usual := s.members[i].adjust
		s.members[i].adjust = func(config *embed.Config) { usual(config); config.ElectionMs = 50 * electionMs }
	}
	if s.giveOutTwice(first, current, restored, behind, rollBack) {
		t.Error("an epoch was given out twice, and no restart is recorded")
	}
}

// The debt comes to one follower while its streams are open. The other follower hears only from the leader.
func TestADebtTravelsAheadOfRaftAndIsPaidOnceBeforeASwap(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	c := s.dial(0)
	join(t, c, 0, 3)
	watch(t, c)(3)
	s.awaitWhole()
	leader := s.leader()
	near, far := (leader+1)%3, (leader+2)%3
	s.cut([]int{near}, []int{far})
	before, atFar := s.lastRestart(far), s.dialBound(far)

	s.tell(near, "old")
	register(t, s.dial(near), 20, 21)
	var after Restart
	eventually(t, func() (err error) { after, err = atFar.RestartBeforeSwap(t.Context()); return err })
	if known := s.tell(far); !slices.Contains(known, "old") {
		t.Errorf("the other follower knows the debts %v", known)
	}
	if after == before || s.paidDebts(far) != 1 {
		t.Fatal("a swap has passed before the debt was paid")
	}

	s.mend([]int{near, far}, []int{near, far})
	eventually(t, func() error { // A starved machine may make a member too slow to give its commit.
		before := s.lastRestart(near)
		s.stop(far)
		s.start(far)
		after, err := s.dialBound(far).RestartBeforeSwap(t.Context())
		if err != nil {
			after = s.lastRestart(far)
		}
		if after != before {
			return errors.New("a member that has restarted has paid an old debt again")
		}
		return nil
	})
}

func TestAPostedMessageWaitsForItsSendersDebts(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	sender := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(`["posted"]`)) }))
	defer sender.Close()
	client := s.peerOf(0)
	client.header.Set(peerHeader, sender.URL)
	post := func(path string) error { // etcd finds no message in it, and says so.
		_, err := client.ask(t.Context(), http.MethodPost, s.members[0].PeerListen, path, "not a message")
		return err
	}
	eventually(t, func() error {
		if err := post(rafthttp.RaftPrefix); !slices.Contains(s.tell(0), "posted") {
			return errors.Join(errors.New("the member has not learnt the sender's debt"), err)
		}
		return nil
	})
	sender.Close()
	for _, path := range []string{rafthttp.RaftPrefix, rafthttp.RaftSnapshotPrefix} {
		eventually(t, func() error {
			if err := post(path); err == nil || !strings.Contains(err.Error(), http.StatusText(http.StatusServiceUnavailable)) {
				return errors.Join(errors.New("etcd was given a message whose sender does not answer"), err)
			}
			return nil
		})
	}
}

// A store has no level until its cluster is placed.
func TestADebtIsPaidOnlyOnceTheLevelAllows(t *testing.T) {
	t.Parallel()
	s := planStore(t, 1)
	s.start(0)
	clusterOf(t, s.dial(0))
	s.stop(0)
	s.start(0)
	if !s.lastRestart(0).InQuestion() || len(s.tell(0)) != 1 || s.paidDebts(0) != 0 {
		t.Fatalf("the member knows the debts %v, and has paid %d", s.tell(0), s.paidDebts(0))
	}
	join(t, s.dial(0), 0, 3)
	eventually(t, func() error {
		if s.paidDebts(0) != 1 {
			return errors.New("the debt is not paid")
		}
		return nil
	})
}

// Neither of the two has a quorum without the other, so each owes a restart. Every node would vouch again for a second one.
func TestMembersThatStartTogetherRecordOneRestart(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	c := s.dial(0)
	join(t, c, 0, 3)
	watch(t, c)(3)
	s.awaitWhole()
	s.stop(0, 1, 2)
	s.start(0, 1)
	first, second := s.lastRestart(0), s.lastRestart(1)
	var found *etcdserverpb.RangeResponse
	eventually(t, func() (err error) {
		found, err = s.servers[0].Load().Range(t.Context(), &etcdserverpb.RangeRequest{Key: []byte(restartKey)})
		return err
	})
	if !first.InQuestion() || first != second || found.Kvs[0].Version != 1 || s.paidDebts(0) != 2 {
		t.Errorf("the members show the restarts %q and %q, of %d that have paid %d debts", first, second, found.Kvs[0].Version, s.paidDebts(0))
	}
}
