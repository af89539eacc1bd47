package sim

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// expiries counts the expiries that the primary's log announces.
func (s *story) expiries() (n int) {
	for _, e := range s.named("primary")[0].disk.logs[0].entries {
		for m := range e.Expiries() {
			if string(m.Channel) == shard.AllExpiries.Name {
				n++
			}
		}
	}
	return n
}

func TestW1APutLogsTheEndOfTheDueKeyThatItReplaces(t *testing.T) {
	const life = 200 * time.Millisecond
	key := []byte("k")
	put := shard.Op{Kind: shard.OpPut, Key: key, Value: []byte("new")}
	for name, c := range map[string]struct {
		ops  []shard.Op
		cold bool
	}{
		"alone":           {ops: []shard.Op{put}},
		"behind a look":   {ops: []shard.Op{{Kind: shard.OpDelete, Key: key}, put, put}},
		"after two looks": {ops: []shard.Op{{Kind: shard.OpDelete, Key: key}, {Kind: shard.OpDelete, Key: key}, put}},
		"on the disk":     {ops: []shard.Op{put}, cold: true},
	} {
		t.Run(name, func(t *testing.T) {
			for late := 3 * time.Millisecond; late < 50*time.Millisecond; late += 15 * time.Millisecond {
				s := beginColdStory(t)
				if !c.cold {
					s.reads.misses = 0
				}
				s.start(s.newWrite(0, shard.Op{Kind: shard.OpPut, Key: key, Expiry: shard.ExpiryAfter, Number: life.Milliseconds()}))
				s.advance(life + late - patience)
				s.start(s.newWrite(0, c.ops...))
				s.advance(4 * coldWork)
				if n := s.expiries(); n != 1 || string(s.row("k").Value) != "new" {
					t.Errorf("%v after the deadline, the put left %d expiries and %+v", late, n, s.row("k"))
				}
			}
		})
	}
}

func TestW1APutLogsTheEndOfALifeThatHasYetToCommit(t *testing.T) {
	s := beginColdStory(t)
	s.reads.misses = 0
	s.play([]string{"hold", "c", "a"}, nil)
	s.start(s.newWrite(0, shard.Op{Kind: shard.OpPut, Key: []byte("k"), Expiry: shard.ExpiryAfter, Number: 5}))
	s.advance(patience)
	s.write(shard.OpPut, "k")
	s.advance(patience)
	s.play([]string{"heal", "c", "a"}, nil)
	s.advance(time.Second)
	if n := s.expiries(); n != 1 || !s.row("k").Exists() {
		t.Errorf("the put left %d expiries and %+v", n, s.row("k"))
	}
}
