package state

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

// peek returns a copy of a key's value, and its probe.
func peek(s *Store, key string) (p Probe, found bool) {
	probes := []Probe{{Row: shard.Row{Key: []byte(key)}}}
	s.Warm(probes)
	p = probes[0]
	if !p.Peek() {
		return p, false
	}
	p.Value = bytes.Clone(p.Value)
	found = p.Still()
	return p, found
}

// Each entry rewrites both keys, in place or not, and the ring wraps many times. So a row is right only if it is all of its position's.
func TestPeeksBesideAWriterSeeExactlyTheirPosition(t *testing.T) {
	s := openForTest(t)
	valueAt := func(at shard.Position) string { return strings.Repeat(string(rune('a'+at%26)), int(at*37%1500)) }
	var readers sync.WaitGroup
	var done atomic.Bool
	var hits atomic.Int64
	for _, key := range []string{"first", "last"} {
		readers.Go(func() {
			for !done.Load() {
				p, found := peek(s, key)
				if found && (p.Version != p.Position || string(p.Value) != valueAt(p.Position)) {
					t.Errorf("at position %d, %s has version %d and the value %.40q of %d bytes", p.Position, key, p.Version, p.Value, len(p.Value))
					return
				}
				if found {
					hits.Add(1)
				}
			}
		})
	}
	for at := shard.Position(1); (at < 20_000 || hits.Load() < 1000) && !t.Failed(); at++ {
		write(t, s, 0, put("first", valueAt(at)), put(fmt.Sprint("filler", at%500), valueAt(at)), put("last", valueAt(at)))
	}
	done.Store(true)
	readers.Wait()
}

func TestPeekMissesWhatTheCacheCannotTell(t *testing.T) {
	s := openSound(t, vfs.NewMem())
	write(t, s, 0, put("{t}a", "v"), put("b", "v"))
	p, found := peek(s, "{t}a")
	if !found || string(p.Value) != "v" || p.Position != 1 {
		t.Fatalf("a cached row gave %+v", p)
	}
	write(t, s, 0, shard.Effect{Kind: shard.DeleteTag, Key: []byte("t")})
	if p.Still() {
		t.Error("a probe outlived a change of its shard")
	}
	if _, found := peek(s, "{t}a"); found {
		t.Error("a row of an erased tag was found")
	}
	check(t, s.flush(s.allShards()))
	if p, found := peek(s, "{t}a"); found && p.Exists() {
		t.Error("a row of an erased tag was found after the flush")
	}
	if _, found := peek(s, "b"); !found {
		t.Error("the cache is not used again after the flush")
	}
	check(t, s.Close())
	if _, found := peek(s, "b"); found {
		t.Error("a closed store gave a row")
	}
}

func TestPeekKeepsARowInTheCache(t *testing.T) {
	s := openForTest(t)
	write(t, s, 0, put("hot", "v"))
	for i := range 5000 {
		write(t, s, 0, put(fmt.Sprint(i), strings.Repeat("x", 1000)))
		peek(s, "hot")
	}
	if !s.fromCache(s.cacheKey(s.shard(0).rows, []byte("hot")), new(shard.Row), new(Arena)) {
		t.Error("the row was pushed out")
	}
}

func TestAnAnswerIsFoundOnlyForItsVersion(t *testing.T) {
	s := openForTest(t)
	ask := func() (head, answer Probe, found bool) {
		head, _ = peek(s, "k")
		probes := []Probe{{Row: shard.Row{Key: shard.AppendElementKey(nil, []byte("k"), []byte("question"))}}}
		s.Warm(probes)
		answer = probes[0]
		found = answer.PeekAnswer(&head) && answer.Still()
		return head, answer, found
	}
	write(t, s, 0, put("k", "1"))
	head, _, _ := ask()
	var view View
	_, _, err := s.Read(0, [][]byte{head.Key}, nil, new(Arena), &view, func() { view.Remember(&head.Row, []byte("question"), []byte("reply")) })
	check(t, err)
	if _, answer, found := ask(); !found || string(answer.Value) != "reply" {
		t.Errorf("the answer is %q, found: %v", answer.Value, found)
	}
	write(t, s, 0, put("k", "2"))
	if _, _, found := ask(); found {
		t.Error("an answer outlived its version")
	}
}
