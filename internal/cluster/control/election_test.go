package control

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/fair"
)

func TestASwapThatWaitsOutAnElectionNeedsNoRepeat(t *testing.T) {
	t.Parallel()
	fair.RunShared(t, swapInAnElection)
}

func swapInAnElection(t *testing.T) {
	s := planTrio(t)
	for i := range s.members {
		s.members[i].estimateEvery = time.Hour
	}
	s.start(0, 1, 2)
	s.awaitWhole()
	leader := s.leader()
	c := s.dial((leader + 1) % len(s.servers))
	join(t, c, 0, 0)
	watch(t, c)(3)
	from, last := readAll(t, c, 1), lastRestart(t, c)
	s.crashed[leader].Store(true)
	s.servers[leader].Load().HardStop()
	if to, err := c.SwapConfigs(t.Context(), last, successors(from, pair...)); err != nil || to[0].Epoch != from[0].Epoch+1 {
		fair.Timed(t).Errorf("got %v, %v", to, err)
	}
}
