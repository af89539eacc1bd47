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
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/pubsub"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// keyOverhead is about what a waiter's key takes beside its bytes, with a line of its own.
const keyOverhead = 768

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

// line is what is known of one key that has waiters.
type line struct {
	key    string
	queues map[demand]*queue

	news    command.KeyNews
	unknown bool           // The key may hold anything, and news says nothing.
	at      shard.Position // Of that knowledge.

	listening
}

// demand tells apart the waiters of a key that take nothing from each other.
type demand struct {
	of     shard.Type
	group  string
	reader *Waiter // Set for one that takes nothing from anyone.
	// keys is set in the line of a tag. That one waiter's keys have outlived a deletion says nothing of another's.
	keys string
}

// queue is the waiters of a key that have one demand.
type queue struct {
	*line
	demand
	waiters list.List // Oldest first. One that has been called keeps its place.
	called  int       // The members that those may take whom this queue has called, and who have not yet reported.
	emptyAt shard.Position
}

func (l *line) review() {
	for _, q := range l.queues {
		q.review()
	}
}

// supply returns how many members the queue's waiters may find.
func (q *queue) supply() int {
	switch {
	case q.at <= q.emptyAt:
		return 0
	case q.reader != nil && !q.unknown && q.news.Type != q.of:
		return 0
	case q.unknown, q.of == shard.TypeStream: // A stream's length says nothing of what a group has read. Each waiter that is served calls the next.
		return 1
	case q.news.Type == q.of:
		return q.news.Size
	}
	return 0
}

// review calls the oldest waiters that the key has members for. They try side by side, so none is called who could take an older one's share.
func (q *queue) review() {
	members := q.supply()
	for e := q.waiters.Front(); e != nil && q.called < members; e = e.Next() {
		w, _ := e.Value.(*Waiter)
		if w.caller != nil || w.away {
			continue
		}
		if q.called > 0 && q.called+w.count > members {
			return
		}
		w.callFor(q)
	}
}

// Client is the connection of a waiter.
type Client struct {
	// Wake runs with each call, which may come at once. It must not block, and never runs once Leave has returned.
	Wake func()
	// Patience, unless it is zero, is how long a call holds up the next waiter. It is for a connection
	// that may have to wait for its client before it can report.
	Patience time.Duration
}

// Waiter is one blocked command.
type Waiter struct {
	room   *Room
	count  int
	client Client
	bytes  int
	queues []*queue
	places []*list.Element // In each of those.
	caller *queue          // Nil unless it is to try.
	lapse  *time.Timer     // Of the present call, if the client has a Patience.
	away   bool            // A call has lapsed, so it gets no other until it asks.
}

func (w *Waiter) callFor(q *queue) {
	w.caller = q
	q.called += w.count
	w.client.Wake()
	if w.client.Patience == 0 {
		return
	}
	var lapse *time.Timer
	lapse = time.AfterFunc(w.client.Patience, func() {
		w.room.mu.Lock()
		defer w.room.mu.Unlock()
		if w.lapse == lapse {
			w.away = true
			w.endCall()
		}
	})
	w.lapse = lapse
}

// Enter adds a command of some size, whose keys are in one shard and had nothing for it at a position.
func (r *Room) Enter(id shard.ID, wait command.Wait, bytes int, emptyAt shard.Position, client Client) (*Waiter, *wire.Refusal) {
	keys := slices.Concat(wait.Keys, wait.Tags)
	w := &Waiter{room: r, count: wait.Count, client: client, bytes: 2*bytes + len(keys)*keyOverhead}
	d := demand{of: wait.Type, group: string(wait.Group)}
	if !wait.Shared {
		d.reader = w
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if w.bytes > r.freeBytes {
		return nil, errFull
	}
	r.waiters++
	r.freeBytes -= w.bytes
	var added []*line
	for i, key := range keys {
		if i == len(wait.Keys) {
			d.keys = fmt.Sprintf("%q", wait.Keys)
		}
		l := r.lines[string(key)]
		if l == nil {
			l = &line{key: string(key), queues: map[demand]*queue{}}
			r.lines[l.key], added = l, append(added, l)
		}
		if l.queues[d] == nil {
			l.queues[d] = &queue{line: l, demand: d}
		}
		w.queues, w.places = append(w.queues, l.queues[d]), append(w.places, l.queues[d].waiters.PushBack(w))
	}
	r.listen(id, added)
	w.foundEmpty(emptyAt)
	return w, nil
}

// CalledAt returns the position of the change for which the waiter is to try its command, or zero. FoundEmpty or Leave must then follow.
func (w *Waiter) CalledAt() shard.Position {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	if w.away {
		w.away = false
		w.endCall()
	}
	if w.caller == nil {
		return 0
	}
	return w.caller.at
}

// FoundEmpty reports a try that found nothing at a position. The waiter waits on.
func (w *Waiter) FoundEmpty(at shard.Position) {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	w.foundEmpty(at)
}

func (w *Waiter) foundEmpty(at shard.Position) {
	for _, q := range w.queues {
		q.emptyAt = max(q.emptyAt, at)
	}
	w.endCall()
}

func (w *Waiter) endCall() {
	if w.lapse != nil {
		w.lapse.Stop()
		w.lapse = nil
	}
	if w.caller != nil {
		w.caller.called -= w.count
		w.caller = nil
	}
	for _, q := range w.queues {
		q.review()
	}
}

// Leave takes the position at which the command has popped something, or zero. A call that it has not used passes to the next waiter.
func (w *Waiter) Leave(poppedAt shard.Position) {
	r := w.room
	r.mu.Lock()
	defer r.mu.Unlock()
	// The news of that pop is still to come, so an estimate will do. With several keys, the pop may have been of another.
	if q := w.queues[0]; len(w.queues) == 1 && q.listener != nil && poppedAt > q.at {
		q.news.Size, q.unknown = max(q.news.Size-w.count, 0), false
	}
	for i, q := range w.queues {
		q.waiters.Remove(w.places[i])
		if q.waiters.Len() == 0 {
			delete(q.queues, q.demand)
		}
		r.linger(q.line)
	}
	w.endCall()
	r.waiters--
	r.freeBytes += w.bytes
}
