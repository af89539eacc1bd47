package command

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// loggedShard runs each command as a write of its own, and counts what that reads and logs.
type loggedShard struct {
	t        *testing.T
	rows     map[string]shard.Row
	elements Patch
	last     shard.Entry
	reads    int
}

func newLoggedShard(t *testing.T) *loggedShard {
	return &loggedShard{t: t, rows: map[string]shard.Row{}}
}

func (s *loggedShard) Row(key []byte) shard.Row              { return s.rows[string(key)] }
func (*loggedShard) DeletedFrom([]byte, shard.Position) bool { return false }

func (s *loggedShard) Element(key, name []byte) ([]byte, bool) {
	s.reads++
	return s.elements.Element(newMemory(), key, name)
}

func (s *loggedShard) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	s.elements.Walk(newMemory(), key, w, func(name, value []byte) bool {
		s.reads++
		return visit(name, value)
	})
}

// do returns the strings and numbers of the reply.
func (s *loggedShard) do(format string, args ...any) (texts []string) {
	s.t.Helper()
	call, bad := Parse(bytes.Fields(fmt.Appendf(nil, format, args...)))
	if bad != nil {
		s.t.Fatal(bad)
	}
	outcome := s.write(call.Op(shard.RESP2))
	if outcome.Replies == nil {
		return []string{strconv.Itoa(int(outcome.Results[0]))}
	}
	for _, text := range Texts(outcome.Replies[0]) {
		if text != nil {
			texts = append(texts, string(text))
		}
	}
	return texts
}

func (s *loggedShard) write(op shard.Op) shard.Outcome {
	s.t.Helper()
	op.Optional, s.reads = true, 0
	effects, outcome := (&Scratch{Level: shard.NewestLevel}).Evaluate([]shard.Op{op}, s, s.last.Position+1, walltime.Exactly(now))
	if outcome.Failure != shard.NoFailure {
		s.t.Fatalf("%.80q failed with %v", op.Value, outcome.Failure)
	}
	s.last = shard.Draft{Effects: effects}.After(s.last.Point)
	for effect := range s.last.Effects() {
		if effect.Kind.OfElements() {
			s.elements.Apply(effect)
		} else {
			s.rows[string(effect.Key)] = RowAfter(effect, s.last.Position)
		}
	}
	return outcome
}

// listFeed is a list as a reader of its changes has it.
type listFeed map[int]string

func (f listFeed) apply(e shard.Entry) {
	place := func(name []byte) int {
		n, _ := strconv.Atoi(string(name))
		return n
	}
	for c := range Changes(e) {
		if c.Whole || c.Kind == shard.Delete {
			clear(f)
		}
		for _, name := range c.Removed {
			delete(f, place(name))
		}
		for _, m := range c.Members {
			f[place(m.Name)] = string(m.Value)
		}
	}
}

func (f listFeed) values() (values []string) {
	for _, place := range slices.Sorted(maps.Keys(f)) {
		values = append(values, f[place])
	}
	return values
}

// repeat makes a list's changes to another key, as a live copy does.
func (s *loggedShard) repeat(e shard.Entry, key string) {
	for c := range Changes(e) {
		if c.Whole || c.Kind == shard.Delete {
			s.do("del %s", key)
		}
		if c.Removed != nil {
			s.write(RemoveOp([]byte(key), c.Type, c.Removed))
		}
		if c.Members != nil {
			s.write(AddOp([]byte(key), c.Type, c.Members))
		}
	}
}

// changeAtRandom runs a command on the list l, and does the same to its model.
func changeAtRandom(s *loggedShard, random *rand.Rand, model []string, value string) []string {
	side, i := random.IntN(2), random.IntN(len(model)+1)
	switch at := slices.Index(model, value); random.IntN(8) {
	case 0, 1, 2:
		s.do("%cpush l %s %[2]s", "lr"[side], value)
		return slices.Insert(model, side*len(model), value, value)
	case 3:
		n := min(random.IntN(4), len(model))
		s.do("%cpop l %d", "lr"[side], n)
		return model[(1-side)*n : len(model)-side*n]
	case 4:
		if s.do("lrem l 1 %s", value); at >= 0 {
			return slices.Delete(model, at, at+1)
		}
	case 5:
		if s.do("linsert l %s %s new", []string{"before", "after"}[side], value); at >= 0 {
			return slices.Insert(model, at+side, "new")
		}
	case 6:
		if s.do("lset l %d %s", i, value); i < len(model) {
			model[i] = value
		}
	default:
		if random.IntN(10) == 0 {
			s.do("lrem l 0 %s", value)
			return slices.DeleteFunc(model, func(v string) bool { return v == value })
		}
		s.do("ltrim l %d %d", side, -1-i%2)
		return model[min(side, len(model)):max(min(side, len(model)), len(model)-i%2)]
	}
	return model
}

