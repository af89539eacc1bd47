package control

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/fair"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// alongALine times the way from a place to the addresses at other places. A place is milliseconds from one end.
func alongALine(from time.Duration, place func(addr string) time.Duration) roundTripper {
	return func(_ context.Context, addr string) (time.Duration, error) {
		return (place(addr)-from).Abs()*time.Millisecond + time.Millisecond, nil
	}
}

func TestTheBestLeaderIsNearThePrimariesButNotLostWithThem(t *testing.T) {
	places := map[string]time.Duration{"a": 0, "b": 25, "c": 70, "d": 150, "e": 280}
	for name, test := range map[string]struct {
		primaries []string
		want      string
	}{"one group": {[]string{"a"}, "b"}, "a group in each region": {[]string{"a", "b", "c", "d", "e"}, "b"}, "a far group": {[]string{"e"}, "d"}} {
		layout := &placement.Layout{}
		for _, region := range test.primaries {
			layout.Nodes = append(layout.Nodes, placement.Node{ID: shard.NodeID(region), Region: shard.Region(region), Addr: region})
			layout.Homes = append(layout.Homes, placement.Home{Members: []shard.NodeID{shard.NodeID(region)}})
		}
		best, least := "", time.Hour
		for member, place := range places {
			others := slices.DeleteFunc([]string{"a", "b", "c", "d", "e"}, func(other string) bool { return other == member })
			delay, err := alongALine(place, func(addr string) time.Duration { return places[addr] }).failoverDelay(t.Context(), layout, others)
			if must(t, err); delay < least {
				best, least = member, delay
			}
		}
		if best != test.want {
			t.Errorf("%s: %s would lead, want %s", name, best, test.want)
		}
	}
}

func TestOneSlowTimingMakesNoAddressSeemFar(t *testing.T) {
	taken := time.Millisecond
	trip := roundTripper(func(context.Context, string) (time.Duration, error) { return taken, nil }).steadied()
	_, _ = trip(t.Context(), "a")
	taken = time.Second
	if got, _ := trip(t.Context(), "a"); got >= sameRegionTrip {
		t.Errorf("the round trip counts as %v", got)
	}
}

func TestTheLeadGoesToTheMemberThatFailoversWaitLeastFor(t *testing.T) {
	t.Parallel()
	const best = 1
	s, places := planTrio(t), []time.Duration{0, 25, 280}
	place := func(addr string) time.Duration { // Every node is where the first member is.
		return places[max(0, slices.IndexFunc(s.members, func(m Member) bool { return m.Listen == addr }))]
	}
	for i := range s.members {
		s.members[i].trip, s.members[i].estimateEvery = alongALine(places[i], place), 50*time.Millisecond
	}
	s.start(0, 1, 2)
	join(t, s.dial(0), 0, shard.FullSet)
	for _, worse := range []int{0, 2} {
		eventually(t, func() error {
			server := s.servers[worse].Load()
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			return server.MoveLeader(ctx, server.Lead(), uint64(server.MemberID()))
		})
		eventually(t, func() error {
			if server := s.servers[best].Load(); s.servers[worse].Load().Leader() != server.MemberID() {
				return fmt.Errorf("c%d has not taken the lead from c%d", best, worse)
			}
			return nil
		})
	}
}

// Only the leader's database is slow here, and not its log. The swaps go through it, so each waits for that.
func TestALeaderWithASlowDiskHandsOver(t *testing.T) {
	t.Parallel()
	fair.RunShared(t, func(t *testing.T) {
		const fsync, shareOfAFailover = 600 * time.Millisecond, 6 * time.Second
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
				fair.Timed(t).Fatalf("the slow member still leads after %v of swaps", shareOfAFailover)
			}
			if next, err := c.SwapConfigs(t.Context(), last, successors(from, pair...)); err == nil {
				from = next
			}
		}
	})
}

func TestOnlyAClearGainMovesTheLead(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		own, leader fitness
		want        bool
	}{
		"a slow leader in one region":    {fitness{0, ms}, fitness{0, 600 * ms}, true},
		"a slow leader in a good place":  {fitness{500 * ms, ms}, fitness{300 * ms, 600 * ms}, true},
		"disks that are about as slow":   {fitness{0, 900 * ms}, fitness{0, 1500 * ms}, false},
		"disks that are both quick":      {fitness{0, ms}, fitness{0, 50 * ms}, false},
		"a good place, with a slow disk": {fitness{300 * ms, 600 * ms}, fitness{500 * ms, ms}, false},
		"a leader that tells nothing":    {fitness{300 * ms, ms}, fitness{}, false},
	} {
		if got := test.own.beats(test.leader); got != test.want || got && test.leader.beats(test.own) {
			t.Errorf("%s: the lead moves: %t, and back: %t", name, got, test.leader.beats(test.own))
		}
	}
}

// A member with a quick disk and a bad network loses each lead that it takes.
func TestAMemberThatLosesTheLeadItAskedForDoesNotAskAgain(t *testing.T) {
	t.Parallel()
	const quick, fsync, won = 0, 600 * time.Millisecond, "has taken the lead"
	s := newTrio(t)
	s.awaitWhole()
	for _, slow := range []int{1, 2} {
		background(t, func(ctx context.Context) {
			for writes := s.servers[slow].Load().Backend().BatchTx(); ctx.Err() == nil; writes.Unlock() {
				writes.LockOutsideApply()
				time.Sleep(fsync)
			}
		})
	}
	depose := func() {
		server := s.servers[quick].Load()
		leads := server.Leader() == server.MemberID()
		if time.Sleep(time.Second); leads { // It has had time to notice.
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			_ = server.MoveLeader(ctx, server.Lead(), uint64(s.servers[1].Load().MemberID())) // The next call tries again.
		}
	}
	eventually(t, func() error {
		if depose(); !s.logged(quick, won) {
			return errors.New("the quick member has not asked for the lead")
		}
		return nil
	})
	for range 4 {
		depose()
	}
	text, err := os.ReadFile(s.log(quick))
	must(t, err)
	if wins := strings.Count(string(text), won); wins != 1 {
		t.Errorf("the quick member took the lead %d times", wins)
	}
}
