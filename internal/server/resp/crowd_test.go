package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A connection of a crowded server has room for only freeJobs commands. The others wait, and none is refused.
func TestACrowdedServerAnswersAWholePipeline(t *testing.T) {
	for _, before := range []int{1, freeJobs} {
		s, addr := newFake().serve(t, Options{})
		s.deepFlows.Add(int32(s.mostJobs))
		const increments = 3 * freeJobs
		dial(t, addr).playAtOnce(strings.Repeat("INCR k => ...\n", before) + "MULTI => +OK\n" +
			strings.Repeat("INCR k:n => +QUEUED\n", increments) + "EXEC => [...]\n" +
			strings.Repeat("INCR k:n => ...\n", increments) +
			strings.Repeat(fmt.Sprintf("GET k:n => '%d'\n", 2*increments), increments))
	}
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
