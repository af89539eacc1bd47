package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/storage/volume"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// shrink is a fetch on an exhausted disk. It takes the snapshot only if that frees space.
func (s *snapshots) shrink(ctx context.Context, id shard.ID, donor shard.NodeID, atLeast shard.Position, received *atomic.Int64) error {
	n := s.node
	room := n.disk().Spare
	if room == 0 || n.state.Position(id) == 0 {
		return syscall.ENOSPC
	}
	begin := func(id shard.ID, at shard.Point, time shard.LogTime) *state.Install {
		return n.state.BeginShrink(id, at, time, room)
	}
	err := s.download(ctx, id, donor, atLeast, method{begin: begin}, received)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err == nil {
		n.misfits.note(id, 0, true, clock.Now())
		n.shrinks.hasten()
	}
	if err == nil || volume.NoRoom(err) {
		copies := len(n.layout.Load().ShardsOf(n.ID))
		n.shrinks.note(id, time.Duration(int64(copies)*(received.Load()+tryBytes)/placement.DefaultRate)*time.Second, clock.Now())
	}
	return err
}

// tryBytes is what a try counts beside its download, since the donor flushes for it.
const tryBytes = 8 << 20

// shrinks spaces out those fetches. Only a download shows whether keys have been deleted, so they
// repeat for as long as the disk is exhausted.
type shrinks struct {
	mu      sync.Mutex
	byShard map[shard.ID]pause
}

type pause struct {
	rest  time.Duration
	until shard.Instant
	cut   bool // It was ended early.
	whole bool // It follows such a one, and so may not be.
}

// note starts a rest, which doubles each time. It is at least what keeps all of the node's copies to the rate of a move.
func (s *shrinks) note(id shard.ID, atRate time.Duration, now shard.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byShard == nil {
		s.byShard = map[shard.ID]pause{}
	}
	if _, rested := s.byShard[id]; !rested {
		atRate = rand.N(atRate + 1) // So that some shard is tried every second or so, and not all in one burst.
	}
	rest := min(max(2*s.byShard[id].rest, firstNoRoomRest), maxShrinkRest)
	s.byShard[id] = pause{rest: rest, until: now.Add(max(rest, atRate)), whole: s.byShard[id].cut}
}

// hasten ends the rests after a try has freed space, since deletes seldom come to one shard alone. That at most doubles the tries.
func (s *shrinks) hasten() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, p := range s.byShard {
		if !p.whole {
			s.byShard[id] = pause{rest: p.rest, cut: true}
		}
	}
}

func (s *shrinks) resting(id shard.ID, now shard.Instant) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now < s.byShard[id].until
}

func (s *shrinks) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byShard = nil
}
