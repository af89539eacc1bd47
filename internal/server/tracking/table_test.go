package tracking

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// silentTable has a shard that never answers, and no reviews.
func silentTable(t testing.TB) *Table {
	ask := func(ctx context.Context, _ *wire.Request) *wire.Response {
		<-ctx.Done()
		return &wire.Response{Refusal: *wire.Refuse(wire.Unavailable, "no answer")}
	}
	table := NewTable(Options{Shards: 1, Ask: ask, Observe: func(shard.ID, shard.Position) {}, Memory: 1 << 30})
	table.ticking = true
	t.Cleanup(table.Close)
	return table
}

func TestATableThatStaysLockedRousesItsClients(t *testing.T) {
	table, roused, due := silentTable(t), make(chan shard.Instant, 1), clock.Now()
	table.Open(func(due shard.Instant) { roused <- due })
	table.mu.Lock()
	defer table.mu.Unlock()
	go table.review(due)
	if got := <-roused; got != due {
		t.Errorf("the client has until %d, and not %d", got, due)
	}
}

func TestTheDeletionOfATagVisitsOnlyItsKeys(t *testing.T) {
	table := silentTable(t)
	c := table.Open(func(shard.Instant) {})
	for _, key := range []string{"{a}1", "{b}1", "{a}2", "a", "{a}3", "{a}4"} {
		c.Read(0, []byte(key), 1, clock.Now())
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	f := table.feeds[0]
	for _, step := range []struct{ removed, left string }{
		{"a", "[{a}1 {a}2 {a}3 {a}4]"}, {"{a}2", "[{a}1 {a}3 {a}4]"}, {"{a}4", "[{a}1 {a}3]"}, {"{a}1", "[{a}3]"}, {"{a}3", "[]"},
	} {
		table.removeEntry(f.entries[step.removed])
		var visited []string
		for e := f.tagged["a"]; e != nil; e = e.next {
			visited = append(visited, e.key)
		}
		if slices.Sort(visited); fmt.Sprint(visited) != step.left {
			t.Errorf("without %s, the tag has %v", step.removed, visited)
		}
	}
	if len(f.tagged) != 1 {
		t.Errorf("%d tags are left for one key", len(f.tagged))
	}
}

func BenchmarkDeleteTag(b *testing.B) {
	table := silentTable(b)
	c := table.Open(func(shard.Instant) {})
	for i := range 80_000 {
		c.Read(0, fmt.Appendf(nil, "{u%d}name", i), 2, clock.Now())
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	for b.Loop() {
		table.feeds[0].change(shard.Effect{Kind: shard.DeleteTag, Key: []byte("u7")}, 1)
	}
}
