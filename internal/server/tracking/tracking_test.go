// Go 1.26 can crash if timers of virtual time fire on several threads under the race detector.
// See journal/fair-runs.md.
//go:build !race

package tracking

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const longPoll = 800 * time.Millisecond

// fakeShard is one shard's log, and a node that answers as package node does.
type fakeShard struct {
	mu       sync.Mutex
	log      []shard.Effect // That of position n is at n-1.
	dates    []time.Time
	trimmed  shard.Position
	version  wire.InterestVersion
	wanted   map[shard.ChannelHash]bool
	cutOff   bool                 // Nothing answers.
	trip     func() time.Duration // Each way.
	page     int                  // The most entries that one answer looks at.
	dueSince time.Time            // Unless it is zero, a key has expired then, and has no delete yet.
	observed shard.Position
	requests int
}

func newTable(t *testing.T, memory int) (*Table, *fakeShard) {
	s := &fakeShard{trip: func() time.Duration { return time.Millisecond }, page: 1 << 20}
	s.write("first")
	observe := func(_ shard.ID, at shard.Position) { s.locked(func() { s.observed = max(s.observed, at) }) }
	table := NewTable(Options{Shards: 1, Ask: s.ask, Observe: observe, Memory: memory})
	t.Cleanup(func() {
		table.Close()
		time.Sleep(time.Second)
	})
	return table, s
}

func (s *fakeShard) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (s *fakeShard) apply(effect shard.Effect) (at shard.Position) {
	s.locked(func() {
		s.log, s.dates = append(s.log, effect), append(s.dates, time.Now())
		at = shard.Position(len(s.log))
	})
	return at
}

func (s *fakeShard) write(key string) shard.Position {
	return s.apply(shard.Effect{Kind: shard.Delete, Key: []byte(key)})
}

func (s *fakeShard) end() (at shard.Position) {
	s.locked(func() { at = shard.Position(len(s.log)) })
	return at
}

func (s *fakeShard) travel(ctx context.Context) bool {
	var trip time.Duration
	var cutOff bool
	s.locked(func() { trip, cutOff = s.trip(), s.cutOff })
	return clock.Sleep(ctx, trip) == nil && !cutOff
}

func (s *fakeShard) ask(ctx context.Context, req *wire.Request) *wire.Response {
	unavailable := &wire.Response{Refusal: *wire.Refuse(wire.Unavailable, "no answer")}
	if !s.travel(ctx) {
		return unavailable
	}
	in, through := req.Interest, s.end()
	out := &wire.Response{Position: req.After}
	s.locked(func() {
		if out.Code = s.take(req); !s.dueSince.IsZero() {
			out.Unswept = time.Since(s.dueSince)
		}
	})
	for began := time.Now(); out.Code == wire.OK && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		s.locked(func() { s.turnPage(in, out) })
		prompt := in.Listener == 0 || in.Until == 0 && in.Base != in.Version || in.Until != 0 && out.Position >= in.Until
		if prompt || len(out.Entries) > 0 || time.Since(began) > longPoll {
			break
		}
	}
	if out.Position >= through {
		out.Age = time.Millisecond
	}
	if !s.travel(ctx) {
		return unavailable
	}
	return out
}

func (s *fakeShard) take(req *wire.Request) wire.Code {
	s.requests++
	switch in := req.Interest; {
	case in.Listener == 0:
	case req.After < s.trimmed:
		return wire.Trimmed
	case in.Base != 0 && in.Base != s.version:
		return wire.Conflict
	default:
		if s.version = in.Version; in.Base == 0 {
			s.wanted = map[shard.ChannelHash]bool{}
		}
		for _, hash := range in.Drop {
			delete(s.wanted, hash)
		}
		for _, hash := range in.Add {
			s.wanted[hash] = true
		}
	}
	return wire.OK
}

func (s *fakeShard) turnPage(in *wire.Interest, out *wire.Response) {
	if in.Listener == 0 {
		out.Position = shard.Position(len(s.log))
	}
	for range s.page {
		if int(out.Position) == len(s.log) {
			return
		}
		if effect := s.log[out.Position]; s.wanted[shard.HashOf(effect.Key)] || slices.ContainsFunc(in.Prefixes, effect.Reaches) {
			out.Entries = append(out.Entries, shard.Draft{Effects: []shard.Effect{effect}}.After(shard.Point{Position: out.Position}))
		}
		out.Position++
	}
}

// outdatedSince returns when a key first changed after a position, or zero.
func (s *fakeShard) outdatedSince(key string, read shard.Position) (since time.Time) {
	s.locked(func() {
		if i := slices.IndexFunc(s.log[read:], func(e shard.Effect) bool { return e.Reaches([]byte(key)) }); i >= 0 {
			since = s.dates[int(read)+i]
		}
	})
	return since
}

