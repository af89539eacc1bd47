package command

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/forms"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

func padded(word string) string { return word + strings.Repeat("x", shard.MaxKeyBytes-1-len(word)) }

// edges has the words at and around the limits. A key gets a letter for its type before it, and # stands for the repetition.
var edges = map[string][]string{
	"KEY":     {"none", "tiny", "many", "wide", padded("key")},
	"STRING":  {"none#", "number", "longest", "hmany"},
	"TARGET":  {"target", padded("target")},
	"NAME":    {"", "#", "new#", padded("#")[:1000]},
	"VALUE":   {"", "1", strings.Repeat("v", shard.MaxValueBytes)},
	"COUNT":   {"0", "1", "-1", "-2", "5000", "-99999", "-290000", "-699050", "4611686018427387903", "-4611686018427387903"},
	"SCORE":   {"1", "#", "-inf", "+inf", "5e-324", "1.7976931348623157e308", "0." + strings.Repeat("7", 800)},
	"FLOAT":   {"1", "1e-4900", "1e4900", strings.Repeat("7", 4900)},
	"ID":      {"0", "#", "77", "99999999"},
	"END":     {"-", "+", "[1", "(" + strings.Repeat("9", shard.MaxValueBytes-1)},
	"PATTERN": {"*", "*1*", "*" + strings.Repeat("x", 500) + "y", "*[" + strings.Repeat("y", shard.MaxValueBytes-3) + "]"},
}

// drawWords returns a command of at most the largest size.
func drawWords(random *rand.Rand, name, form string) (words [][]byte, size int) {
	drawn := strings.Fields(form)
	for i, word := range drawn {
		if all := edges[word]; all != nil {
			drawn[i] = all[random.IntN(len(all))]
		}
		if word == "KEY" {
			drawn[i] = forms.InitialOf(name) + drawn[i]
		}
	}
	repeats, longest := []int{1, 2, 999, 3990}[random.IntN(4)], slices.MaxFunc(drawn, func(a, b string) int { return len(a) - len(b) })
	repeats = min(repeats, shard.MaxBatchBytes/2/len(longest))
	if repeated := slices.Index(drawn, "]") - slices.Index(drawn, "[") - 1; repeated > 2 {
		repeats = min(repeats, shard.MaxCommandWords/repeated-2)
	}
	words = forms.Spell(name, drawn, repeats)
	return words, len(bytes.Join(words, []byte(" "))) + 1
}

// counted is a Log that allocates next to nothing, and counts the elements that it is asked for.
type counted struct {
	Lookup
	elements sortedElements
	key      []byte
	reads    int
}

func (c *counted) search(key, name []byte) (int, bool) {
	c.key = shard.AppendElementKey(c.key[:0], key, name)
	return c.elements.find(c.key)
}

func (c *counted) Element(key, name []byte) ([]byte, bool) {
	c.reads++
	if i, found := c.search(key, name); found {
		return c.elements[i].Value, true
	}
	return nil, false
}

func (c *counted) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	low, _ := c.search(key, w.Prefix)
	high, _ := c.search(key, []byte{w.Prefix[0] + 1})
	start, each := &low, slices.All[sortedElements]
	if w.Reverse {
		start, each = &high, slices.Backward
	}
	if len(w.Edge) > 0 {
		*start, _ = c.search(key, w.Edge)
	}
	for _, e := range each(c.elements[low:high]) {
		if c.reads++; !visit(shard.ElementKey(e.Key).Name(), e.Value) {
			return
		}
	}
}

// streamMemberAtTheEdges gives a stream a group without consumers, and then entries.
func streamMemberAtTheEdges(i int, wide bool) Member {
	value := []byte("1")
	if wide {
		value = []byte(padded(""))
	}
	if i == 0 {
		return Group{}.Member([]byte("g"))
	}
	return EntryMember(StreamID{Time: uint64(i)}, [][]byte{[]byte("field"), value})
}

