package command

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// collections is a log whose state is a sorted list, under an overlay.
type collections struct {
	Lookup
	rows     map[string]shard.Row
	elements sortedElements
	applied  shard.Position
	last     shard.Point
	pending  []shard.Entry
	overlay  Overlay
}

func newCollections() *collections {
	c := &collections{rows: map[string]shard.Row{}}
	c.Lookup = func(key []byte) shard.Row {
		if row, ok := c.overlay.Lookup(key, c.applied, c.pending); ok {
			return row.Row
		}
		return c.rows[string(key)]
	}
	return c
}

func (c *collections) Element(key, name []byte) ([]byte, bool) {
	return c.overlay.Elements(c.applied, c.pending).Element(c.elements, key, name)
}

func (c *collections) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	c.overlay.Elements(c.applied, c.pending).Walk(c.elements, key, w, visit)
}

type sortedElements []shard.Effect

func (s sortedElements) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(s, key, func(e shard.Effect, key []byte) int { return bytes.Compare(e.Key, key) })
}

func (s sortedElements) Element(key, name []byte) ([]byte, bool) {
	if i, found := s.find(shard.AppendElementKey(nil, key, name)); found {
		return s[i].Value, true
	}
	return nil, false
}

func (s sortedElements) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	all, prefix := slices.All(s), shard.AppendElementKey(nil, key, w.Prefix)
	if w.Reverse {
		all = slices.Backward(s)
	}
	for _, e := range all {
		name := shard.ElementKey(e.Key).Name()
		if bytes.HasPrefix(e.Key, prefix) && (len(w.Edge) == 0 || (bytes.Compare(name, w.Edge) < 0) == w.Reverse) && !visit(name, e.Value) {
			return
		}
	}
}

func (c *collections) apply(entries int) {
	for _, entry := range c.pending[:entries] {
		for e := range entry.Effects() {
			if !e.Kind.OfElements() {
				c.rows[string(e.Key)] = RowAfter(e, entry.Position)
				continue
			}
			c.elements = slices.DeleteFunc(c.elements, func(old shard.Effect) bool {
				return bytes.Equal(old.Key, e.Key) || e.Kind == shard.ClearElements && bytes.HasPrefix(old.Key, e.Key)
			})
			if at, _ := c.elements.find(e.Key); e.Kind == shard.PutElement {
				c.elements = slices.Insert(c.elements, at, e)
			}
		}
		c.applied = entry.Position
	}
	c.pending = c.pending[entries:]
}

// write makes one entry of some commands, and returns the words of each reply. It leaves out the lengths of strings.
func (c *collections) write(commands ...string) (replies [][]string) {
	var ops []shard.Op
	for _, command := range commands {
		if call, bad := Parse(bytes.Fields([]byte(command))); bad == nil {
			ops = append(ops, call.Op(shard.RESP2))
			ops[len(ops)-1].Optional = true
		}
	}
	effects, outcome := new(Scratch).Evaluate(ops, c, c.last.Position+1, walltime.Exactly(now))
	entry := shard.Draft{Effects: effects, Outcome: outcome.Pack().WithFingerprint(shard.FingerprintOf(ops))}.After(c.last)
	c.last, c.pending, outcome = entry.Point, append(c.pending, entry), entry.Receipt().Outcome.Unpack()
	for i, n := range outcome.Results {
		reply := fmt.Sprint(":", n)
		if outcome.Replies != nil && len(outcome.Replies[i]) > 0 {
			reply = string(outcome.Replies[i])
		}
		replies = append(replies, slices.DeleteFunc(strings.Fields(reply), func(word string) bool { return word[0] == '$' }))
	}
	return replies
}

func (c *collections) fill(form string, members int) {
	for n := range members {
		c.write(strings.ReplaceAll(form, "#", strconv.Itoa(n)))
	}
	c.apply(members / 2)
}

// anyCommand draws well and badly formed ones, but none that draws members at random.
var anyCommand = rapid.Custom(func(t *rapid.T) string {
	draws := func(c Command) bool {
		return c.Name == "spop" || c.Keys == WholeDatabase || strings.Contains(c.Name, "rand")
	}
	c := rapid.SampledFrom(slices.DeleteFunc(slices.Clone(Commands), draws)).Draw(t, "command")
	words := []string{c.Name, c.Name[:1]}
	if c.Keys == CountedKeys {
		words = slices.Insert(words, 1, "1")
	}
	long := strings.Repeat("x", 300)
	word := rapid.SampledFrom([]string{"0", "1", "2", "-1", "-3", "1" + long, "2" + long, "7" + long, "s", "z", "(1", "[2", "-inf", "+", "-", "min", "withscores",
		"limit", "count", "9223372036854775807", "-9223372036854775808"})
	least, most := max(c.Arity, -c.Arity)-len(words), c.Arity-len(words)
	if c.Arity < 0 {
		most = least + 3
	}
	return strings.Join(append(words, rapid.SliceOfN(word, least, most).Draw(t, "words")...), " ")
})

