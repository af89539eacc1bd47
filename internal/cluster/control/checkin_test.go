package control

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/cascade-kv/cascade/internal/shard"
)

// cut keeps Raft's messages from passing between two sets of running members. Check-ins and roll calls still pass.
func (s *trio) cut(some, others []int) {
	for _, a := range some {
		for _, b := range others {
			s.servers[a].Load().CutPeer(s.servers[b].Load().MemberID())
			s.servers[b].Load().CutPeer(s.servers[a].Load().MemberID())
		}
	}
}

// mend ends that for the members in some. The others have restarted, or are mended in a call of their own.
func (s *trio) mend(some, others []int) {
	for _, a := range some {
		for _, b := range others {
			s.servers[a].Load().MendPeer(s.servers[b].Load().MemberID())
		}
	}
}

// startHeld starts members that vote, and do nothing else until release is called. entered waits until they have checked in.
func (s *trio) startHeld(which ...int) (entered, release func()) {
	held, started := make(chan struct{}), make(chan struct{}, len(which))
	for _, i := range which {
		usual := s.members[i].started
		s.members[i].started = func(*embed.Etcd) { signal(started); <-held }
		s.start(i)
		s.members[i].started = usual
	}
	entered = func() {
		eventually(s.t, func() error {
			if len(started) < len(which) {
				return errors.New("a member has yet to check in")
			}
			return nil
		})
	}
	return entered, func() { close(held) }
}

func (s *trio) dialBound(i int) *Client {
	c := s.dial(i)
	c.Bind(clusterOf(s.t, c), 0)
	return c
}

func (s *trio) lastRestart(i int) (last Restart) {
	c := s.dialBound(i)
	eventually(s.t, func() (err error) { last, err = c.LastRestart(s.t.Context()); return err })
	return last
}

// snapshot restarts some members, and returns what puts their folders back to that moment.
func (s *trio) snapshot(which ...int) (rollBack func()) {
	s.stop(which...)
	var rollBacks []func()
	for _, i := range which {
		rollBacks = append(rollBacks, save(s.t, s.members[i].Dir))
	}
	s.start(which...)
	s.awaitWhole()
	return func() {
		for _, one := range rollBacks {
			one()
		}
	}
}

func reversed(members []shard.Member) []shard.Member {
	members = slices.Clone(members)
	slices.Reverse(members)
	return members
}

// swap returns the successor of first that the store then holds, and the Restart under which it was sent.
func (s *trio) swap(c *Client, first []shard.Config, members []shard.Member) (stored shard.Config, restart Restart, err error) {
	if restart, err = c.LastRestart(s.t.Context()); err != nil {
		return stored, restart, err
	}
	got, err := c.SwapConfigs(s.t.Context(), restart, successors(first, members...))
	if err != nil || got[0].Epoch == first[0].Epoch {
		return stored, restart, errors.Join(errors.New("the swap is not stored"), err)
	}
	return got[0], restart, nil
}

func (s *trio) awaitSwap(c *Client, first []shard.Config, members []shard.Member) (stored shard.Config, restart Restart) {
	eventually(s.t, func() (err error) { stored, restart, err = s.swap(c, first, members); return err })
	return stored, restart
}

// giveOutTwice has a bare majority store a swap. All of it but one member is then restored, and may elect a member that lacks the swap.
// The restored ones stall before they can record that. The one that has the swap answers only roll calls.
// It reports whether the store has then taken a rival swap with no new Restart.
func (s *trio) giveOutTwice(first []shard.Config, current int, restored, behind []int, rollBack func()) bool {
	const tries = 5
	c, other := s.dialBound(current), s.dialBound(behind[0])
	s.cut(behind, append([]int{current}, restored...))
	won, before := s.awaitSwap(c, first, pair)
	eventually(s.t, func() error {
		if slices.ContainsFunc(behind, func(i int) bool { return s.servers[i].Load().Leader() == s.servers[i].Load().MemberID() }) {
			return errors.New("a member that is cut off still leads")
		}
		return nil
	})

	s.stop(restored...)
	rollBack()
	for _, i := range restored {
		s.servers[current].Load().CutPeer(s.servers[i].Load().MemberID())
	}
	s.mend(behind, restored)
	entered, release := s.startHeld(restored...)
	defer release()
	entered()
	for range tries {
		if again, after, err := s.swap(other, first, reversed(pair)); err == nil && again.Rivals(won) && after == before {
			return true
		}
	}
	return false
}

func TestRestoredMembersCannotVoteASwapAwayUnnoticed(t *testing.T) {
	t.Parallel()
	const current = 0
	for name, parts := range map[string]struct{ restored, behind []int }{
		"one of three": {[]int{1}, []int{2}},
		"two of five":  {[]int{1, 2}, []int{3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			restored, behind := parts.restored, parts.behind
			s := planStore(t, 1+len(restored)+len(behind))
			s.start(slices.Concat([]int{current}, restored, behind)...)
			c := s.dial(current)
			join(t, c, 0, 3)
			watch(t, c)(3)
			first := readAll(t, c, 1)
			s.awaitWhole()
			if s.giveOutTwice(first, current, restored, behind, s.snapshot(restored...)) {
				t.Fatal("an epoch was given out twice, and no restart is recorded")
			}
		})
	}
}

