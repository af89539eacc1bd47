package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func TestATokenOfThousandsOfShardsFitsACookie(t *testing.T) {
	const shards = 4096
	busy, next, third := NewSession("c", shards), NewSession("c", shards), NewSession("c", shards)
	for id := range shard.ID(shards) {
		busy.Observe(id, 1_000_000)
	}
	if busy.ShortToken(7) != busy.Token(7) {
		t.Error("a short token lost its position")
	}
	token, before := busy.ShortToken(), clock.Now()
	if err := next.Resume(token); err != nil || len(token) > maxCookieChars {
		t.Fatalf("a token of %d characters: %v", len(token), err)
	}
	if err := third.Resume(next.Token(7)); err != nil {
		t.Fatal(err)
	}
	for _, s := range []*Session{next, third} {
		if age := s.Cap(shard.MaxAge, before.Add(time.Second)); age > time.Second {
			t.Errorf("a second later, a read may be %v old", age)
		}
		if age := s.Cap(shard.MaxAge, clock.Now().Add(time.Minute)); age != shard.MaxAge {
			t.Errorf("a minute later, a read may be only %v old", age)
		}
	}
	if NewSession("other", shards).Resume(token) == nil {
		t.Error("another cluster took the token")
	}
}
