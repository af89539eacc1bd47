package control

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"go.uber.org/zap/zaptest/observer"
)

func TestMembersThatRestartTogetherElectALeaderWithoutRaftsTimers(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	last := s.leader()
	s.stop((last+1)%3, (last+2)%3, last)
	for i := range s.members {
		s.members[i].adjust = func(c *embed.Config) { c.ElectionMs = 50_000 } // The longest that etcd allows.
	}
	s.start(0, 1, 2)
	s.awaitWhole()
}

// Raft would refuse to stand during the replay of a young log, or would panic at its very end.
func TestAMemberStandsOnlyOnceItHasReplayedItsLog(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	last := s.leader()
	s.stop((last+1)%3, (last+2)%3, last)
	var slowed atomic.Int32
	for i := range s.members {
		pause := sync.OnceFunc(func() { slowed.Add(1); time.Sleep(2 * time.Second) })
		slowReplay := zap.Hooks(func(e zapcore.Entry) error {
			if e.Message == "Applying entries" {
				pause()
			}
			return nil
		})
		s.members[i].adjust = func(c *embed.Config) {
			everything, _ := observer.New(zap.DebugLevel)
			c.ElectionMs, c.ZapLoggerBuilder = 50_000, embed.NewZapLoggerBuilder(zap.New(everything, slowReplay))
		}
	}
	s.start(0, 1, 2)
	s.awaitWhole()
	if slowed.Load() == 0 {
		t.Error("no replay was slowed")
	}
}

func TestTheLastLeaderGoesFirstUnlessItsLogIsShorter(t *testing.T) {
	t.Parallel()
	ranked := []logRank{
		{Term: 3, Index: 5, Member: 1},
		{Term: 2, Index: 9, Member: 2},
		{Term: 2, Index: 8, Member: 3, Stood: true},
		{Term: 2, Index: 8, Member: 5},
		{Term: 2, Index: 8, Member: 4},
	}
	for i, one := range ranked {
		for j, other := range ranked {
			if got := one.outranks(other); got != (i < j) {
				t.Errorf("%+v outranks %+v: %v", one, other, got)
			}
		}
	}
}

func TestACallToThePeerPortWaitsForAHandlerThatTakesIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		port, checkingIn := newPeerPort(lobbyClient{}), newCheckIn(1, voter{ID: 2}, voterList{}, newDebts())
		request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodGet, voteStreamPrefix+"3", nil), httptest.NewRecorder()
		request.Header.Set(storeHeader, checkingIn.store.String())
		go port.ServeHTTP(answer, request)
		teapot := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) })
		for _, handler := range []http.Handler{checkingIn, nil, teapot} {
			port.answerWith(handler)
			synctest.Wait()
		}
		if answer.Code != http.StatusTeapot {
			t.Errorf("the stream was answered with %d", answer.Code)
		}
	})
}