func TestAMinoritysRestartIsRecordedOnlyIfTheOthersCannotCommit(t *testing.T) {
	t.Parallel()
	for size, minority := range map[int][]int{3: {0}, 5: {0, 1}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			s, last := planStore(t, size), size-1
			for i := range size {
				s.start(i)
			}
			s.awaitWhole()
			// A starved machine may make a member too slow to give its commit, which is safe.
			eventually(t, func() error {
				before := s.lastRestart(last)
				s.stop(minority...)
				for _, i := range minority {
					s.start(i)
					s.lastRestart(i)
				}
				if s.lastRestart(last) != before {
					return errors.New("the restart was recorded, although the others ran on")
				}
				return nil
			})

			before := s.lastRestart(last)
			s.stop(append(minority, last)...)
			s.start(0)
			if s.lastRestart(0) == before {
				t.Error("the restart is not recorded, although the others had no quorum")
			}
		})
	}
}

// The member's second start finds that the others can commit, so only their promises are left to tell of its first.
func TestOthersRecordTheRestartOfAMemberThatDiesAfterItsCheckIn(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	before := s.lastRestart(1)
	s.cut([]int{1}, []int{0, 2})
	s.cut([]int{2}, []int{0})
	s.stop(0)
	entered, release := s.startHeld(0)
	entered()
	release()
	s.stop(0)
	s.mend([]int{1, 2}, []int{0, 1, 2})
	s.start(0)
	if s.lastRestart(0) == before {
		t.Error("no restart is recorded")
	}
}

func TestAMemberOfAnotherStoreLetsNobodyVote(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	s.stop(0, 1, 2)
	stranger := s.members[1]
	stranger.Dir, stranger.Members = t.TempDir(), nil
	stranger.Logger, stranger.started = quiet, nil
	stop := serve(t, stranger)
	clusterOf(t, dial(t, Options{Endpoints: []string{stranger.Listen}}))
	stop() // A store that has just been founded would give way to the caller.
	serve(t, stranger)
	before := s.servers[0].Load()
	s.start(0)
	s.awaitLog(0, "waits to vote")
	s.awaitLog(0, stranger.PeerListen+" ("+errOtherStore.Error())
	s.awaitLog(0, s.members[2].PeerListen)
	if s.servers[0].Load() != before {
		t.Error("the member has started")
	}
}

func TestAMemberVotesInNoTermThatHasALeader(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	s.stop(0, 1, 2)
	through := s.servers[0].Load().Term() + 100
	for _, term := range []uint64{through, through - 1} {
		log, err := s.members[0].openRaftLog()
		must(t, err)
		must(t, errors.Join(log.abstainThrough(term), log.close()))
	}
	log, err := s.members[0].openRaftLog()
	must(t, err)
	if log.state.GetTerm() != through || types.ID(log.state.GetVote()) != s.servers[0].Load().MemberID() || log.state.GetCommit() == 0 {
		t.Errorf("the log has %v", log.state)
	}
	must(t, log.close())
	s.start(0, 1, 2)
	s.awaitWhole()
}

func TestWhichAnswersLetARestartedMemberVote(t *testing.T) {
	const self = 1
	list := func(index uint64, ids ...types.ID) voterList {
		l := voterList{Index: index}
		for _, id := range ids {
			l.Voters = append(l.Voters, voter{ID: id, Peer: id.String()})
		}
		return l
	}
	three, five := list(10, 1, 2, 3), list(20, 1, 2, 3, 4, 5)
	promise := func(from types.ID, l voterList) checkInAnswer { return checkInAnswer{Member: from, List: l} }
	commits := func(from types.ID, l voterList) checkInAnswer {
		return checkInAnswer{Member: from, List: l, Commit: &commit{Term: 2}}
	}
	type answers = map[string]checkInAnswer
	for name, c := range map[string]struct {
		own            voterList
		answers        answers
		promised       bool
		votes, excused bool
	}{
		"no answer":                         {own: three},
		"one promise of three":              {own: three, answers: answers{"2": promise(2, three)}, votes: true},
		"one promise of five":               {own: five, answers: answers{"2": promise(2, five)}},
		"two promises of five":              {own: five, answers: answers{"2": promise(2, five), "3": promise(3, five)}, votes: true},
		"one member at two addresses":       {own: five, answers: answers{"2": promise(2, five), "3": promise(2, five)}},
		"a learner's promise":               {own: three, answers: answers{"9": promise(9, three)}},
		"a learner needs most voters":       {own: list(10, 2, 3, 4), answers: answers{"2": promise(2, list(10, 2, 3, 4))}},
		"the store has grown":               {own: three, answers: answers{"2": promise(2, five)}},
		"the store has shrunk":              {own: five, answers: answers{"2": promise(2, list(30, 1, 2, 3))}, votes: true},
		"an earlier release, or no data":    {own: three, answers: answers{"2": {}}, votes: true},
		"one commit":                        {own: five, answers: answers{"2": commits(2, five)}, votes: true},
		"a commit beside an earlier one":    {own: three, answers: answers{"2": commits(2, three), "3": {}}, votes: true},
		"most commit":                       {own: three, answers: answers{"2": commits(2, three), "3": commits(3, three)}, votes: true, excused: true},
		"most commit, but it has promised":  {own: three, answers: answers{"2": commits(2, three), "3": commits(3, three)}, promised: true, votes: true},
		"most commit, but few that it knew": {own: three, answers: answers{"3": commits(3, five), "4": commits(4, five), "5": commits(5, five)}, votes: true},
	} {
		in := newCheckIn(1, voter{ID: self, Peer: "1"}, c.own, newDebts())
		in.promised = c.promised
		for peer, answer := range c.answers {
			in.note(peer, answer, nil)
		}
		if in.mayVote() != c.votes || in.excused() != c.excused {
			t.Errorf("%s: it may vote: %t, and is excused: %t", name, in.mayVote(), in.excused())
		}
	}
}
