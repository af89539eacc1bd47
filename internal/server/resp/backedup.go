package resp

import (
	"context"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// TCP sends a hang-up behind all of a client's input. So a connection whose socket may have been full
// can have hung up unseen. It counts as backed up until its input has let up, and a second rule holds for it:
//
//	Before a write starts, it asks the kernel which connections are backed up. It waits for the writes to its tags
//	that those have claimed. Their other writes to these tags need proof that their client was there afterwards.
//
// proof.go gets that proof. See journal/gateway-hang-ups.md.

// backedUpBytes of input in one run make a connection count as backed up. A full socket holds over twice as much.
// So at any moment, either the connection has read this much and said so, or the kernel still shows this much.
const backedUpBytes = 16 << 10

var errBehindLoad = wire.Refuse(wire.Unavailable, "not attempted, because another connection's long pipeline has an unfinished write to the same key or hash tag")

// claimNumber orders the claims from 1. A claim waits only for lower ones, so no wait is circular.
type claimNumber uint64

// tagClaim is a flight of writes, from before it starts until it can land no more.
type tagClaim struct {
	number  claimNumber
	tags    []tagHash         // Sorted.
	ahead   []<-chan struct{} // The ends of the claims that it waits for.
	refusal *wire.Refusal     // Why it may not start.
	ended   chan struct{}     // Nil unless someone waits.
}

// intake is what is known of a seat's input. It changes under the lock of the leavers.
type intake struct {
	claims map[*tagClaim]struct{}

	// These are the last claims of others that have gone ahead since its client was known to be there.
	passed      map[tagHash]claimNumber
	passedInAll claimNumber
	passedSince shard.Instant // Zero if there is none.

	emptyAt       shard.Instant // When its socket was found empty, or zero.
	emptyReceived uint64        // What had come by then.
}

// noteBackedUp needs the lock of the leavers.
func (s *seat) noteBackedUp() {
	if s.emptyAt = 0; !s.spent {
		s.of.backedUp[s] = struct{}{}
	}
	s.backedUp.Store(true)
}

// backUp is for a connection that has read backedUpBytes in one run.
func (s *seat) backUp() {
	s.of.mu.Lock()
	defer s.of.mu.Unlock()
	s.noteBackedUp()
}

// hasLetUp reports that no hang-up can be hidden: for two trips the socket has had room, and next to nothing has come.
// It needs the lock of the leavers.
func (s *seat) hasLetUp() bool {
	now := clock.Now()
	if !s.backedUp.Load() || now.Sub(s.emptyAt) < minHangUpWait {
		return !s.backedUp.Load()
	}
	switch caller := link.CallerOf(s.socket); {
	case caller.Gone || s.rank != 0:
	case s.emptyAt == 0 || caller.Received-s.emptyReceived >= segmentBytes:
		if s.emptyAt = 0; link.Prompt(s.socket) == 0 {
			s.emptyAt, s.emptyReceived = clock.Now(), caller.Received
		}
	case now.Sub(s.emptyAt) >= hangUpWait(caller, 0):
		delete(s.of.backedUp, s)
		s.backedUp.Store(false)
	}
	return !s.backedUp.Load()
}

// noteInput is for a connection that has unread input. It needs the lock.
func (v *leavers) noteInput(id link.WatchID) {
	if s := v.open[id]; s != nil && link.Unread(s.socket) >= backedUpBytes {
		s.noteBackedUp()
	}
}

// claim puts flights of writes in order with those of the connections that are backed up.
// It reports whether they must wait for proof that their own client is there.
func (s *seat) claim(flights []*flight) (needProof bool) {
	v := s.of
	v.lockBehindArrivals()
	defer v.mu.Unlock()
	if v.inputs.Collect(v.noteInput); len(v.backedUp) > 0 {
		v.hangUps.Collect(v.enlist)
	}
	for _, p := range flights {
		own := &p.lane.claim
		v.lastClaim++
		own.number, s.claims[own] = v.lastClaim, struct{}{}
		needProof = needProof || s.wasPassed(own.tags)
	}
	for other := range v.backedUp {
		// The rule for leavers covers it from its hang-up on, unless that was held up until after this one's.
		if other == s || other.rank != 0 && (s.rank == 0 || other.rank < s.rank) || other.hasLetUp() {
			continue
		}
		for _, p := range flights {
			other.pass(&p.lane.claim)
		}
	}
	// A long load may end by closing its sending half, and can then prove nothing. So it does not let the tags pile up.
	return needProof || s.passedSince != 0 && s.rank == 0 && clock.Now().Sub(s.passedSince) > quietTime
}

// pass puts another connection's claim behind the seat's present ones, and ahead of its later ones.
func (s *seat) pass(later *tagClaim) {
	for own := range s.claims {
		if slices.ContainsFunc(later.tags, own.has) {
			if own.ended == nil {
				own.ended = make(chan struct{})
			}
			later.ahead = append(later.ahead, own.ended)
		}
	}
	if s.passedSince == 0 {
		s.passedSince, s.passed = clock.Now(), map[tagHash]claimNumber{}
	}
	if s.of.passedTags >= maxOvertaken {
		s.passedInAll = later.number
		return
	}
	before := len(s.passed)
	for _, tag := range later.tags {
		s.passed[tag] = later.number
	}
	s.of.passedTags += len(s.passed) - before
}

func (c *tagClaim) has(tag tagHash) bool {
	_, found := slices.BinarySearch(c.tags, tag)
	return found
}

func (s *seat) wasPassed(tags []tagHash) bool {
	return s.passedInAll != 0 || len(s.passed) > 0 && slices.ContainsFunc(tags, func(tag tagHash) bool { return s.passed[tag] != 0 })
}

// forgetPassed drops the claims up to a number. It needs the lock of the leavers.
func (s *seat) forgetPassed(upTo claimNumber) {
	before := len(s.passed)
	maps.DeleteFunc(s.passed, func(_ tagHash, n claimNumber) bool { return n <= upTo })
	if s.of.passedTags -= before - len(s.passed); s.passedInAll <= upTo {
		s.passedInAll = 0
	}
	if s.passedSince = clock.Now(); len(s.passed) == 0 {
		s.passedSince, s.passed = 0, nil
	}
}

// judge takes what came of a search for proof that began after the flights' claims. Nil says that the client was there.
func (s *seat) judge(flights []*flight, failure *wire.Refusal) {
	s.of.mu.Lock()
	defer s.of.mu.Unlock()
	if failure == nil {
		s.forgetPassed(flights[len(flights)-1].lane.claim.number)
		return
	}
	for _, p := range flights {
		if own := &p.lane.claim; s.wasPassed(own.tags) {
			own.refusal = failure
		}
	}
}

// await returns why the claim's writes may not start, or nil once those ahead of them have ended.
func (c *tagClaim) await(ctx context.Context) *wire.Refusal {
	for ; c.refusal == nil && len(c.ahead) > 0; c.ahead = c.ahead[1:] {
		select {
		case <-c.ahead[0]:
		case <-ctx.Done():
			c.refusal = errBehindLoad
		}
	}
	return c.refusal
}

func (s *seat) release(c *tagClaim) {
	s.of.mu.Lock()
	defer s.of.mu.Unlock()
	if delete(s.claims, c); c.ended != nil {
		close(c.ended)
	}
}
