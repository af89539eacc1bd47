// Package waiting tells a server's blocked clients when to try their commands again.
//
// A primary keeps no waiters. A client whose command has found nothing enters its server's Room, which listens for
// changes of the keys at any copy of their shard (listen.go). For each key the room knows how many members it had at
// its last change, and the last position at which a try found it empty. While the change is the later of the two, the room
// calls one waiter for each member, oldest first. So an idle waiter costs the primary nothing, a push costs it at most one try
// from each server, and nothing here needs to survive a failover. See journal/blocking.md.
package waiting

import (
	"container/list"
	"context"
	"sync"

	"github.com/cascade-kv/cascade/internal/net/pubsub"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// keyOverhead is about what a waiter's key takes beside its bytes, with a line of its own.
const keyOverhead = 384

var errFull = wire.Refuse(wire.Overloaded, "this server has no memory for more blocked clients")

// Room is safe for concurrent use.
type Room struct {
	hub   *pubsub.Hub
	ctx   context.Context // Ends with Close.
	close context.CancelFunc

	mu        sync.Mutex
	lines     map[string]*line
	listeners map[shard.ID]*listener
	waiters   int
	freeBytes int
}

// NewRoom takes a hub of keys, and the bytes that all waiters may take.
func NewRoom(hub *pubsub.Hub, memory int) *Room {
	r := &Room{hub: hub, lines: map[string]*line{}, listeners: map[shard.ID]*listener{}, freeBytes: memory}
	r.ctx, r.close = context.WithCancel(context.Background())
	return r
}

// Waiters returns how many there are.
func (r *Room) Waiters() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.waiters
}

// line is the waiters of one key, and what is known of that key.
type line struct {
	key     string
	waiters list.List // Oldest first. One that has been called keeps its place.
	called  int       // The members that those may take whom this line has called, and who have not yet reported.

	news    command.KeyNews
	unknown bool           // The key may hold anything, and news says nothing.
	at      shard.Position // Of that knowledge.
	emptyAt shard.Position

	listening
}

// review calls the oldest waiters that the key has members for. They try side by side, so none is called who could take an older one's share.
func (l *line) review() {
	members := l.news.Size
	if l.unknown {
		members = 1 // The news of the first pop brings the true number.
	}
	for e := l.waiters.Front(); e != nil && l.at > l.emptyAt && l.called < members; e = e.Next() {
		w, _ := e.Value.(*Waiter)
		if w.caller != nil || !l.unknown && l.news.Type != w.wants {
			continue
		}
		if l.called > 0 && l.called+w.count > members {
			return
		}
		w.caller = l
		l.called += w.count
		w.wake()
	}
}

// Waiter is one blocked command.
type Waiter struct {
	room   *Room
	wants  shard.Type
	count  int
	wake   func()
	bytes  int
	lines  []*line
	places []*list.Element // In each of those.
	caller *line           // Nil unless it is to try.
}

// Enter adds a command of some size, whose keys are in one shard and were all empty at a position. The room runs wake
// with each call, which may come at once. That must not block, and never runs once Leave has returned.
func (r *Room) Enter(id shard.ID, wait command.Wait, bytes int, emptyAt shard.Position, wake func()) (*Waiter, *wire.Refusal) {
	w := &Waiter{room: r, wants: wait.Type, count: wait.Count, wake: wake, bytes: 2*bytes + len(wait.Keys)*keyOverhead}
	r.mu.Lock()
	defer r.mu.Unlock()
	if w.bytes > r.freeBytes {
		return nil, errFull
	}
	r.waiters++
	r.freeBytes -= w.bytes
	var added []*line
	for _, key := range wait.Keys {
		l := r.lines[string(key)]
		if l == nil {
			l = &line{key: string(key)}
			r.lines[l.key], added = l, append(added, l)
		}
		w.lines, w.places = append(w.lines, l), append(w.places, l.waiters.PushBack(w))
	}
	r.listen(id, added)
	w.foundEmpty(emptyAt)
	return w, nil
}

// Called reports that the waiter is to try its command. FoundEmpty or Leave must then follow.
func (w *Waiter) Called() bool {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	return w.caller != nil
}

// FoundEmpty reports a try that found all keys empty at a position. The waiter waits on.
func (w *Waiter) FoundEmpty(at shard.Position) {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	w.foundEmpty(at)
}

func (w *Waiter) foundEmpty(at shard.Position) {
	for _, l := range w.lines {
		l.emptyAt = max(l.emptyAt, at)
	}
	w.endCall()
}

func (w *Waiter) endCall() {
	if w.caller != nil {
		w.caller.called -= w.count
		w.caller = nil
	}
	for _, l := range w.lines {
		l.review()
	}
}

// Leave takes the position at which the command has popped something, or zero. A call that it has not used passes to the next waiter.
func (w *Waiter) Leave(poppedAt shard.Position) {
	r := w.room
	r.mu.Lock()
	defer r.mu.Unlock()
	// The news of that pop is still to come, so an estimate will do. With several keys, the pop may have been of another.
	if l := w.lines[0]; len(w.lines) == 1 && l.listener != nil && poppedAt > l.at {
		l.news.Size, l.unknown = max(l.news.Size-w.count, 0), false
	}
	for i, l := range w.lines {
		l.waiters.Remove(w.places[i])
		r.linger(l)
	}
	w.endCall()
	r.waiters--
	r.freeBytes += w.bytes
}