// cache is a client's. It has the position at which each key was read.
type cache struct {
	*Client
	keys map[string]shard.Position
}

func openCache(table *Table) cache {
	return cache{table.Open(func(shard.Instant) {}), map[string]shard.Position{}}
}

func (c cache) read(key string, at shard.Position) {
	c.Read(0, []byte(key), at, clock.Now())
	c.keys[key] = at
}

// listen returns what the client is told.
func (c cache) listen() string {
	keys, all := c.Take()
	if all {
		clear(c.keys)
		keys = append(keys, "all")
	}
	for _, key := range keys {
		delete(c.keys, key)
	}
	return fmt.Sprint(keys)
}

func (c cache) expectAfter(t *testing.T, wait time.Duration, want string) {
	t.Helper()
	time.Sleep(wait)
	if got := c.listen(); got != want {
		t.Errorf("the client was told %s, and not %s", got, want)
	}
}

// Reads come from copies that lag, the node is slow, forgetful or cut off, and the table is small.
func TestNoCachedKeyStaysOutdated(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			table, s := newTable(t, []int{4 << 10, 1 << 20}[seed%2])
			random, trips, faulty := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1)), seed%4 >= 2
			s.trip, s.page = func() time.Duration { return time.Duration(trips.IntN(3000)) * time.Microsecond }, 3+random.IntN(20)
			caches, limit := []cache{openCache(table), openCache(table), openCache(table)}, 200*time.Millisecond
			if faulty {
				limit = shard.MaxAge
			}
			if seed%8 >= 4 && caches[0].Broadcast(t.Context(), nil) != nil {
				t.Fatal("the prefix was refused")
			}
			key := func() string { return fmt.Sprintf("{%d}%d", random.IntN(3), random.IntN(6)) }
			kept := 0
			for range 1500 {
				time.Sleep(time.Duration(random.IntN(8000)) * time.Microsecond)
				switch roll, c := random.IntN(1000), caches[random.IntN(len(caches))]; {
				case roll < 600:
					at := s.end()
					s.locked(func() {
						for lag := random.IntN(4); lag > 0 && at > 1 && time.Since(s.dates[at-1]) < 20*time.Millisecond; lag-- {
							at--
						}
					})
					c.read(key(), at)
				case roll < 985:
					s.write(key())
				case roll < 992:
					s.apply(shard.Effect{Kind: shard.DeleteTag, Key: shard.Tag([]byte(key()))})
				case faulty && roll < 994:
					s.locked(func() { s.cutOff = !s.cutOff })
				case faulty && roll < 997:
					s.locked(func() { s.trimmed = shard.Position(len(s.log)) })
				default:
					s.locked(func() { s.version = 0 })
				}
				for i, c := range caches {
					c.listen()
					for key, at := range c.keys {
						kept++
						if since := s.outdatedSince(key, at); !since.IsZero() && time.Since(since) > limit {
							t.Fatalf("seed %d: client %d has kept %s for %v after it changed", seed, i, key, time.Since(since))
						}
					}
				}
			}
			for _, c := range caches {
				c.Close()
			}
			time.Sleep(idleTime + time.Second)
			table.mu.Lock()
			defer table.mu.Unlock()
			if kept < 1000 || table.bytes != 0 || table.noticeBytes != 0 || len(table.feeds) != 0 {
				t.Errorf("seed %d: %d keys were kept, and %d+%d bytes and %d feeds are left", seed, kept, table.bytes, table.noticeBytes, len(table.feeds))
			}
		})
	}
}

func TestAllIsDroppedWithoutAProofAndAfterAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, s := newTable(t, 1<<20)
		c := openCache(table)
		c.read("a", s.end())
		c.expectAfter(t, time.Minute, "[]")
		s.locked(func() { s.cutOff = true })
		c.expectAfter(t, 3*time.Second, "[]") // That outlasts a failover.
		c.read("b", s.end())
		c.expectAfter(t, coverTime+tick, "[b]")
		c.expectAfter(t, 2*time.Second-coverTime-tick, "[all]")

		s.locked(func() { s.cutOff = false })
		c.read("a", s.end())
		c.expectAfter(t, time.Second, "[]")
		s.locked(func() { s.cutOff = true })
		s.write("other")
		time.Sleep(time.Second)
		s.locked(func() { s.cutOff, s.trimmed = false, shard.Position(len(s.log)) })
		c.expectAfter(t, tick, "[all]")
	})
}

