package resp

import (
	"context"
	"errors"
	"hash/maphash"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A gateway keeps one rule, so that a write which was given up does not land over a later one:
//
//	Before a write starts, it asks the kernel which connections have hung up. Their writes to its tags,
//	read or unread, then end before it or never start.
//
// The rule does not ask what a hang-up means, nor need the connection's goroutine to have noticed it.
// A client may have closed only its sending half, so a later write gives it some time before it overtakes.
// A node does without the rule, whose cost grows with the square of a crowd of long pipelines.
// Safety rests on none of these times. See journal/gateway-hang-ups.md.

// maxOvertaken tags are remembered. Beyond that, the leavers are overtaken in every tag.
const maxOvertaken = 1 << 18

var (
	errOvertaken       = wire.Refuse(wire.Unavailable, "not attempted, because the client has closed its connection, and a later write has gone ahead")
	errLeaverUnsettled = wire.Refuse(wire.Unavailable, "not attempted, because a write that another connection has given up could not be settled")
)

// tagHash stands for a hash tag, or for a key that has none.
type tagHash uint64

var tagSeed = maphash.MakeSeed()

// appendTags adds what a job may change.
func appendTags(tags []tagHash, j *job) []tagHash {
	for _, op := range j.step.keyByKey() {
		if tag := shard.Tag(op.Key); tag != nil && op.Kind != shard.OpDeleteTag {
			op.Key = tag
		}
		if op.Kind != shard.OpRead {
			tags = append(tags, tagHash(maphash.Bytes(tagSeed, op.Key)))
		}
	}
	return tags
}

// rank numbers the hang-ups from 1. A write waits only for lower ranks than its own connection's, so no wait is circular.
type rank uint64

// leavers are a gateway's connections that have hung up, and may still write.
type leavers struct {
	mu      sync.Mutex
	hangUps *link.Watcher
	inputs  *link.Watcher
	doors   []*door
	open    map[link.WatchID]*seat
	list    []*seat // By rank. Its elements are never overwritten, so it can be read without the lock.
	spent   int     // Of the list.
	last    rank

	overtaken     map[tagHash]rank // The leavers up to this rank may no longer write the tag.
	overtakenUpTo rank             // The same, for every tag.

	// See backedup.go.
	backedUp   map[*seat]struct{}
	lastClaim  claimNumber
	passedTags int // Over all seats.
}

// seat is what other connections' writes know of a connection. A node's connections have the nil seat.
type seat struct {
	of     *leavers
	id     link.WatchID
	socket net.Conn

	intake
	backedUp atomic.Bool // It changes under the lock of the leavers.

	// These are set once, under the lock of the leavers.
	rank   rank
	leftAt shard.Instant
	left   atomic.Bool
	spent  bool // It can write no more.

	mu      sync.Mutex
	queued  tally // The tags of the writes that it has read and not finished.
	started tally // Of those that may reach the cluster.
	allRead bool
	stopped bool          // No further write starts.
	changed chan struct{} // Nil unless someone waits.
}

type tally map[tagHash]int

func (t tally) add(tags []tagHash, n int) {
	for _, tag := range tags {
		if t[tag] += n; t[tag] == 0 {
			delete(t, tag)
		}
	}
}

func (t tally) hasAny(tags []tagHash) bool {
	return len(t) > 0 && slices.ContainsFunc(tags, func(tag tagHash) bool { return t[tag] > 0 })
}

func newLeavers() *leavers {
	return &leavers{hangUps: link.NewWatcher(link.HangUp), inputs: link.NewWatcher(link.Input), open: map[link.WatchID]*seat{}, backedUp: map[*seat]struct{}{}}
}

// admit gives a new connection its seat. If that fails, the connection must not be served.
func (v *leavers) admit(socket net.Conn, id link.WatchID) (*seat, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	s := &seat{of: v, id: id, socket: socket, intake: intake{claims: map[*tagClaim]struct{}{}}, queued: tally{}, started: tally{}}
	if slices.ContainsFunc(v.doors, (*door).passed) {
		if s.stopped = link.CallerOf(socket).Gone; link.Unread(socket) >= backedUpBytes {
			s.noteBackedUp()
			s.passedInAll = v.lastClaim
		}
	}
	v.open[id] = s
	return s, errors.Join(v.hangUps.Watch(socket, id), v.inputs.Watch(socket, id))
}

// enlist makes a leaver of a connection, unless it is one. It needs the lock.
func (v *leavers) enlist(id link.WatchID) {
	if s := v.open[id]; s != nil {
		delete(v.open, id)
		v.last++
		s.rank, s.leftAt, v.list = v.last, clock.Now(), append(v.list, s)
		s.left.Store(true)
	}
}

// hangUp is for a hang-up that the connection has seen itself. The kernel does not report those of TLS.
func (s *seat) hangUp() {
	if s == nil || s.left.Load() {
		return
	}
	v := s.of
	v.mu.Lock()
	defer v.mu.Unlock()
	v.hangUps.Collect(v.enlist) // Earlier ones keep their order.
	v.enlist(s.id)
}

// update changes what waiting writes see, and forgets a leaver that can write no more.
func (s *seat) update(change func()) {
	if s == nil {
		return
	}
	s.mu.Lock()
	if change(); s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
	spent := s.stopped && len(s.started) == 0
	s.mu.Unlock()
	if !spent {
		return
	}
	v := s.of
	v.mu.Lock()
	defer v.mu.Unlock()
	if delete(v.open, s.id); s.rank == 0 || s.spent {
		return
	}
	delete(v.backedUp, s)
	s.forgetPassed(v.lastClaim)
	if s.spent, v.spent = true, v.spent+1; 2*v.spent >= len(v.list) { // A crowd may leave at once.
		v.list, v.spent = slices.DeleteFunc(slices.Clone(v.list), func(s *seat) bool { return s.spent }), 0
	}
	if len(v.list) == 0 {
		v.overtaken = nil
	}
}

// stop says that no further write of the connection may start. It must come before the socket is closed.
func (s *seat) stop() {
	s.hangUp()
	s.update(func() { s.stopped = true })
}

func (s *seat) hasStopped() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stopped
}

