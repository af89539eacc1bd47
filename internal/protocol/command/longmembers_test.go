package command

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAMemberMayBeAsLongAsItsLevelAllows(t *testing.T) {
	for level, most := range map[shard.Level]int{shard.Level5: 1 << 10, shard.Level6: 64 << 10} {
		for _, command := range []string{
			"sadd k %s", "zadd k 1 %s", "zincrby k 1 %s", "hset k %s v", "hsetnx k %s v", "hincrby k %s 1", "hincrbyfloat k %s 1",
			"hsetex k px 5000 fields 1 %s v", "cs.hput k %s v 0",
		} {
			for _, length := range []int{most, most + 1} {
				call, _ := Parse(bytes.Fields(fmt.Appendf(nil, command, strings.Repeat("x", length))))
				scratch := Scratch{Level: level}
				_, outcome := scratch.Evaluate([]shard.Op{call.Op(shard.RESP2)}, newLoggedShard(t), 1, walltime.Exactly(now))
				refused := outcome.Failure != shard.NoFailure
				if refused != (length > most) || refused && !bytes.Contains(outcome.Replies[0], fmt.Append(nil, "the limit is ", most)) {
					t.Errorf("at level %d, %s with %d bytes gave %v, %q", level, command, length, outcome.Failure, outcome.Replies)
				}
			}
		}
	}
}

func TestALongFieldKeepsItsLifetime(t *testing.T) {
	s, field := newLoggedShard(t), strings.Repeat("f", shard.MaxMemberBytes)
	s.do("hsetex h px 5000 fields 1 %s v", field)
	if got := slices.Concat(s.do("hget h %s", field), s.do("hpttl h fields 1 %s", field), s.do("hdel h %s", field)); fmt.Sprint(got) != "[v 5000 1]" {
		t.Errorf("got %q", got)
	}
}

func TestLongMembersStayInOrderBehindAShortHead(t *testing.T) {
	for _, filler := range []string{"x", "\xff"} {
		s, random := newLoggedShard(t), rand.New(rand.NewPCG(1, 2))
		var model []string
		for range 150 {
			for len(model) < 8 {
				member := fmt.Sprint(strings.Repeat(filler, []int{1023, 1025, 5000}[random.IntN(3)]), random.IntN(1000))
				s.do("zadd z 0 %s", member)
				model = slices.Compact(slices.Sorted(slices.Values(append(model, member))))
			}
			if random.IntN(2) == 0 {
				s.do("zpopmin z 2")
				model = model[2:]
			} else {
				s.do("zpopmax z 2")
				model = model[:len(model)-2]
			}
			reversed := s.do("zrevrange z 0 -1")
			slices.Reverse(reversed)
			if !slices.Equal(s.do("zrange z 0 -1"), model) || !slices.Equal(reversed, model) {
				t.Fatalf("a walk misses some of the %d members", len(model))
			}
			if head := len(s.rows["z"].Value); head > 2*maxBoundBytes+16 {
				t.Fatalf("the head has %d bytes", head)
			}
		}
	}
}

func TestRemovingALongMemberByNameLetsWalksStartPastIt(t *testing.T) {
	s, padding := newLoggedShard(t), strings.Repeat("x", 2000)
	s.do("zadd z 1 a%s 2 b%[1]s", padding)
	s.do("zrem z a%s", padding)
	_, rest := cutCount(s.rows["z"].Value)
	if floor, _ := cutBytes(rest); !bytes.HasPrefix(floor, append(storedScore(2), 'b')) {
		t.Errorf("the floor is %.12q", floor)
	}
}

// addLong adds members of a length, with scores from some number on.
func (m *memory) addLong(key string, from, count, length int) {
	for n := from; n < from+count; n++ {
		r := runnerWith(WriteBudget())
		r.level = shard.Level6
		op := AddOp([]byte(key), shard.TypeSortedSet, []Member{{Name: fmt.Appendf(nil, "%0*d", length, n), Score: float64(n)}})
		_, _ = r.Change(m, op.Key, op.Value)
	}
}

func TestALongMemberCostsAVisitForEachKiB(t *testing.T) {
	for length, visits := range map[int]int{1 << 10: 1, 1<<10 + 1: 2, 64 << 10: 64} {
		m, r := newMemory(), runnerWith(ReadBudget())
		m.addLong("z", 0, 10, length)
		if r.do(m, "ZCOUNT z 0 9"); r.Spent() != 10*visits {
			t.Errorf("ten members of %d bytes cost %d visits", length, r.Spent())
		}
	}
}

func TestACountIsRightThoughLongMembersLieOutsideIt(t *testing.T) {
	const outside, inside = 100, 2*insideStride + 1
	m := newMemory()
	m.addLong("z", 0, outside, shard.MaxMemberBytes)
	m.addLong("z", outside, inside, 8)
	if got := m.numbers(t, "ZCOUNT z %d +inf", outside); got[0] != inside {
		t.Errorf("it counted %d", got[0])
	}
}

func TestAnIntersectionHoldsFewLongMembersAtATime(t *testing.T) {
	const members = 200
	m := newMemory()
	m.addLong("a", 0, members, shard.MaxMemberBytes)
	if got := m.numbers(t, "ZINTERCARD 2 a a"); got[0] != members {
		t.Errorf("it counted %d", got[0])
	}
	r := runnerWith(ReadBudget())
	r.source.Source = m
	c, _ := r.openKey([]byte("a"), shard.TypeSortedSet)
	if run, _ := (operand{c, 1}).appendRun(nil, 0, longestRun, members); len(run)*shard.MaxMemberBytes > shard.MaxBatchBytes {
		t.Errorf("a run has %d of them", len(run))
	}
}
