package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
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

func TestAShortPipelineOfReadsTakesLittleRoom(t *testing.T) {
	s, addr := newFake().serve(t, Options{})
	s.room.TryAcquire(maxServerJobs - 10)
	dial(t, addr).playAtOnce(strings.Repeat("GET k => $-1\n", 10))
}

func TestOpenTransactionsAreChargedForAllThatTheyRetain(t *testing.T) {
	longKeys := slices.Repeat([]string{strings.Repeat("k", shard.MaxKeyBytes)}, shard.MaxBatchKeys)
	for name, commands := range map[string][]string{
		"watched keys": {encode(append([]string{"WATCH"}, longKeys...)...)},
		"empty words":  append([]string{encode("MULTI")}, slices.Repeat([]string{encode(append([]string{"INFO"}, make([]string, maxArgs-2)...)...)}, 5)...),
	} {
		s, addr := newFake().serve(t, Options{})
		c := dial(t, addr)
		isFree := func() bool {
			free := s.transactions.TryAcquire(int64(s.transactions.size - 900<<10))
			if free {
				s.transactions.Release(int64(s.transactions.size - 900<<10))
			}
			return free
		}
		c.send(strings.Join(commands, "") + encode("PING"))
		if c.receiveMany(len(commands) + 1); isFree() {
			t.Errorf("a megabyte of %s is not counted", name)
		}
		c.play("RESET => +RESET")
		eventually(t, "the memory was given back", isFree)
	}
}
