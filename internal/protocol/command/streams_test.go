package command

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// streamMembersOf reads a stream a few members at a time.
func (s *loggedShard) streamMembersOf(key string) map[string]string {
	members := map[string]string{}
	for cursor := []byte("0"); ; {
		call := Call{byName["cs.xscan"], [][]byte{[]byte(key)}, [][]byte{cursor, []byte("count"), []byte("3")}}
		page := Texts(s.write(call.Op(shard.RESP2)).Replies[0])
		for pair := range slices.Chunk(page[1:], 2) {
			members[string(pair[0])] = string(pair[1])
		}
		if cursor = page[0]; string(cursor) == "0" {
			return members
		}
	}
}

func TestAStreamsFeedLiveCopyAndRestoreAgreeWithIt(t *testing.T) {
	forms := strings.Split("xadd x 1-* f v,xadd x 1-* f v,xadd x 1-* f v,xadd x maxlen N 1-* f v,xdel x I I,xtrim x minid I,xgroup create x G 0 mkstream,xgroup setid x G I,"+
		"xreadgroup group G C count N streams x >,xreadgroup group G C count N streams x x > 0,xack x G I I,xclaim x G C 0 I I force,xautoclaim x G C 0 I count 2,"+
		"xgroup delconsumer x G C,xgroup createconsumer x G C,xgroup destroy x g0", ",")
	for seed := range uint64(30) {
		s, random, feed := newLoggedShard(t), rand.New(rand.NewPCG(seed, 0)), map[string]string{}
		for step := range 200 {
			words := strings.Fields(forms[random.IntN(len(forms))])
			for i, word := range words {
				choices := map[string]string{"N": fmt.Sprint(random.IntN(9)), "I": fmt.Sprint("1-", random.IntN(2+step/4)), "G": fmt.Sprint("g", random.IntN(2)), "C": fmt.Sprint("c", random.IntN(3))}
				if choice, drawn := choices[word]; drawn {
					words[i] = choice
				}
			}
			s.do("%s", strings.Join(words, " "))
			entry := s.last
			for c := range Changes(entry) {
				if c.Whole {
					clear(feed)
				}
				for _, name := range c.Removed {
					delete(feed, string(name))
				}
				for _, m := range c.Members {
					feed[string(m.Name)] = string(m.Value)
				}
			}
			s.repeat(entry, "live")
			if want := s.streamMembersOf("x"); !maps.Equal(feed, want) || !maps.Equal(s.streamMembersOf("live"), want) {
				t.Fatalf("seed %d, after %q the stream is\n%q\nits feed\n%q\nand its copy\n%q", seed, words, want, feed, s.streamMembersOf("live"))
			}
		}
		for range 2 {
			for name, value := range feed { // In no order.
				s.write(AddOp([]byte("copy"), shard.TypeStream, []Member{{Name: []byte(name), Value: []byte(value)}}))
			}
		}
		for _, key := range []string{"copy", "live"} {
			if got, want := s.do("xinfo stream %s full count 0", key), s.do("xinfo stream x full count 0"); !slices.Equal(got, want) {
				t.Fatalf("seed %d: %s is\n%q, and not\n%q", seed, key, got, want)
			}
		}
	}
}

func TestWorkAtAStreamsEndsDoesNotGrowWithIt(t *testing.T) {
	costs := func(size int) (all [][2]int) {
		s := newLoggedShard(t)
		for n := range size {
			s.do("xadd x %d f v", n+1)
		}
		s.do("xgroup create x g 0")
		for _, command := range []string{
			"xadd x * f v", fmt.Sprintf("xadd x maxlen %d * f v", size), "xrevrange x + - count 20", "xrange x - + count 20", "xread count 5 streams x 50",
			"xreadgroup group g c count 10 streams x >", "xack x g 3 4", "xpending x g", "xautoclaim x g d 0 0 count 2", "xinfo stream x", "xinfo groups x", "xdel x 3",
		} {
			s.do("%s", command)
			all = append(all, [2]int{s.reads, len(slices.Collect(s.last.Effects()))})
		}
		return all
	}
	if short, long := costs(100), costs(10_000); !slices.Equal(short, long) {
		t.Errorf("a short stream cost %v, and a long one %v", short, long)
	}
}

func TestAStreamsIDsRiseWhenTheClockIsBehindThem(t *testing.T) {
	s := newLoggedShard(t)
	s.do("xadd x %d-7 f v", now+1000)
	if got := s.do("xadd x * f v")[0]; got != fmt.Sprintf("%d-8", now+1000) {
		t.Errorf("the next id is %s", got)
	}
}

func TestAnApproximateTrimKeepsAtLeastWhatItIsToldAndLittleMore(t *testing.T) {
	s := newLoggedShard(t)
	for n := range 1000 {
		s.do("xadd x maxlen ~ 250 * f v")
		if length := Size(s.rows["x"]); length < min(n+1, 250) || length >= 250+trimRun {
			t.Fatalf("after %d additions it has %d entries", n+1, length)
		}
	}
}

func TestAConsumerGetsALongBacklogInParts(t *testing.T) {
	s, entries := newLoggedShard(t), 0
	s.do("xgroup create x g 0 mkstream")
	for range 6 {
		s.do("xadd x * f %s", strings.Repeat("v", shard.MaxValueBytes-100))
	}
	for got := s.do("xreadgroup group g c streams x >"); len(got) > 0; got = s.do("xreadgroup group g c streams x >") {
		entries += (len(got) - 1) / 3
	}
	if effects := slices.Collect(s.last.Effects()); entries != 6 || len(effects) > 0 {
		t.Errorf("it got %d entries, and its last read, which found none, had %d effects", entries, len(effects))
	}
	if got := s.do("xreadgroup group g c streams x x 0 0"); len(got) != 4 {
		t.Errorf("its history has %d words", len(got))
	}
}