func TestCommandsSeeThoseBeforeThemWhereverTheirEffectsAre(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		batched, serial, long := newCollections(), newCollections(), strings.Repeat("x", 300)
		for _, form := range []string{"hset h #" + long + " #", "sadd s #" + long, "zadd z # #" + long} {
			batched.fill(form, 9)
			serial.fill(form, 9)
		}
		for range 30 {
			commands := append(rapid.SliceOfN(anyCommand, 1, 8).Draw(t, "commands"), "hgetall h", "smembers s", "zrange z 0 -1 withscores")
			var want [][]string
			for _, command := range commands {
				serial.apply(len(serial.pending))
				want = append(want, serial.write(command)...)
			}
			if got := batched.write(commands...); !slices.EqualFunc(got, want, slices.Equal) {
				t.Fatalf("got %.20q, and one at a time %.20q", got, want)
			}
			batched.apply(rapid.IntRange(0, len(batched.pending)).Draw(t, "applied"))
		}
	})
}

func TestDrawsAreFairAndPopsTakeEachMemberOnce(t *testing.T) {
	for _, size := range []int{20, 400} {
		const each = 200
		c, counts := newCollections(), map[string]int{}
		c.fill("sadd s #", size)
		for range each * size / 10 {
			for _, member := range c.write("srandmember s -10")[0][1:] {
				counts[member]++
			}
		}
		for n := range size {
			if got := counts[strconv.Itoa(n)]; got < each/4 || got > 3*each {
				t.Errorf("of %d members, %d was drawn %d times, and should be about %d", size, n, got, each)
			}
		}
		for _, count := range []int{1, 5, size / 2, size} {
			popped := c.write(fmt.Sprint("spop s ", count))[0][1:]
			left := max(0, len(counts)-count)
			for _, member := range popped {
				delete(counts, member)
			}
			if got := c.write("scard s")[0][0]; len(counts) != left || got != fmt.Sprint(":", left) {
				t.Fatalf("a pop of %d from %d gave %v, and left %s", count, size, popped, got)
			}
		}
	}
}

func TestAScanReturnsEachLastingMemberOnce(t *testing.T) {
	const size = 500
	c, seen, pages := newCollections(), map[string]int{}, 0
	c.fill("sadd s #", size)
	for cursor := "0"; pages == 0 || cursor != "0"; pages++ {
		page := c.write("sscan s "+cursor+" count 7", fmt.Sprint("sadd s new", pages), fmt.Sprint("srem s new", pages/2))[0]
		cursor = page[1]
		for _, member := range page[3:] {
			seen[member]++
		}
	}
	for n := range size {
		if got := seen[strconv.Itoa(n)]; got != 1 || pages < size/7 {
			t.Fatalf("%d came %d times in %d pages", n, got, pages)
		}
	}
}

func TestAnEntryDoesNotGrowWithItsCollection(t *testing.T) {
	for _, command := range []string{"zadd z 7 new", "zremrangebyrank z 0 0", "zremrangebyscore z -inf +inf", "zunionstore z 1 none"} {
		c := newCollections()
		c.fill("zadd z # #", 1000)
		if c.write(command); len(c.pending[len(c.pending)-1].Bytes()) > 100 {
			t.Errorf("%s logged %q", command, c.pending[len(c.pending)-1].Bytes())
		}
	}
}

func TestRepliesAreBounded(t *testing.T) {
	c := newCollections()
	c.write("hset h f " + strings.Repeat("x", shard.MaxValueBytes))
	call, _ := Parse(bytes.Fields([]byte("hget h f")))
	for _, test := range []struct {
		reads   int
		sparing bool
		want    shard.Failure
	}{{1, false, shard.NoFailure}, {2, false, shard.EffectsTooLarge}, {1, true, shard.EffectsTooLarge}} {
		ops := slices.Repeat([]shard.Op{call.Op(shard.RESP2)}, test.reads)
		if _, got := (&Scratch{Sparing: test.sparing}).Evaluate(ops, c, 2, walltime.Exactly(now)); got.Failure != test.want {
			t.Errorf("%+v: the failure is %d", test, got.Failure)
		}
	}
}