// collectionsAtTheEdges has every key of edges, in each type.
func collectionsAtTheEdges() *counted {
	rows, c := map[string]shard.Row{}, new(counted)
	c.Lookup = func(key []byte) shard.Row { return rows[string(key)] }
	rows["number"] = shard.Row{Version: 1, Value: []byte("7"), ExpiresAt: now + 1}
	rows["longest"] = shard.Row{Version: 1, Value: make([]byte, shard.MaxValueBytes)}
	for letter, kind := range map[string]shard.Type{"h": shard.TypeHash, "s": shard.TypeSet, "z": shard.TypeSortedSet, "l": shard.TypeList, "x": shard.TypeStream} {
		for key, size := range map[string]int{"tiny": 2, "many": 10_000, "wide": 5000, padded("key"): 5000} {
			members := make([]Member, size)
			for i := range members {
				members[i] = Member{Name: fmt.Append(nil, i), Value: []byte("1"), Score: float64(i) / 3}
				switch {
				case kind == shard.TypeStream:
					members[i] = streamMemberAtTheEdges(i, key == "wide")
				case key == "wide" && kind == shard.TypeList: // It has gaps too.
					members[i] = ListMember(int64(2*i), []byte(padded(fmt.Sprint(i))))
				case key == "wide":
					members[i].Name = []byte(padded(fmt.Sprint(i)))
				}
			}
			for some := range slices.Chunk(members, 1000) {
				effects, _ := Evaluate([]shard.Op{AddOp([]byte(letter+key), kind, some)}, c.Lookup, 1, now)
				rows[letter+key] = RowAfter(effects[len(effects)-1], 1)
				c.elements = append(c.elements, slices.DeleteFunc(effects, func(e shard.Effect) bool { return e.Kind != shard.PutElement })...)
			}
		}
	}
	slices.SortFunc(c.elements, func(a, b shard.Effect) int { return bytes.Compare(a.Key, b.Key) })
	return c
}

// within fails a request that reads more than it is charged for, or allocates, garbage included, far more than its budget and its own size explain.
func (c *counted) within(t *testing.T, words [][]byte, mostBytes int, request func() (spent int)) {
	t.Helper()
	const readsPerVisit = 2 // Shortcuts are not charged.
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c.reads = 0
	spent := request()
	runtime.ReadMemStats(&after)
	if allocated := int(after.TotalAlloc - before.TotalAlloc); allocated > mostBytes || c.reads > readsPerVisit*spent {
		t.Errorf("%.20q, of %d words, allocated %d bytes where %d are allowed, and read %d elements for %d visits",
			words[:min(len(words), 8)], len(words), allocated, mostBytes, c.reads, spent)
	}
}

func TestEveryCommandKeepsToItsBudgetAtTheEdgesOfItsLimits(t *testing.T) {
	const draws, perHeldByte, perLoggedByte, perWord = 20, 12, 24, 512
	c, random := collectionsAtTheEdges(), rand.New(rand.NewPCG(1, 1))
	for _, command := range Commands {
		if command.RunsScript() || command.Keys == WholeDatabase {
			continue // They need a server. Packages script and resp test their limits.
		}
		form, known := forms.Of(command.Name)
		wellFormed := false
		for range draws {
			words, size := drawWords(random, command.Name, form)
			call, bad := Parse(words)
			if !known || bad != nil {
				t.Fatalf("%s needs a form: %v", command.Name, bad)
			}
			op, own := call.Op(shard.RESP3), 8*size+perWord*len(words)
			c.within(t, words, own+perLoggedByte*maxEffectBytes, func() int {
				var s Scratch
				_, outcome := s.Evaluate([]shard.Op{op}, c, 2, walltime.Exactly(now))
				if wellFormed = wellFormed || outcome.Failure == shard.NoFailure; s.evaluation.size > maxEffectBytes+2*shard.MaxValueBytes {
					t.Errorf("%s built effects of %d bytes", command.Name, s.evaluation.size)
				}
				return s.runner.Spent()
			})
			for _, budget := range []Budget{{Visits: 4096, Bytes: 64 << 10}, {Visits: shard.MaxWriteVisits, Bytes: shard.MaxBatchBytes}} {
				c.within(t, words, own+perHeldByte*budget.Bytes, func() int {
					r := Runner{Clock: new(evaluation)}
					r.Begin(budget)
					_, _ = r.Query(c, op.Key, op.Value)
					return r.Spent()
				})
			}
		}
		if !wellFormed {
			t.Errorf("no draw of %s succeeded", command.Name)
		}
	}
}
