package migrate

import (
	"context"
	"sync/atomic"
)

// meeting is a point that no source passes before all have reached it.
type meeting struct {
	awaited atomic.Int64
	over    chan struct{}
}

func newMeeting(sources int) *meeting {
	m := &meeting{over: make(chan struct{})}
	m.awaited.Store(int64(sources))
	return m
}

func (m *meeting) meet(ctx context.Context) error {
	if m.awaited.Add(-1) == 0 {
		close(m.over)
	}
	select {
	case <-m.over:
	case <-ctx.Done():
	}
	return ctx.Err()
}
