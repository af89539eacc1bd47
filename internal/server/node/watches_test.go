package node

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

func applyTo(w *watches, kind shard.EffectKind, key string) {
	draft := shard.Draft{Effects: []shard.Effect{{Kind: kind, Key: []byte(key)}}}
	w.applied([]shard.Entry{draft.After(shard.Point{Position: w.seen})})
}

// The node has no log and no engine, so a watcher that used either would fail.
func TestAWatcherPassesOtherTagsWithoutReadingThem(t *testing.T) {
	n := new(node)
	n.reads.init(n, 1)
	w := &n.reads.copyViews[0].watches
	w.next([]byte("mine"), 0)
	for range 100 {
		applyTo(w, shard.Put, "{other}k")
	}
	watcher := newWait(&wire.Request{Verb: wire.Follow, Tag: []byte("mine")}, clock.Now())
	watcher.deadline = clock.Now().Add(time.Hour)
	if _, refusal, until := n.reads.follow(&watcher, watcher.req.Tag, n.reads.turnPage, nil); until == nil {
		t.Fatalf("it did not wait, and got %v", refusal)
	}
	watcher.deadline = 0
	if _, refusal, _ := n.reads.follow(&watcher, watcher.req.Tag, n.reads.turnPage, nil); refusal != nil || watcher.looked != 100 {
		t.Fatalf("got to %d, and %v", watcher.looked, refusal)
	}
}

func TestALullEndsBeforeAnythingThatMayChangeItsTag(t *testing.T) {
	for name, end := range map[string]func(*watches){
		"a put":          func(w *watches) { applyTo(w, shard.Put, "{t}k") },
		"a tag's delete": func(w *watches) { applyTo(w, shard.DeleteTag, "t") },
		"a snapshot":     func(w *watches) { w.published(9, 0) },
		"being forgotten": func(w *watches) {
			w.sweep()
			w.sweep()
			applyTo(w, shard.Put, "{t}k")
		},
	} {
		w, tag := new(watches), []byte("t")
		lull, _ := w.next(tag, 0)
		applyTo(w, shard.Put, "{u}k")
		end(w)
		applyTo(w, shard.Put, "{u}k")
		if next, last := w.next(tag, 1); w.reach(lull) != 1 || next != nil || last < 2 {
			t.Errorf("after %s the lull reaches %d, and the log must be read up to %d", name, w.reach(lull), last)
		}
	}
}

func TestWatchersTakeNoPlaceFromReads(t *testing.T) {
	var p places
	for p.take(wire.Follow, 1) {
	}
	if !p.take(wire.Get, 1) {
		t.Fatal("a read found no place")
	}
}
