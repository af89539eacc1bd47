package resp

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// ioredis reconnects by itself, and then sends a transaction whose WATCH was lost with the last connection. So its WATCH
// leaves marks in the shard, and the first transaction of each of its connections fails if they show a watch that
// never ended, and may be its own.

const (
	// maxMarkRequests are under way together for one command.
	maxMarkRequests = 256
	// pastPeriods have marks that still count.
	pastPeriods = int64(markLife / markPeriod)
)

var errLostWatch = wire.Refuse(wire.Conflict, "nothing was written, because ioredis may have lost this transaction's WATCH when it reconnected; start it again")

// watcher is what a connection knows of the watches that its client may have lost.
type watcher struct {
	// program is the name that it had when it named its library. ioredis gives the same on every connection.
	program string
	cleared bool // A command here would have ended any such watch.

	open   []markedWatch
	ended  []markedWatch // Their client has yet to be told.
	ending sync.WaitGroup
}

// subject is what a mark says was watched: a key, or some key with a tag.
type subject string

func keySubject(key []byte) subject { return "key " + subject(key) }

// tagSubject takes a key without a tag for its own.
func tagSubject(key []byte) subject {
	if tag := shard.Tag(key); tag != nil {
		return "tag " + subject(tag)
	}
	return keySubject(key)
}

// losesWatches is false on the cluster port, which refuses that library's WATCH.
func (c *conn) losesWatches() bool {
	return c.library == ioredis && c.view.owners == nil && c.login.access >= auth.ReadWrite
}

// topics returns those of the subjects for a run of periods, which count from the present one.
func (c *conn) topics(id shard.ID, subjects []subject, first, last int64) (all []topic) {
	present := int64(c.server.backend.now().Latest) / markPeriod.Milliseconds()
	slices.Sort(subjects)
	for _, s := range slices.Compact(subjects) {
		for period := present + first; period <= present+last; period++ {
			all = append(all, topic{id, period, c.watcher.program, s})
		}
	}
	return all
}

// askForEach makes requests side by side, and returns the first refusal.
func askForEach[T any](items []T, ask func(T) *wire.Refusal) *wire.Refusal {
	var asking errgroup.Group
	asking.SetLimit(maxMarkRequests)
	refusals := make([]*wire.Refusal, len(items))
	for i, item := range items {
		asking.Go(func() error {
			refusals[i] = ask(item)
			return nil
		})
	}
	_ = asking.Wait() // None fails.
	return cmp.Or(refusals...)
}

func (s *Server) mark(watches []markedWatch, within time.Duration) *wire.Refusal {
	ctx, cancel := context.WithTimeout(s.ctx, within)
	defer cancel()
	bad := askForEach(watches, func(w markedWatch) *wire.Refusal { return s.backend.writeMarks(ctx, w.ledger) })
	if mayNotWrite(bad) { // Nor can their transaction.
		return nil
	}
	return bad
}

// markWatch starts to write the marks of a WATCH. Its reply must wait for the result.
func (c *conn) markWatch(id shard.ID, keys [][]byte) (wait func() *wire.Refusal) {
	if !c.losesWatches() {
		return func() *wire.Refusal { return nil }
	}
	var subjects []subject
	for _, key := range keys {
		subjects = append(subjects, keySubject(key), tagSubject(key))
	}
	var watches []markedWatch
	for _, t := range c.topics(id, subjects, 0, 0) {
		watches = append(watches, c.server.backend.watched.begin(t))
	}
	c.watcher.open = append(c.watcher.open, watches...)
	ended := make(chan *wire.Refusal, 1)
	go func() { ended <- c.server.mark(watches, c.server.backend.timeout) }()
	return func() (bad *wire.Refusal) {
		c.pause()
		c.await(func() { bad = <-ended })
		return bad
	}
}

func (w *watcher) endAll() { w.open, w.ended = nil, append(w.ended, w.open...) }

// markEnds follows the reply that ended some watches. Before it, a crash would make ioredis send their transaction again.
func (c *conn) markEnds() {
	watches, s := c.watcher.ended, c.server
	if len(watches) == 0 || c.done {
		return
	}
	c.watcher.ended = nil
	for _, w := range watches {
		w.end(w.n)
	}
	c.watcher.ending.Add(1)
	go func() {
		again := time.NewTicker(markEndTime)
		defer again.Stop()
		bad := s.mark(watches, markEndTime)
		c.watcher.ending.Done() // A stop waits for one attempt only.
		for tries := markLife / markEndTime; bad != nil && tries > 0; tries-- {
			select {
			case <-again.C:
				bad = s.mark(watches, markEndTime)
			case <-s.ctx.Done():
				return
			}
		}
	}()
}

// leave follows the connection's last reply.
func (w *watcher) leave() {
	for _, watch := range slices.Concat(w.open, w.ended) {
		watch.lose()
	}
	w.ending.Wait()
}

// suspectMarks returns where a lost watch of a transaction would have left marks. One that has watches may have
// lost an earlier one, of a key that it does not watch now.
func (c *conn) suspectMarks(t *transaction) []topic {
	if c.watcher.cleared || !c.losesWatches() || !t.changes() {
		return nil
	}
	var subjects []subject
	suspect := func(key []byte) {
		if len(t.watches) == 0 {
			subjects = append(subjects, tagSubject(key))
		} else if !slices.ContainsFunc(t.watches, func(watch shard.Op) bool { return string(watch.Key) == string(key) }) {
			subjects = append(subjects, keySubject(key))
		}
	}
	for _, s := range t.steps {
		for _, key := range s.keys {
			suspect(key)
		}
		for _, op := range s.ops {
			suspect(op.Key)
		}
	}
	return c.topics(t.shard, subjects, -pastPeriods, 1) // Another server's clock may be a little ahead.
}

// findMarks returns errLostWatch if a watch of any of the topics may have been lost.
func (l *lane) findMarks(ctx context.Context, topics []topic, own []markedWatch) *wire.Refusal {
	if len(topics) == 0 {
		return nil
	}
	deadline, _ := ctx.Deadline() // Every request has one.
	patience, cancel := context.WithTimeout(ctx, min(markEndTime, time.Until(deadline)/2))
	defer cancel()
	vouch := func() { // The transaction that it waits for may be waiting for this one.
		_ = askForEach(own, func(w markedWatch) *wire.Refusal { return l.markNoneLost(ctx, w.ledger) })
	}
	return askForEach(topics, func(t topic) *wire.Refusal { return l.findLostWatch(ctx, patience, t, vouch) })
}
