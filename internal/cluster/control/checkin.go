package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A member that starts from its old folder may have been restored from a snapshot. Its vote could then elect
// a leader that lacks a swap (S10). So before it starts etcd, it checks in with the others on their peer ports.
// Each gives one of two answers:
//
//   - A commit: the store has committed an entry since the call came. A majority without the caller
//     then holds all that the caller may have forgotten.
//   - A promise: this member will record a Restart before it answers another roll call or gives a commit.
//
// The member starts after one commit, or once a majority has promised, itself included. It records a Restart
// unless a majority has given commits. Promises are kept in memory, so that majority must be there to
// include a member that shared any promise which this one has forgotten.
//
// Promises go by a list of voters that may be too old, which debts.go makes up for.
//
// journal/check-in-before-voting.md has the whole argument.

const (
	checkInPath = "/cascade/check-in"

	// etcd sends these two headers with each call between members, and so does a check-in.
	storeHeader = "X-Etcd-Cluster-Id"
	peerHeader  = "X-Peerurls"
	// debtHeader has the caller's own debt, by which those that promise can share one Restart.
	debtHeader = "Cascade-Debt"
)

// checkIn is the state of a member that waits to start.
type checkIn struct {
	store   types.ID
	self    voter
	debts   *debts
	log     logRank
	own     voterList     // From its folder, so it may be out of date.
	changed chan struct{} // Signalled after each answer, and each new address.

	mu       sync.Mutex
	newest   voterList
	peers    map[string]error         // Every address at which a member may be, with why it has not answered.
	answers  map[string]checkInAnswer // By address.
	promised bool                     // This member has promised another.
}

// checkIn returns once this member may vote. The commit is nil if the member must record a Restart.
// The member takes over the debts that come with a commit, and without one it draws its own.
func (r *running) checkIn(ctx context.Context, config *embed.Config, own voterList, log *logEnding) (*commit, error) {
	m, owed := r.Member, r.debts
	self := voter{Peer: config.AdvertisePeerUrls[0].Host}
	alone := len(own.Voters) == 1 && own.Voters[0].Peer == self.Peer
	if alone || log == nil {
		owed.draw()
		return nil, nil
	}
	self.ID = log.self
	c := newCheckIn(log.store, self, own, owed)
	c.log = log.rank()
	c.learn(listedVoters(config).peers()...)
	err := c.run(ctx, m, config, r.peers)
	if err == nil {
		err = m.abstainThrough(c.latestCommit().Term, *log)
	}
	if latest := c.latestCommit(); latest.Term > 0 {
		owed.learn(latest.Debts)
	} else {
		owed.draw()
		r.election.rank, r.election.term, r.election.stands = &c.log, log.state.GetTerm(), !c.outranked()
		config.InitialElectionTickAdvance = false // Early timers would compete with the member that stands first.
	}
	if err != nil || !c.excused() {
		return nil, err
	}
	m.Logger.Info("the control store ran on without this member, so its restart needs no vouching")
	return new(c.latestCommit()), nil
}

func newCheckIn(store types.ID, self voter, own voterList, owed *debts) *checkIn {
	c := &checkIn{store: store, self: self, debts: owed, own: own, newest: own, changed: make(chan struct{}, 1),
		peers: map[string]error{}, answers: map[string]checkInAnswer{}}
	c.learn(own.peers()...)
	return c
}

