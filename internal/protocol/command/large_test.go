package command

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// memory is a Store that counts what commands read.
type memory struct {
	Store          // Nil, since no command with a Plan runs on it.
	rows           map[string]shard.Row
	elements       map[string][]byte
	sorted         []string // The elements' keys, or nil after a change.
	lookups, steps int
}

func newMemory() *memory { return &memory{rows: map[string]shard.Row{}, elements: map[string][]byte{}} }

func (m *memory) Row(key []byte) shard.Row { return m.rows[string(key)] }

func (m *memory) Element(key, name []byte) ([]byte, bool) {
	m.lookups++
	value, found := m.elements[string(shard.AppendElementKey(nil, key, name))]
	return value, found
}

func (m *memory) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	if m.sorted == nil {
		m.sorted = slices.Sorted(maps.Keys(m.elements))
	}
	search := func(name []byte) int {
		i, _ := slices.BinarySearch(m.sorted, string(shard.AppendElementKey(nil, key, name)))
		return i
	}
	low, high, each := search(w.Prefix), search([]byte{w.Prefix[0] + 1}), slices.All[[]string]
	start := &low
	if w.Reverse {
		start, each = &high, slices.Backward
	}
	if len(w.Edge) > 0 {
		*start = search(w.Edge)
	}
	for _, element := range each(m.sorted[low:high]) {
		if m.steps++; !visit(shard.ElementKey(element).Name(), m.elements[element]) {
			return
		}
	}
}

// Apply takes only additions.
func (m *memory) Apply(e shard.Effect) {
	switch e.Kind {
	case shard.Put:
		m.rows[string(e.Key)] = shard.Row{Key: e.Key, Value: e.Value, Type: e.Type, Version: 1}
	case shard.PutElement:
		m.elements[string(e.Key)], m.sorted = e.Value, nil
	}
}

func runnerWith(b Budget) *Runner {
	r := new(Runner)
	r.Begin(b)
	return r
}

// fill adds the multiples of step below end, each with itself as its score.
func (m *memory) fill(key string, kind shard.Type, step, end int, value []byte) {
	for n := 0; n < end; n += step {
		op := AddOp([]byte(key), kind, []Member{{Name: []byte(strconv.Itoa(n)), Value: value, Score: float64(n)}})
		_, _ = runnerWith(WriteBudget()).Change(m, op.Key, op.Value)
	}
}

// numbers runs a query, and returns the values of its reply.
func (m *memory) numbers(t *testing.T, format string, args ...any) (values []int) {
	t.Helper()
	r, command := runnerWith(ReadBudget()), fmt.Appendf(nil, format, args...)
	m.lookups, m.steps = 0, 0
	call, _ := Parse(bytes.Fields(command))
	reply, bad := r.Query(m, call.Keys[0], call.Append(nil, shard.RESP2))
	if bad != nil || r.Stopped() {
		t.Fatalf("%s passed a limit, or was refused: %v", command, bad)
	}
	for line := range strings.FieldsSeq(string(reply)) {
		if n, err := strconv.Atoi(strings.TrimPrefix(line, ":")); err == nil {
			values = append(values, n)
		}
	}
	return values
}

func TestLargeSetsAreCombinedWithFewLookups(t *testing.T) {
	const end = 60_000
	m := newMemory()
	m.fill("twos", shard.TypeSet, 2, end, nil)
	m.fill("threes", shard.TypeSortedSet, 3, end, nil)
	m.fill("fives", shard.TypeSortedSet, 5, end, nil)
	m.fill("few", shard.TypeSet, 1, 30, nil)
	var common, rest []int
	for n := range end {
		if n%30 == 0 {
			common = append(common, n, 1+n+10*n)
		}
		if n%3 == 0 && n%2 != 0 && n%5 != 0 && n >= 30 {
			rest = append(rest, n, n)
		}
	}
	for command, want := range map[string][]int{
		"zinter 3 twos threes fives weights 1 1 10 withscores": common,
		"zdiff 5 threes fives few absent twos withscores":      rest,
		"zintercard 2 twos twos":                               {end / 2},
		"zintercard 2 twos threes limit 7":                     {7},
	} {
		if got := m.numbers(t, "%s", command); !slices.Equal(got, want) || m.lookups > end/20 {
			t.Errorf("%s took %d lookups, and gave %d values where %d are right", command, m.lookups, len(got), len(want))
		}
	}
}

