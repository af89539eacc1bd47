package waiting

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/pubsub"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// lingerTime is how long a line outlasts its last waiter, at least. A worker comes back for its next job.
	lingerTime = time.Second
	// retryPause lies between a subscription that has failed and the next.
	retryPause = time.Second
	takenBytes = 64 << 10
)

// listening is how a line learns of its key's changes.
type listening struct {
	listener *listener // Nil while a subscription is being made.
	// expiry is set while a timer runs that may end the line. That is left to run out, since most lines are used again.
	expiry *time.Timer
	used   bool // A waiter has left since that timer began.
}

// listener is the room's subscription to the keys of one shard.
type listener struct {
	*pubsub.Subscription
	room     *Room
	shard    shard.ID
	observed atomic.Uint64 // A shard.Position.
}

// listen subscribes to the keys of some lines. It needs the room's lock.
func (r *Room) listen(id shard.ID, lines []*line) {
	if len(lines) == 0 || r.ctx.Err() != nil {
		return
	}
	if r.listeners[id] == nil {
		s := &listener{room: r, shard: id}
		s.Subscription, r.listeners[id] = r.hub.Open(s), s
	}
	go r.listeners[id].subscribe(lines)
}

func (s *listener) subscribe(lines []*line) {
	r := s.room
	channels := make([]shard.Channel, len(lines))
	for i, l := range lines {
		channels[i].Name = l.key
	}
	ctx, cancel := context.WithTimeout(r.ctx, pubsub.Patience)
	defer cancel()
	_, bad := s.Subscribe(ctx, channels)
	r.mu.Lock()
	defer r.mu.Unlock()
	if bad != nil || r.listeners[s.shard] != s {
		r.listenLater(s.shard, lines)
		return
	}
	for _, l := range lines { // Any change up to what it has observed may have been missed.
		l.listener, l.unknown, l.at = s, true, shard.Position(s.observed.Load())
		l.review()
		r.linger(l)
	}
}

// listenLater is for lines that hear nothing. One waiter of each tries meanwhile, so they are served even if no
// subscription can be made, and learn of an outage that lasts.
func (r *Room) listenLater(id shard.ID, lines []*line) {
	for _, l := range lines {
		l.listener, l.unknown, l.at = nil, true, 1
		for _, q := range l.queues {
			q.emptyAt = 0
		}
		l.review()
	}
	time.AfterFunc(retryPause, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.listen(id, slices.DeleteFunc(lines, func(l *line) bool {
			if len(l.queues) == 0 {
				delete(r.lines, l.key)
			}
			return len(l.queues) == 0
		}))
	})
}

// linger ends a line that has had no waiter for a while.
func (r *Room) linger(l *line) {
	l.used = true
	if l.expiry != nil || len(l.queues) > 0 {
		return
	}
	l.used = false
	l.expiry = time.AfterFunc(lingerTime, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		l.expiry = nil
		switch {
		case l.listener == nil || len(l.queues) > 0: // The end of its subscription, or of that wait, comes here again.
		case l.used:
			r.linger(l)
		default:
			l.listener.Unsubscribe(shard.Channel{Name: l.key})
			delete(r.lines, l.key)
		}
	})
}

// Observe implements pubsub.Subscriber, whose calls come one at a time.
func (s *listener) Observe(_ shard.ID, at shard.Position) {
	s.observed.Store(max(s.observed.Load(), uint64(at)))
}

// Ready implements pubsub.Subscriber.
func (s *listener) Ready() { go s.take() }

func (s *listener) take() {
	r := s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	for messages := s.Take(takenBytes); len(messages) > 0; messages = s.Take(takenBytes) {
		for _, m := range messages {
			if l := r.lines[m.Channel.Name]; l != nil && m.Position >= l.at {
				l.news, l.unknown, l.at = command.NewsIn(m.Payload), false, m.Position
				l.review()
			}
		}
	}
}

// Ended implements pubsub.Subscriber.
func (s *listener) Ended(*route.Error) { go s.replace() }

func (s *listener) replace() {
	r := s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.listeners, s.shard)
	var lines []*line
	for _, l := range r.lines {
		if l.listener == s {
			lines = append(lines, l)
		}
	}
	if r.ctx.Err() == nil {
		r.listenLater(s.shard, lines)
	}
}

// Close stops listening. The waiters must have left.
func (r *Room) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.close()
	for _, s := range r.listeners {
		s.Close()
	}
}
