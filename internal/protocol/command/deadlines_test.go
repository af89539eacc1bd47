package command

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

func (c *collections) log(effects []shard.Effect) {
	entry := shard.Draft{Effects: effects}.After(c.last)
	c.last, c.pending = entry.Point, append(c.pending, entry)
}

// writeAt does as a primary does at some time. It returns the reply's words, and how many entries of lapsed fields came first.
func (c *collections) writeAt(at shard.WallTime, command string) (reply string, lapses int) {
	call, _ := Parse(bytes.Fields([]byte(command)))
	for s := (&Scratch{Visits: fewestLapsedFields * visitsPerLapsedField}); ; lapses++ {
		effects, outcome := s.Evaluate([]shard.Op{call.Op(shard.RESP2)}, c, c.last.Position+1, walltime.Exactly(at))
		c.log(s.Lapsed)
		if s.Unfinished {
			continue
		}
		c.log(effects)
		if outcome.Replies == nil {
			return fmt.Sprint(outcome.Results[0]), lapses
		}
		return string(bytes.Join(Texts(outcome.Replies[0]), []byte(" "))), lapses
	}
}

func TestAFieldLastsUntilItsDeadline(t *testing.T) {
	c := newCollections()
	for line := range strings.Lines(`10 hset h a 1 b 2 c 3 d 4 => 4 until 0
		10 hpexpire h 10 fields 2 a b => 1 1 until 20
		10 hpexpireat h 30 fields 1 c => 1 until 20
		11 hincrby h a 5 => 6 until 20
		11 hset h b 7 => 0 until 20
		12 hpttl h fields 4 a b c e => 8 -1 18 -2 until 20
		12 pexpireat h 25 => 1 until 20
		12 pttl h => 13 until 20
		19 hget h a => 6 until 20
		20 hlen h => 3 until 25
		20 persist h => 1 until 30
		20 pttl h => -1 until 30
		21 rename h g => OK until 0
		21 rename g h => OK until 30
		30 hsetnx h c 9 => 1 until 0
		31 hsetex h px 5 fields 3 b 1 c 1 d 1 => 1 until 36
		36 exists h => 0 until 0`) {
		var at shard.WallTime
		step, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		_, _ = fmt.Sscan(step, &at)
		reply, _ := c.writeAt(at, step[len("10 "):])
		c.apply(len(c.pending) / 2)
		if got := fmt.Sprint(reply, " until ", c.Row([]byte("h")).ExpiresAt); got != want {
			t.Errorf("at %s: got %s, want %s", step, got, want)
		}
	}
	if c.apply(len(c.pending)); len(c.elements) > 0 {
		t.Errorf("%d elements are left", len(c.elements))
	}
}

func TestManyFieldsExpireInPieces(t *testing.T) {
	const fields = 4*fewestLapsedFields + 1
	c := newCollections()
	c.writeAt(1, "hset h kept v")
	for i := range fields {
		c.writeAt(1, fmt.Sprintf("hsetex h pxat 5 fields 1 secret%d v", i))
	}
	c.apply(len(c.pending))
	if reply, lapses := c.writeAt(5, "hgetall h"); reply != "kept v" || lapses != 4 {
		t.Errorf("got %q after %d entries", reply, lapses)
	}
	var removed [][]byte
	for _, entry := range c.pending {
		for change := range Changes(entry) {
			removed = append(removed, change.Removed...)
			if change.ExpiresAt != 0 {
				t.Errorf("a feed shows that the key expires at %d", change.ExpiresAt)
			}
		}
	}
	if c.apply(len(c.pending)); len(removed) != fields || len(c.elements) != 1 {
		t.Errorf("a feed shows %d fields as removed, and %d elements are left", len(removed), len(c.elements))
	}
}

func TestAScanFindsFieldsWhoseLifetimesChangeMeanwhile(t *testing.T) {
	c, seen := newCollections(), map[string]bool{}
	var names []string
	for i := range 300 {
		names = append(names, fmt.Sprint("f", i))
		c.writeAt(1, fmt.Sprintf("hset h f%d value", i))
	}
	changes := []string{"hpexpireat h 99 fields 300 ", "hpersist h fields 300 "}
	for page, cursor := 0, "0"; page == 0 || cursor != "0"; page++ {
		reply, _ := c.writeAt(1, "hscan h "+cursor+" count 20 novalues")
		words := strings.Fields(reply)
		for _, name := range words[1:] {
			seen[name] = true
		}
		cursor = words[0]
		c.writeAt(1, changes[page%2]+strings.Join(names, " "))
	}
	if missed := slices.DeleteFunc(names, func(name string) bool { return seen[name] }); len(missed) > 0 {
		t.Errorf("the scan has missed %v", missed)
	}
}

// A small collection is first stored member by member, and then changed.
func TestAChangeThatEnlargesShowsEachMemberOnce(t *testing.T) {
	for _, test := range []struct{ first, second, want string }{
		{"hset k a 1 b 2", "hpexpireat k 9 fields 1 a", "b:0 a:9"},
		{"hset k a 1 b 2", "cs.hput k c 3 9 a 1 1", "b:0 c:9"},
		{"rpush k a b c", "cs.ldel k 1", "0:0 2:0"},
	} {
		c := newCollections()
		c.writeAt(2, test.first)
		c.writeAt(2, test.second)
		var shown []string
		for change := range Changes(c.pending[len(c.pending)-1]) {
			for _, m := range change.Members {
				shown = append(shown, fmt.Sprintf("%s:%d", m.Name, m.ExpiresAt))
			}
			if !change.Whole || len(change.Removed) > 0 {
				t.Errorf("%s: the change is not whole, or removes %q", test.second, change.Removed)
			}
		}
		if got := strings.Join(shown, " "); got != test.want {
			t.Errorf("%s: a feed shows %s, want %s", test.second, got, test.want)
		}
	}
}
