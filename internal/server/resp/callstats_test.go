package resp

import (
	"sync"
	"testing"
)

func TestCountsOfCallsAreExactWhileTheyAreDrained(t *testing.T) {
	s := NewServer(Options{Shards: 1})
	defer s.Close()
	c, want := &conn{server: s}, map[string]uint64{}
	var counting sync.WaitGroup
	counting.Go(func() {
		for i := range 200_000 {
			name := commandNames[i*i%len(commandNames)]
			c.countCalls(commands[name], 2)
			want[name] += 2
		}
	})
	for range 10_000 {
		c.card.calls.drain(s)
	}
	counting.Wait()
	c.card.calls.drain(s)
	stats := s.CommandStats()
	for _, got := range stats {
		if got.Calls != want[got.Name] || len(stats) != len(want) {
			t.Errorf("%+v of %d, and not %d of %d", got, len(stats), want[got.Name], len(want))
		}
	}
}
