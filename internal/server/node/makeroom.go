package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/storage/volume"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// measures says when each copy that lacks room is next measured.
type measures struct {
	mu    sync.Mutex
	dueAt map[shard.ID]shard.Instant
}

// due notes how a fetch has ended, and reports whether to measure the shard now.
func (m *measures) due(id shard.ID, fetched error) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	at, lacked := m.dueAt[id]
	if fetched == nil {
		delete(m.dueAt, id)
	} else if !lacked && volume.NoRoom(fetched) {
		m.dueAt[id] = clock.Now().Add(firstMeasureAfter)
	}
	return lacked && volume.NoRoom(fetched) && clock.Now() >= at
}

func (m *measures) rest(id shard.ID, took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dueAt[id] = clock.Now().Add(max(measureRestFactor*took, leastMeasureRest))
}

// makeRoom follows a fetch. If the snapshot keeps failing to fit beside the old copy, and
// would fit in its place, it has the old copy freed (S11).
func (s *snapshots) makeRoom(ctx context.Context, id shard.ID, donor shard.NodeID, fetched error, received *atomic.Int64) {
	n, began := s.node, time.Now()
	if !s.measures.due(id, fetched) {
		return
	}
	defer func() { s.measures.rest(id, time.Since(began)) }()
	own, err := n.state.OwnBytes(id)
	room := n.volume.BeyondMargin() + own
	if err != nil || own == 0 || room <= 0 {
		return
	}
	begin := func(id shard.ID, at shard.Point, time shard.LogTime) *state.Install {
		return n.state.BeginMeasure(id, at, time, room)
	}
	if s.download(ctx, id, donor, n.state.Position(id)+1, method{begin: begin, measures: true}, received) != nil {
		return
	}
	if err := n.noteFreeing(id); err != nil {
		n.Logger.Warn("cannot save what a rebuild of the control store would need", "error", err)
		return
	}
	n.Logger.Warn("a snapshot fits only in place of the old copy, which will be freed", "shard", id)
	n.engine.step(func(c *core.Core) { c.GiveUp(id) })
}