func TestMembersWithOneHashStayInOneRun(t *testing.T) {
	byHash, twins := map[nameHash][]byte{}, []Member(nil)
	for n := 0; twins == nil; n++ {
		name := []byte(strconv.Itoa(1000 + n))
		if other := byHash[hashOf(name)]; other != nil {
			twins = []Member{{Name: name}, {Name: other}}
		}
		byHash[hashOf(name)] = name
	}
	members, below, above := twins, firstRun-1, 999
	for hash, name := range byHash {
		if at := hashOf(twins[0].Name); hash < at && below > 0 {
			members, below = append(members, Member{Name: name}), below-1
		} else if hash > at && above > 0 {
			members, above = append(members, Member{Name: name}), above-1
		}
	}
	m, op := newMemory(), AddOp([]byte("s"), shard.TypeSet, members)
	_, _ = runnerWith(WriteBudget()).Change(m, op.Key, op.Value)
	if got := m.numbers(t, "sinter s s"); len(got) != len(members) || len(slices.Compact(slices.Sorted(slices.Values(got)))) != len(members) {
		t.Errorf("got %d members of %d, or one twice", len(got), len(members))
	}
}

func TestCountsAndOffsetsTakeTheShorterWay(t *testing.T) {
	const size = 5 * insideStride
	m := newMemory()
	m.fill("z", shard.TypeSortedSet, 1, size, nil)
	for _, c := range []struct {
		command   string
		want      []int
		mostSteps int
	}{
		{"zcount z 10 19", []int{10}, 11},
		{"zcount z (9 +inf", []int{size - 10}, size / 4},
		{fmt.Sprint("zcount z -inf (", size-outsideStride), []int{size - outsideStride}, size / 2},
		{fmt.Sprint("zcount z 1500 ", size-1501), []int{size - 3000}, size * 3 / 4},
		{fmt.Sprint("zcount z 9000 (", 9000+2*insideStride), []int{2 * insideStride}, size / 2},
		{fmt.Sprint("zrangebyscore z -inf +inf limit ", size-5, " 2"), []int{size - 5, size - 4}, 5},
		{fmt.Sprint("zrevrangebyscore z +inf -inf limit ", size-2, " -1"), []int{1, 0}, 2},
		{fmt.Sprint("zrangebyscore z -inf +inf limit ", size-1, " 9223372036854775807"), []int{size - 1}, 1},
		{"zrangebyscore z -inf +inf limit 9223372036854775807 1", nil, 0},
	} {
		if got := m.numbers(t, "%s", c.command); !slices.Equal(got, c.want) || m.steps > c.mostSteps {
			t.Errorf("%s gave %v in %d steps, want %v in at most %d", c.command, got, m.steps, c.want, c.mostSteps)
		}
	}
}

func TestADrawIsLimitedOnlyByWhatItReturns(t *testing.T) {
	const size = 100
	m := newMemory()
	m.fill("h", shard.TypeHash, 1, size, bytes.Repeat([]byte("x"), shard.MaxBatchBytes/20))
	for args, want := range map[string]int{"30": 30, "500": size, "10 withvalues": 10, "-500": 500, "-10 withvalues": 10} {
		got := m.numbers(t, "hrandfield h %s", args)
		if len(got) != want || args[0] != '-' && len(slices.Compact(slices.Sorted(slices.Values(got)))) != want {
			t.Errorf("a draw of %s gave %v", args, got)
		}
	}
}