func TestAListItsFeedAndItsRestoreAgreeWithASlice(t *testing.T) {
	for seed := range uint64(30) {
		s, random, feed := newLoggedShard(t), rand.New(rand.NewPCG(seed, 0)), listFeed{}
		var model []string
		for step := range 300 {
			value := fmt.Sprint(random.IntN(9), strings.Repeat("x", int(seed%3)*70))
			model = changeAtRandom(s, random, model, value)
			entry := s.last
			feed.apply(entry)
			s.repeat(entry, "live")
			from := random.IntN(len(model) + 1)
			if !slices.Equal(feed.values(), model) || !slices.Equal(s.do("lrange l 0 -1"), model) || !slices.Equal(s.do("lrange live 0 -1"), model) ||
				!slices.Equal(s.do("lrange l %d %d", from, from+2), model[from:min(from+3, len(model))]) {
				t.Fatalf("seed %d, step %d: the list is %.3q, its feed %.3q, and its model %.3q", seed, step, s.do("lrange l 0 -1"), feed.values(), model)
			}
		}
		var scanned []string
		for cursor := "0"; ; {
			page := s.do("cs.lscan l %s count 7", cursor)
			for pair := range slices.Chunk(page[1:], 2) {
				scanned = append(scanned, pair[1])
			}
			if cursor = page[0]; cursor == "0" {
				break
			}
		}
		for range 2 {
			for place, value := range feed { // In no order.
				s.write(AddOp([]byte("copy"), shard.TypeList, []Member{ListMember(int64(place), []byte(value))}))
			}
		}
		if restored := s.do("lrange copy 0 -1"); !slices.Equal(restored, model) || !slices.Equal(scanned, model) {
			t.Fatalf("seed %d: %.3q was restored as %.3q, and scanned as %.3q", seed, model, restored, scanned)
		}
	}
}

func TestWorkAtAListsEndsDoesNotGrowWithIt(t *testing.T) {
	type cost struct{ reads, effects int }
	costs := func(size int) (all []cost) {
		s := newLoggedShard(t)
		for range size / 100 {
			s.do("rpush l%s", strings.Repeat(" "+strings.Repeat("v", 30), 100))
		}
		for _, command := range []string{
			"lpush l a", "rpush l b", "ltrim l 1 -2", "lpop l", "rpop l 5", "lrange l 0 19", "lrange l -20 -1", "lindex l 47", "rpoplpush l l",
			"lset l 3 gap", "lrem l 1 gap", "linsert l before " + strings.Repeat("v", 30) + " new", "lpop l", "rpop l", "lrange l 0 19", "lrange l -20 -1", "lindex l -1",
		} {
			s.do("%s", command)
			all = append(all, cost{s.reads, len(slices.Collect(s.last.Effects()))})
		}
		return all
	}
	if short, long := costs(100), costs(50_000); !slices.Equal(short, long) {
		t.Errorf("a short list cost %v, and a long one %v", short, long)
	}
}

func TestAListBeyondAWritesBudgetCanBeTrimmedToAFew(t *testing.T) {
	s := newLoggedShard(t)
	for range 2 * shard.MaxWriteVisits / 5000 {
		s.do("rpush l%s", strings.Repeat(" v", 5000))
	}
	s.do("rpush l a b")
	s.do("ltrim l -3 -1")
	if got := s.do("lrange l 0 -1"); !slices.Equal(got, []string{"v", "a", "b"}) {
		t.Errorf("the list is %q", got)
	}
}

func TestATrimLeavesValuesAtTheirPlaces(t *testing.T) {
	for _, push := range []string{"lpush", "rpush"} {
		for _, value := range []string{" v", " " + strings.Repeat("v", 30)} {
			for _, gap := range []int{0, 1510} {
				s := newLoggedShard(t)
				s.do("%s l%s", push, strings.Repeat(value, 3000))
				s.do("lset l %d gap", gap)
				s.do("lrem l 1 gap")
				want := s.do("cs.lscan l 0 count 3000")[1:][2*1500 : 2*1600]
				s.do("ltrim l 1500 1599")
				if got := s.do("cs.lscan l 0 count 3000")[1:]; !slices.Equal(got, want) || s.do("llen l")[0] != "100" {
					t.Errorf("after %s with a gap at %d, the list starts with %q, and not %q", push, gap, got[:4], want[:4])
				}
			}
		}
	}
}

func TestMovingAListsOnlyValueWithinItKeepsItsLifetime(t *testing.T) {
	s := newLoggedShard(t)
	s.do("rpush l a")
	s.do("pexpire l 5000")
	s.do("lmove l l left right")
	if got := s.do("pttl l"); got[0] != "5000" {
		t.Errorf("its lifetime is %s", got)
	}
}

func TestListenersHearOfEachKeysLastChange(t *testing.T) {
	s := newLoggedShard(t)
	var entries []shard.Entry
	for _, command := range []string{"rpush a 1", "rpush a 2 3", "zadd b 1 m", "rpush unwanted 1", "rpush c 1", "lmove c a left left"} {
		s.do("%s", command)
		entries = append(entries, s.last)
	}
	var got []string
	for _, e := range NewsOfKeys(entries, func(h shard.ChannelHash) bool { return h != shard.Channel{Name: "unwanted"}.Hash() }) {
		for m := range e.Messages() {
			got = append(got, fmt.Sprintf("%d %s %v", e.Position, m.Channel, NewsIn(m.Payload)))
		}
	}
	if want := []string{"3 b {zset 1}", "6 a {list 4}", "6 c {string 0}"}; !slices.Equal(got, want) {
		t.Errorf("they heard %q", got)
	}
}