func (s *seat) endInput() { s.update(func() { s.allRead = true }) }

// queue counts a job when it joins the flow, with 1, and when it has run, with -1.
func (s *seat) queue(j *job, n int) {
	if s != nil && j.writes() {
		var few [4]tagHash
		tags := appendTags(few[:0], j)
		s.update(func() { s.queued.add(tags, n) })
	}
}

// start notes that claimed writes may reach the cluster, and returns the leavers ahead of them. Unless it refuses, end must follow.
func (s *seat) start(tags []tagHash) (ahead []*seat, _ *wire.Refusal) {
	v := s.of
	v.mu.Lock()
	defer v.mu.Unlock()
	v.hangUps.Collect(v.enlist)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.stopped:
		return nil, errHungUp
	case s.rank == 0:
		ahead = v.list
	case s.rank <= v.overtakenUpTo || slices.ContainsFunc(tags, func(tag tagHash) bool { return s.rank <= v.overtaken[tag] }):
		return nil, errOvertaken
	default:
		ahead = v.list[:slices.Index(v.list, s)]
	}
	s.started.add(tags, 1)
	return ahead, nil
}

func (s *seat) end(tags []tagHash) { s.update(func() { s.started.add(tags, -1) }) }

// overtake keeps the leavers up to a rank from starting writes to the tags.
func (v *leavers) overtake(tags []tagHash, upTo rank) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.overtaken) >= maxOvertaken {
		v.overtaken, v.overtakenUpTo = nil, v.last
	}
	if v.overtaken == nil {
		v.overtaken = map[tagHash]rank{}
	}
	for _, tag := range tags {
		v.overtaken[tag] = max(v.overtaken[tag], upTo)
	}
}

// outlast waits until a leaver can change the tags no more, and reports whether that came in time.
func (s *seat) outlast(ctx context.Context, tags []tagHash) bool {
	for overtaken := false; ; {
		s.mu.Lock()
		var grace time.Duration
		switch {
		case s.stopped || overtaken:
		case s.queued.hasAny(tags):
			grace = queuedGrace
		case !s.allRead:
			grace = unreadGrace
		}
		if grace == 0 && !s.started.hasAny(tags) {
			s.mu.Unlock()
			return true
		}
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		changed := s.changed
		s.mu.Unlock()

		var graceOver <-chan time.Time
		if left := s.leftAt.Add(grace).Sub(clock.Now()); grace > 0 && left > 0 {
			graceOver = time.After(left)
		} else if grace > 0 {
			s.of.overtake(tags, s.rank)
			overtaken = true
			continue
		}
		select {
		case <-changed:
		case <-graceOver:
		case <-ctx.Done():
			return false
		}
	}
}

// followLeavers comes before a flight's requests, and returns why its writes may not start, or nil.
func (l *lane) followLeavers(ctx context.Context) *wire.Refusal {
	if len(l.claim.tags) == 0 || l.following {
		return nil
	}
	if refusal := l.claim.await(ctx); refusal != nil {
		return refusal
	}
	ahead, refusal := l.seat.start(l.claim.tags)
	if refusal != nil {
		return refusal
	}
	for _, leaver := range ahead {
		if !leaver.outlast(ctx, l.claim.tags) {
			l.seat.end(l.claim.tags)
			return errLeaverUnsettled
		}
	}
	l.following = true
	return nil
}

// passLeavers is followLeavers if that has nobody to wait for, and otherwise reports false.
func (l *lane) passLeavers() bool {
	if len(l.claim.tags) == 0 {
		return true
	}
	if l.claim.refusal != nil || len(l.claim.ahead) > 0 {
		return false
	}
	ahead, refusal := l.seat.start(l.claim.tags)
	if refusal == nil && len(ahead) > 0 {
		l.seat.end(l.claim.tags)
	}
	l.following = refusal == nil && len(ahead) == 0
	return l.following
}

// releaseTags follows a flight. A write that may yet commit keeps its tags until it has been barred,
// or its attempts have passed their deadline (W4). A write with its caller's id must not be barred.
func (l *lane) releaseTags() {
	switch {
	case l.seat == nil:
		return
	case !l.following:
		l.seat.release(&l.claim)
		return
	case !l.doubted:
		l.seat.end(l.claim.tags)
		l.seat.release(&l.claim)
		return
	}
	doubter := &lane{backend: l.backend, shard: l.shard, doubts: l.doubts}
	named := slices.ContainsFunc(l.jobs, func(j *job) bool { return j.id != shard.RequestID{} })
	if !named { // It may have gone in a pool, under a later deadline.
		l.deadline = time.Now().Add(l.timeout)
	}
	ctx, cancel := context.WithDeadline(l.ctx, l.deadline)
	go func() {
		defer cancel()
		if named || doubter.removeDoubts(ctx) != nil {
			<-ctx.Done()
		}
		l.seat.end(l.claim.tags)
		l.seat.release(&l.claim)
	}()
}

// takeSeat ends a connection whose hang-up would go unseen.
func (c *conn) takeSeat() {
	s := c.server
	if !s.opts.Gateway {
		return
	}
	var err error
	if c.seat, err = s.leavers.admit(c.stream.socket, link.WatchID(c.id)); err != nil {
		s.opts.Logger.Warn("cannot serve a client", "error", err)
		c.drop()
	}
	c.stream.seat = c.seat
}