// run asks every address that it knows or learns, and answers the others' check-ins meanwhile.
func (c *checkIn) run(ctx context.Context, m Member, config *embed.Config, port *peerPort) error {
	port.answerWith(c)
	defer port.answerWith(nil) // So no promise follows the check-in's verdict.
	client := port.client.patientFor(commitPatience)
	client.header = http.Header{storeHeader: {c.store.String()}, peerHeader: {config.AdvertisePeerUrls[0].String()}, debtHeader: {string(c.debts.own)}}

	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked := map[string]bool{}
	explain := time.After(explainEvery)
	var enough <-chan time.Time
	for {
		if c.mayVote() && enough == nil {
			enough = time.After(lateCommitPatience)
		}
		if c.mayVote() && (c.excused() || !c.mayBeExcused()) {
			return nil
		}
		silent := c.silent()
		for peer := range silent {
			if !asked[peer] {
				asked[peer] = true
				asking.Go(func() { c.ask(ctx, client, peer) })
			}
		}
		select {
		case <-c.changed:
		case <-enough:
			if enough = nil; c.mayVote() { // A newer list of voters may have come meanwhile.
				return nil
			}
		case <-explain:
			explain = time.After(noQuorumEvery)
			m.Logger.Warn("this member has restarted and has no quorum, so it waits to vote; check that the others run at these addresses",
				"silent", describeSilent(c.silent()))
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// ask repeats its call until it has an answer, or ctx ends.
func (c *checkIn) ask(ctx context.Context, client lobbyClient, peer string) {
	for {
		var answer checkInAnswer
		text, err := client.ask(ctx, http.MethodPost, peer, checkInPath, "")
		switch {
		case err == nil:
			err = json.Unmarshal(text, &answer)
		case errors.Is(err, errNoSuchPath):
			// A member without data answers no roll call, which is as good as a promise. One of an
			// earlier release cannot promise, and waiting for it would stop every upgrade.
			err = nil
		}
		c.note(peer, answer, err)
		if err == nil || clock.Sleep(ctx, lobbyPoll) != nil {
			return
		}
	}
}

func (c *checkIn) note(peer string, answer checkInAnswer, failure error) {
	c.learn(answer.List.peers()...)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.peers[peer] = failure
	if failure != nil {
		return
	}
	c.answers[peer] = answer
	if answer.List.Index > c.newest.Index {
		c.newest = answer.List
	}
	signal(c.changed)
}

var errNoAnswer = errors.New("no answer")

// learn adds addresses to ask. A wrong one does no harm, since an answer names its member.
func (c *checkIn) learn(peers ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, peer := range peers {
		if _, known := c.peers[peer]; !known && peer != "" && peer != c.self.Peer {
			c.peers[peer] = errNoAnswer
			signal(c.changed)
		}
	}
}

// ServeHTTP promises other members that check in. Members that have moved show their new addresses by calling.
func (c *checkIn) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if refuseOtherStore(w, request, c.store) {
		return
	}
	c.learn(callerOf(request.Header))
	if request.URL.Path != checkInPath {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	c.debts.learn([]debt{debtOf(request.Header)})
	c.mu.Lock()
	c.promised = true
	c.mu.Unlock()
	signal(c.changed)
	checkInAnswer{Member: c.self.ID, List: c.own, Log: &c.log}.send(w)
}

// defers leaves a stream for Raft's messages to etcd, so that its reader need not dial again.
func (c *checkIn) defers(request *http.Request) bool {
	stream := request.Header.Get(storeHeader) == c.store.String() && strings.HasPrefix(request.URL.Path, rafthttp.RaftStreamPrefix)
	if stream {
		c.learn(callerOf(request.Header))
	}
	return stream
}

// outranked reports that some member which has answered would refuse this one its vote, or goes first with the same log.
func (c *checkIn) outranked() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, answer := range c.answers {
		if answer.Log != nil && answer.Log.outranks(c.log) {
			return true
		}
	}
	return false
}

// silent returns the addresses that have not answered, with the reasons.
func (c *checkIn) silent() map[string]error {
	c.mu.Lock()
	defer c.mu.Unlock()
	silent := maps.Clone(c.peers)
	maps.DeleteFunc(silent, func(_ string, failure error) bool { return failure == nil })
	return silent
}

func describeSilent(silent map[string]error) string {
	var reasons []string
	for _, peer := range slices.Sorted(maps.Keys(silent)) {
		reasons = append(reasons, fmt.Sprintf("%s (%v)", peer, silent[peer]))
	}
	return strings.Join(reasons, ", ")
}

// latestCommit returns the zero commit if no member has given one.
func (c *checkIn) latestCommit() (latest commit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, answer := range c.answers {
		if answer.Commit != nil && answer.Commit.after(latest) {
			latest = *answer.Commit
		}
	}
	return latest
}

// count returns what the voters of a list have answered. This member counts as one that promises.
func (c *checkIn) count(list voterList) (commits, promises int) {
	for _, v := range list.Voters {
		answer, answered := c.answerOf(v)
		switch {
		case answer.Commit != nil:
			commits++
		case answered || v.is(c.self):
			promises++
		}
	}
	return commits, promises
}

func (c *checkIn) answerOf(v voter) (checkInAnswer, bool) {
	for peer, answer := range c.answers {
		if v.is(voter{ID: answer.Member, Peer: peer}) {
			return answer, true
		}
	}
	return checkInAnswer{}, false
}

func (c *checkIn) mayVote() bool {
	if c.latestCommit().Term > 0 {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, promises := c.count(c.newest)
	return c.newest.isMajority(promises)
}

// excused reports that this member need not record a Restart. Its own list counts
// too, since members that were restored together could form a quorum of that one.
func (c *checkIn) excused() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	ofOwn, _ := c.count(c.own)
	ofNewest, _ := c.count(c.newest)
	return !c.promised && c.own.isMajority(ofOwn) && c.newest.isMajority(ofNewest)
}

// mayBeExcused reports that the answers which are still to come could excuse this member.
func (c *checkIn) mayBeExcused() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, promises := c.count(c.newest)
	return !c.promised && c.newest.isMajority(len(c.newest.Voters)-promises)
}
