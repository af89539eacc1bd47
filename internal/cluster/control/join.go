package control

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

// otherMembership is etcd's only sign that a joiner has found other members than it was given.
const otherMembership = "member count is unequal"

var (
	errNotInvited      = errors.New("the control store has no member at this address")
	errAnothersAddress = errors.New("the control store has another member at this address")
)

// joiner finds a place for a member that has no data. Raft is safe only if a voter
// remembers its votes and its log, so such a member never takes its old place. It
// joins as a new one without a vote or, if no member has data, they found a new store.
type joiner struct {
	Member
	config  *embed.Config
	given   *auth.Credentials
	lobby   *lobby
	self    string   // This member's peer address.
	others  []string // Those of the others in Members.
	quorum  bool     // The last try found one.
	outcast bool     // Its store removed it, and so runs on.

	silentLearner uint64 // Zero if the last try found none.
	silentSince   time.Time
}

// enter completes the config of a member whose folder is empty or not trusted.
func (m Member) enter(ctx context.Context, config *embed.Config, given *auth.Credentials) (err error) {
	if trusted, err := m.trusted(); trusted || err != nil {
		return err
	}
	j := &joiner{Member: m, config: config, given: given, self: config.AdvertisePeerUrls[0].Host}
	j.others = slices.DeleteFunc(listedVoters(config).peers(), func(peer string) bool { return peer == j.self })
	if j.outcast, err = m.wasRemoved(); err != nil {
		return err
	}
	if len(j.others) == 0 {
		if j.outcast {
			return errOutcast
		}
		config.InitialClusterToken = rand.Text()
		return m.startAfresh()
	}
	if j.lobby, err = openLobby(config, given, !j.outcast); err != nil {
		return err
	}
	defer j.lobby.close()
	if err := m.startAfresh(); err != nil {
		return err
	}
	for explainAt := time.Now().Add(explainEvery); ; {
		err := j.try(ctx)
		if err == nil || errors.Is(err, errNotInvited) || errors.Is(err, ErrSpec) || errors.Is(err, ErrTooOld) {
			return err
		}
		if time.Now().After(explainAt) {
			explainAt = time.Now().Add(explainEvery)
			j.explain(err)
		}
		select {
		case config.InitialClusterToken = <-j.lobby.token:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(lobbyPoll):
		}
	}
}

func (j *joiner) explain(reason error) {
	if j.quorum || j.outcast {
		j.Logger.Warn("waiting to join the control store", "reason", reason)
		return
	}
	j.Logger.Warn("this member has no data, and waits for the others; if most have lost theirs for good, "+
		"start every member with an empty folder and run `cascade recover`", "reason", reason)
}

func (j *joiner) try(ctx context.Context) error {
	j.quorum = false
	var absent []string
	for _, peer := range j.others {
		if j.lobby.waits(ctx, peer) {
			continue
		}
		if endpoints := j.lobby.endpoints(ctx, peer, j.self); len(endpoints) > 0 && len(j.lobby.token) == 0 {
			return j.join(ctx, endpoints)
		}
		absent = append(absent, peer)
	}
	switch first := slices.Min(j.others); {
	case j.outcast:
		return errOutcast
	case len(absent) > 0:
		return fmt.Errorf("no answer from %s", strings.Join(absent, ", "))
	case j.Spec == nil:
		return errNoSpec
	case first < j.self:
		return fmt.Errorf("no member has data, and %s has yet to found a store", first)
	}
	// etcd derives its ids from the token, so nothing left of an earlier store can
	// talk to this one. A member that misses it joins like any other.
	j.config.InitialClusterToken = rand.Text()
	for _, peer := range j.others {
		_, _ = j.lobby.ask(ctx, http.MethodPost, peer, lobbyPath, j.config.InitialClusterToken)
	}
	return nil
}