func TestNothingStaysCachedWhileTheDeletesOfExpiredKeysAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, s := newTable(t, 1<<20)
		keys, prefixes := openCache(table), openCache(table)
		if prefixes.Broadcast(t.Context(), []byte("p")) != nil {
			t.Fatal("the prefix was refused")
		}
		keys.read("a", s.end())
		time.Sleep(time.Minute)
		s.locked(func() { s.dueSince = time.Now() })
		keys.expectAfter(t, 3*time.Second, "[]") // That outlasts a failover.
		prefixes.expectAfter(t, 0, "[]")
		keys.expectAfter(t, 2*time.Second, "[a]")
		prefixes.expectAfter(t, 0, "[all]")

		keys.read("b", s.end())
		s.write("p1")
		prefixes.expectAfter(t, tick, "[p1]") // Other changes still come at once.
		keys.expectAfter(t, shard.MaxAge-tick, "[b]")
		keys.Read(0, []byte("waited"), s.end(), clock.Now().Add(-MaxReadAge)) // Its reply was behind a slow write.
		keys.expectAfter(t, time.Second, "[waited]")

		s.locked(func() { s.dueSince = time.Time{} })
		time.Sleep(shard.MaxAge)
		keys.read("c", s.end())
		keys.expectAfter(t, time.Minute, "[]")
	})
}

func TestANoticeIsDueBeforeItsChangeIsTooOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, s := newTable(t, 1<<20)
		dues := make(chan shard.Instant, 100)
		table.Open(func(due shard.Instant) { dues <- due }).Read(0, []byte("a"), s.end(), clock.Now())
		time.Sleep(time.Minute)
		changedAt := clock.Now()
		s.write("a")
		if left := (<-dues).Sub(changedAt); left > shard.MaxAge || left < 3*time.Second {
			t.Errorf("the notice is due %v after the change", left)
		}
	})
}

func TestAnOwnWriteIsToldBeforeItsReplyOrNotAtAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, s := newTable(t, 1<<20)
		c := openCache(table)
		write := func(w Write, key string, lateBy time.Duration, want string) {
			t.Helper()
			c.read(key, s.end())
			time.Sleep(time.Second)
			c.Begin(w)
			at := s.write(key)
			if lateBy > 0 {
				c.expectAfter(t, lateBy, "[]")
			}
			c.End(w, at)
			c.expectAfter(t, 0, want)
			c.expectAfter(t, time.Second, "[]")
		}
		named := [][]byte{[]byte("a")}
		write(Write{Keys: named}, "a", 0, "[a]")
		write(Write{Wide: true}, "b", 0, "[b]")
		write(Write{Keys: named, Quiet: true}, "a", 0, "[]")
		write(Write{Keys: named, Quiet: true}, "a", tick, "[]") // The feed is quicker than the reply.

		c.read("a", s.end())
		time.Sleep(time.Second)
		s.locked(func() { s.cutOff = true })
		c.End(Write{Keys: named}, s.write("a"))
		c.expectAfter(t, 0, "[all]")
	})
}

func TestTheTableKeepsToItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memory, keys = 1 << 20, 50_000
		table, s := newTable(t, memory)
		reader, idler := openCache(table), openCache(table)
		for i := range keys {
			reader.read(fmt.Sprint(i), 1)
			idler.read(fmt.Sprint(i), 1)
			reader.listen()
			if i%100 == 0 {
				time.Sleep(10 * time.Millisecond)
			}
			table.mu.Lock()
			used := table.bytes + table.noticeBytes
			table.mu.Unlock()
			if used > memory {
				t.Fatalf("the table has %d bytes", used)
			}
		}
		time.Sleep(time.Second)
		_, tracked, _ := table.Size()
		s.locked(func() {
			if len(reader.keys) == 0 || len(reader.keys) > tracked || len(s.wanted) != tracked {
				t.Errorf("a client has %d keys, the table %d and the node %d", len(reader.keys), tracked, len(s.wanted))
			}
		})
		if _, all := idler.Take(); !all {
			t.Error("a client that takes no notices was not told to drop all")
		}
	})
}

func TestAHotKeyThatIsReadAgainCostsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writes = 100
		table, s := newTable(t, 1<<20)
		c := openCache(table)
		for range writes {
			c.read("hot", s.end())
			time.Sleep(10 * time.Millisecond)
			s.write("hot")
			c.expectAfter(t, 10*time.Millisecond, "[hot]")
			s.locked(func() {
				if int(s.observed) != len(s.log) {
					t.Fatal("the next read need not show the write")
				}
			})
		}
		s.locked(func() {
			if s.requests > writes+3 {
				t.Errorf("%d writes took %d requests", writes, s.requests)
			}
		})
	})
}
