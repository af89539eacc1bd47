package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Each run has the node run out of room at another command of the transaction.
func TestShedCommandsOfATransactionDoNotRun(t *testing.T) {
	for _, before := range []int{1, freeJobs} {
		s, addr := newFake().serve(t, Options{})
		if !s.room.TryAcquire(maxServerJobs) {
			t.Fatal("an idle node has no room")
		}
		c := dial(t, addr)
		replies := c.pipeline(slices.Concat(slices.Repeat([]string{"GET k"}, before), []string{"MULTI"}, slices.Repeat([]string{"INCR k:n"}, 10))...)
		s.room.Release(maxServerJobs)
		c.expect("MULTI", replies[before], "+OK")
		c.expect("EXEC", c.do("EXEC"), "[...]")
		c.play(fmt.Sprintf("GET k:n => '%d'", strings.Count(strings.Join(replies, " "), "+QUEUED")))
	}
}