// join replaces this member's old identity, if it has one, by a new learner.
func (j *joiner) join(ctx context.Context, endpoints []string) error {
	store, err := Dial(Options{Endpoints: endpoints, Credentials: j.given})
	if err != nil {
		return err
	}
	defer store.Close()
	if _, err := store.StoreState(ctx); err != nil {
		return err
	}
	members, err := store.Members(ctx)
	if err != nil {
		return err
	}
	j.quorum = true
	if err := j.checkAddress(ctx, store, members); err != nil {
		return err
	}
	i := slices.IndexFunc(members, func(m MemberInfo) bool { return m.Peer == j.self })
	if i < 0 {
		return fmt.Errorf("%w; run `cascade control members add %s=%s` first", errNotInvited, j.config.Name, j.self)
	}
	if old := members[i].id; old != 0 {
		if err := store.write(ctx, clientv3.OpPut(invitePrefix+j.config.Name, j.self)); err != nil {
			return err
		}
		if err := store.expel(ctx, old); err != nil {
			return err
		}
	}
	if err := j.makeRoom(ctx, store, members); err != nil {
		return err
	}
	call, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	added, err := store.raft().MemberAdd(call, &etcdserverpb.MemberAddRequest{PeerURLs: []string{j.config.AdvertisePeerUrls[0].String()}, IsLearner: true})
	if err != nil {
		return err
	}
	cluster := make([]string, len(added.Members))
	for i, m := range added.Members {
		// etcd matches the others by address, and one that has not started has no name.
		if cluster[i] = fmt.Sprintf("%x=%s", m.ID, m.PeerURLs[0]); m.ID == added.Member.ID {
			cluster[i] = j.config.Name + "=" + m.PeerURLs[0]
		}
	}
	j.config.InitialCluster, j.config.ClusterState = strings.Join(cluster, ","), embed.ClusterStateFlagExisting
	j.Logger.Info("joined the control store, without a vote until it has caught up")
	return j.forgetRemoval()
}

// checkAddress fails while any member that answers has another at this one's address. Each learns of a move by itself.
// Until it has, it would have this member expel the other in place of its own old identity, and would not add it.
func (j *joiner) checkAddress(ctx context.Context, store *Client, members []MemberInfo) error {
	listed := slices.Clone(members)
	for _, m := range members {
		if m.Name != j.config.Name {
			listed = append(listed, store.listedBy(ctx, m)...)
		}
	}
	for _, m := range listed {
		if m.Peer == j.self && m.id != 0 && m.Name != "" && m.Name != j.config.Name {
			return fmt.Errorf("%w; unless %s has just moved, correct --name or run `cascade control members replace %[2]s %s=%s`", errAnothersAddress, m.Name, j.config.Name, j.self)
		}
	}
	return nil
}

// makeRoom expels another learner that stays silent. That has no vote, and keeps its invitation, so it joins afresh if it returns.
func (j *joiner) makeRoom(ctx context.Context, store *Client, members []MemberInfo) error {
	i := slices.IndexFunc(members, func(m MemberInfo) bool { return m.State == Learning && m.Peer != j.self })
	if i < 0 {
		return nil
	}
	switch learner := members[i]; {
	case store.answers(ctx, learner):
		j.silentLearner = 0
	case learner.id != j.silentLearner:
		j.silentLearner, j.silentSince = learner.id, time.Now()
	case time.Since(j.silentSince) > learnerPatience:
		j.Logger.Warn("taking the turn of a member that fell silent while it caught up; that one joins afresh when it returns", "member", learner.Name)
		return store.expel(ctx, learner.id)
	}
	return fmt.Errorf("%s is catching up, and only one member can at a time", members[i].Name)
}

// earnVote has a learner promoted. The leader refuses until it has caught up.
func (m Member) earnVote(ctx context.Context, server *etcdserver.EtcdServer, name string) {
	untilDone(ctx, server, memberTimeout, func(call context.Context) bool {
		if self := server.Cluster().Member(server.MemberID()); self != nil && self.IsLearner {
			if _, err := server.PromoteMember(call, uint64(self.ID)); err == nil {
				m.Logger.Info("caught up with the control store, and now votes")
			}
			return false
		}
		_, err := server.DeleteRange(call, &etcdserverpb.DeleteRangeRequest{Key: []byte(invitePrefix + name)})
		return err == nil
	})
}

// untilDone waits for a member to be ready, and repeats try until it reports true or ctx ends.
func untilDone(ctx context.Context, server *etcdserver.EtcdServer, timeout time.Duration, try func(context.Context) bool) {
	select {
	case <-server.ReadyNotify():
	case <-ctx.Done():
	}
	ctx, done := context.WithCancel(ctx)
	defer done()
	retry(ctx, func() {
		call, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if try(call) {
			done()
		}
	})
}
