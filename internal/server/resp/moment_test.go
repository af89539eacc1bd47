package resp

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// interleave serves f so that each round reads the shard of a, then calls between, and only then reads the others.
func interleave(t *testing.T, f *fakeCluster, opts Options, between func(round int)) (c *client, rounds func() int) {
	var mu sync.Mutex
	passed := map[shard.Instant]chan struct{}{}
	opts.Local = waitingCopy{f, func(req *wire.Request, arrival shard.Instant, read func()) {
		if req.Verb == wire.Follow {
			read()
			return
		}
		mu.Lock()
		if passed[arrival] == nil {
			passed[arrival] = make(chan struct{})
		}
		done, round := passed[arrival], len(passed)
		mu.Unlock()
		if req.Shard != shardOfA {
			<-done
		}
		if read(); req.Shard == shardOfA {
			between(round)
			close(done)
		}
	}}
	_, addr := f.serve(t, opts)
	return dial(t, addr), func() int {
		mu.Lock()
		defer mu.Unlock()
		return len(passed)
	}
}

// run applies words such as "a=1", "-a" and "-{a}", which deletes a tag.
func (f *fakeCluster) run(changes string) {
	for _, change := range strings.Fields(changes) {
		switch key, value, isPut := strings.Cut(change, "="); {
		case isPut:
			f.apply(put([]byte(key), []byte(value))[0])
		case strings.HasSuffix(key, "}"):
			f.apply(shard.Op{Kind: shard.OpDeleteTag, Key: shard.Tag([]byte(key))})
		default:
			f.apply(shard.Op{Kind: shard.OpDelete, Key: []byte(key[1:])})
		}
	}
}

func TestAReadOfSeveralShardsShowsOneMoment(t *testing.T) {
	busy := strings.Repeat("{a}other=1 ", 2*maxSearchedEntries)
	for name, test := range map[string]struct {
		before     string
		inRound    []string
		read, want string
	}{
		"both are written":         {"{a}k=0 b=0", []string{"{a}k=1 b=1"}, "MGET {a}k b", "['1' '1']"},
		"in each of many rounds":   {"{a}k=0 b=0", []string{"{a}k=1 b=1", "{a}k=2 b=2", "{a}k=3 b=3"}, "MGET b {a}k", "['3' '3']"},
		"one replaces the other":   {"b=0", []string{"{a}k=1 -b"}, "EXISTS {a}k b", ":1"},
		"its tag is deleted":       {"{b}k=0", []string{"{a}k=1 -{b}"}, "MGET {a}k {b}k", "['1' $-1]"},
		"an absent key's shard is": {"b=0", slices.Repeat([]string{busy}, 100), "MGET {a}k b", "[$-1 '0']"},
	} {
		for _, order := range []string{"ALL", "SHARD"} {
			f := newFake()
			f.run(test.before)
			c, _ := interleave(t, f, Options{}, func(round int) {
				if round <= len(test.inRound) {
					f.run(test.inRound[round-1])
				}
			})
			c.do("CS.ORDER %s", order)
			c.expect(name+" in the order "+order, c.do("%s", test.read), test.want)
		}
	}
}

// A token passes from b to a and back in each round, and each read just misses it.
func TestAKeyThatCameAndWentBetweenTwoRoundsIsNoticed(t *testing.T) {
	const passes = 6
	for _, removal := range []string{"-{a}k", "-{a}"} {
		f := newFake()
		f.run("b=token")
		var mu sync.Mutex
		round, turn := 0, make(chan struct{}, 1)
		_, addr := f.serve(t, Options{Local: waitingCopy{f, func(req *wire.Request, _ shard.Instant, read func()) {
			switch {
			case req.Verb == wire.Follow:
				read()
			case req.Shard == shardOfA:
				read()
				turn <- struct{}{}
			default:
				<-turn
				mu.Lock()
				defer mu.Unlock()
				if round++; round > passes {
					read()
					return
				}
				f.run("{a}k=token -b")
				read()
				f.run("b=token " + removal)
			}
		}}})
		dial(t, addr).play("EXISTS {a}k b => :1")
	}
}

func TestOneBusyShardCostsOneMoreRound(t *testing.T) {
	for _, busy := range []string{"a", "b"} {
		f := newFake()
		f.run("a=0 b=0 c=0")
		c, rounds := interleave(t, f, Options{}, func(round int) { f.run(fmt.Sprintf("%s=%d {c}other=1", busy, round)) })
		if got := c.do("MGET a b c {c}absent"); got[0] != '[' || rounds() > 2 {
			t.Errorf("with %s written in every round, %d rounds gave %s", busy, rounds(), got)
		}
	}
}

func TestKeysThatNeverRestAreRefusedOrReadApart(t *testing.T) {
	f := newFake()
	c, _ := interleave(t, f, Options{Timeout: 200 * time.Millisecond}, func(round int) { f.run(fmt.Sprintf("a=%d b=%[1]d", round)) })
	c.play("MGET a b => -OVERLOADED keys in several shards keep changing...\nCS.MGET 2 a b MAXAGE 0 => [[...] [...]]")
}

func TestAReadThatKeepsLosingMakesItsNodesWritersWait(t *testing.T) {
	f := newFake()
	var claimed atomic.Bool
	var server atomic.Pointer[Server]
	s, addr := f.serve(t, Options{Local: waitingCopy{f, func(_ *wire.Request, _ shard.Instant, read func()) {
		if server.Load().backend.claims.against([]*job{{step: step{ops: put([]byte("a"), nil)}}}) != nil {
			claimed.Store(true)
		} else {
			f.locked(func() { clear(f.receipts) })
			f.run("a=1 b=1")
		}
		read()
	}}})
	server.Store(s)
	if dial(t, addr).play("MGET a b => ['1' '1']"); !claimed.Load() {
		t.Error("it made no claim")
	}
}

// One writer raises a and then b, so a is never below b, nor more than one above it.
func TestMGetOnARealClusterShowsOnlyStatesThatExisted(t *testing.T) {
	const raises = 400
	addrs := startCluster(t)
	dial(t, addrs[0]).send(strings.Repeat("INCR a\r\nINCR b\r\n", raises))
	var readers []*client
	for _, addr := range addrs[1:] {
		readers = append(readers, dial(t, addr))
	}
	for i, b := 0, 0; b < raises && !t.Failed(); i++ {
		got := readers[i%len(readers)].do("MGET a b")
		if strings.HasPrefix(got, "-OVERLOADED") {
			continue
		}
		b = checkRaised(t, got)
	}
}

// checkRaised takes the reply to MGET a b while they are raised in turn, and returns b.
func checkRaised(t *testing.T, reply string) (b int) {
	values := strings.Fields(strings.NewReplacer("'", "", "[", "", "]", "").Replace(reply))
	a, _ := strconv.Atoi(values[0])
	if b, _ = strconv.Atoi(values[1]); reply[0] != '[' || a != b && a != b+1 {
		t.Errorf("MGET gave %s", reply)
	}
	return b
}
