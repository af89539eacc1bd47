package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func resumed(t *testing.T, shards int, tokens ...string) *Session {
	t.Helper()
	s := NewSession("cluster", shards)
	for _, token := range tokens {
		if err := s.Resume(token); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func TestANamedBarrierEndsAndLeavesThePositions(t *testing.T) {
	s, born := resumed(t, 1024), NameMoment()
	for _, id := range []shard.ID{0, 3, 4, 63, 1000} {
		s.Observe(id, shard.Position(id)+7)
	}
	plain := s.Token()
	s.Follow(born)
	named := s.Token()
	if next := resumed(t, 1024, named); !next.BehindBarrier() || next.Token() != named || len(named) > 256 {
		t.Fatalf("%s came back as %s", named, next.Token())
	}
	born.by = born.by.Add(-shard.MaxAge - time.Second)
	if later := resumed(t, 1024, named); later.BehindBarrier() || later.Token() != plain {
		t.Errorf("got %s, want %s", later.Token(), plain)
	}
}

func TestTwoNamedBarriersGiveWayToALaterOne(t *testing.T) {
	s := resumed(t, 256)
	one, other := momentNamed(NameMoment().name+2), momentNamed(NameMoment().name+2)
	s.Follow(one)
	s.Follow(other)
	if both := resumed(t, 256, s.Token()).moment.Load(); both == one || both == other || both.by < other.by {
		t.Errorf("%+v stands for %+v and %+v", both, one, other)
	}
}

func TestATokenWithNoRoomForANameIsAPlainBarrier(t *testing.T) {
	s := resumed(t, 200)
	for id := range shard.ID(200 - nameBits + 1) {
		s.Observe(id, 1)
	}
	if s.Follow(momentNamed(NameMoment().name | 1<<63)); s.Token() != s.BarrierToken() {
		t.Errorf("got %s", s.Token())
	}
}
