package command

import (
	"bytes"
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/cascade-kv/cascade/internal/shard"
)

func (r *Runner) do(store Store, command string) string {
	call, _ := Parse(bytes.Fields([]byte(command)))
	if call.Has(Reads) {
		reply, _ := r.Query(store, call.Keys[0], call.Append(nil, shard.RESP2))
		return string(reply)
	}
	reply, _ := r.Change(store, call.Keys[0], call.Append(nil, shard.RESP2))
	return string(reply)
}

func TestSlowWorkOnFewMembersIsCharged(t *testing.T) {
	m := newMemory()
	m.fill("small", shard.TypeSet, 1, 100, nil)
	m.fill("large", shard.TypeSet, 1, 1000, nil)
	slow, budget := " 0 match *["+strings.Repeat("z", 100_000)+"]", Budget{Visits: 100, Bytes: shard.MaxBatchBytes}
	for _, command := range []string{
		"sscan small" + slow, "sscan large" + slow, "hincrbyfloat h f 1e4900",
		"zadd z" + strings.Repeat(" 5e-324 m", 50) + " bad m", "zunion 1 z weights 0." + strings.Repeat("7", 5000),
	} {
		r := runnerWith(budget)
		if r.do(m, command); !r.Stopped() {
			t.Errorf("%.30s was charged %d visits", command, r.Spent())
		}
	}
}

func TestASlowPatternGetsShortPagesWithEveryMember(t *testing.T) {
	const size = 1000
	m, found, pages := newMemory(), 0, 0
	m.fill("s", shard.TypeSet, 1, size, nil)
	for cursor := "0"; pages == 0 || cursor != "0"; pages++ {
		page := m.numbers(t, "sscan s %s count %d match *[%s]", cursor, size, strings.Repeat("7", 10_000))
		cursor, found = string(AppendScore(nil, float64(page[0]))), found+len(page)-1
	}
	if found != size/10 || pages < 3 {
		t.Errorf("%d members came in %d pages", found, pages)
	}
}

func TestATinySumIsZero(t *testing.T) {
	for amount, want := range map[string]string{"1e-4900": "0", "-1e-30": "0", "6e-18": "0.00000000000000001"} {
		if got := strings.Fields(runnerWith(WriteBudget()).do(newMemory(), "hincrbyfloat h f "+amount))[1]; got != want {
			t.Errorf("%s gave %s", amount, got)
		}
	}
}

func TestAnAbandonedQueryStopsSoon(t *testing.T) {
	m, budget := newMemory(), ReadBudget()
	m.fill("s", shard.TypeSet, 1, 10*visitsPerLook, nil)
	m.steps, m.lookups, budget.Abandoned = 0, 0, func() bool { return true }
	r := runnerWith(budget)
	if r.do(m, "sintercard 2 s s"); !r.Stopped() || !r.Abandoned() || m.steps+m.lookups > 2*visitsPerLook {
		t.Errorf("it went on for %d steps and %d lookups", m.steps, m.lookups)
	}
}

// chunked gives each name in memory of its own, and counts how many of those a command keeps alive at most.
type chunked struct {
	*memory
	given []weak.Pointer[[64]byte]
	most  int
}

func (c *chunked) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	c.memory.Walk(key, w, func(name, value []byte) bool {
		chunk := new([64]byte)
		if c.given = append(c.given, weak.Make(chunk)); len(c.given)%10_000 == 0 {
			runtime.GC()
			alive := 0
			for _, p := range c.given {
				if p.Value() != nil {
					alive++
				}
			}
			c.most = max(c.most, alive)
		}
		return visit(append(chunk[:0], name...), value)
	})
}

func TestAResultKeepsNoneOfTheSourcesMemory(t *testing.T) {
	m := newMemory()
	m.fill("s", shard.TypeSet, 1, 20_000, nil)
	m.fill("z", shard.TypeSortedSet, 1, 20_000, nil)
	for _, command := range []string{"sinter s s", "sunion s s", "sdiff s none", "zinter 2 z s", "zunion 1 z", "zdiff 1 z", "zrangebylex z [0 +"} {
		source := &chunked{memory: m}
		if runnerWith(ReadBudget()).do(source, command); source.most > 2*longestRun {
			t.Errorf("%s kept %d of %d chunks alive", command, source.most, len(source.given))
		}
	}
}
