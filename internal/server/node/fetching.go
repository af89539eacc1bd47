package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/transfer"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file keeps a snapshot from being waited for, or repeated, in vain.

var (
	errDonorLost   = errors.New("the donor has stopped answering")
	errStillNoRoom = errors.New("the disk has no more room than at the last try")
)

// whileDonorAnswers ends the context once pings show the donor lost, unless its bytes still arrive.
// Otherwise each fetch in the queue would wait out the same silence in its turn.
func (s *snapshots) whileDonorAnswers(id shard.ID, received *atomic.Int64) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(s.ctx)
	go func() {
		for before := int64(0); clock.Sleep(ctx, 5*syncset.RoundEvery) == nil; {
			lost := false
			s.node.engine.step(func(c *core.Core) { lost = c.DonorLost(id) })
			now := received.Load()
			if lost && now == before {
				cancel(errDonorLost)
			}
			before = now
		}
	}()
	return ctx, func() { cancel(nil) }
}

// misfits remembers the snapshots that filled the disk, or took too long.
type misfits struct {
	mu      sync.Mutex
	byShard map[shard.ID]misfit
	tooSlow map[shard.ID]bool
}

type misfit struct {
	free int64 // On the disk, when the fetch began.
	at   shard.Instant
	rest time.Duration
	// patchNext alternates, since a patch is the larger of the two once most keys are deleted.
	patchNext bool
}

// note records how a fetch has ended that began with so much free.
func (m *misfits) note(id shard.ID, free int64, fitted bool, now shard.Instant) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byShard == nil {
		m.byShard = map[shard.ID]misfit{}
	}
	last := m.byShard[id]
	rest := min(max(restGrowth*last.rest, firstNoRoomRest), maxNoRoomRest)
	if delete(m.byShard, id); !fitted {
		m.byShard[id] = misfit{free, now, rest, !last.patchNext}
	}
}

// noteSpeed remembers a fetch that --erase-within has ended, until one succeeds.
func (m *misfits) noteSpeed(id shard.ID, outcome error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tooSlow == nil {
		m.tooSlow = map[shard.ID]bool{}
	}
	if outcome == nil {
		delete(m.tooSlow, id)
	} else if errors.Is(outcome, transfer.ErrTooSlow) {
		m.tooSlow[id] = true
	}
}

// patchNext reports that the next try should stage only what differs from the old copy.
func (m *misfits) patchNext(id shard.ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.byShard[id].patchNext
}

// hopeless reports that a fetch would only fill the disk again.
func (m *misfits) hopeless(id shard.ID, free int64, now shard.Instant) bool {
	const gainShare = 8
	m.mu.Lock()
	defer m.mu.Unlock()
	last, failed := m.byShard[id]
	return failed && free <= last.free+last.free/gainShare && now.Sub(last.at) < last.rest
}

// explain gives the copies that wait for room or speed their problem.
func (m *misfits) explain(copies []wire.CopyStatus) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range copies {
		if last, failed := m.byShard[copies[i].Config.Shard]; failed && !copies[i].Serving {
			copies[i].Problem = fmt.Sprintf("it needs a snapshot, which did not fit in the %d MiB free beside its old copy; if this lasts, add room, or empty the node's folder", last.free>>20)
		} else if m.tooSlow[copies[i].Config.Shard] && !copies[i].Serving {
			copies[i].Problem = wire.TooSlow
		}
	}
}
