package bench

import (
	"context"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/wire"
)

// followLayout keeps up with shards that the planner moves. The scout is the only client
// that knows the whole fleet. The others also learn the groups that their shards go to.
func (l *Load) followLayout(ctx context.Context) {
	// A client asks for changes only while it is in use.
	l.scout.Do(ctx, &wire.Request{Verb: wire.Locate, Shard: l.shards[0]}, route.Plan{Timeout: time.Second})
	whole := l.scout.Layout()
	if whole.Version == l.current.Load().Version {
		return
	}
	next, keep := whole, make([]bool, len(whole.Groups)) // Groups keep their indexes.
	if l.region != "" {
		for _, id := range l.shards {
			home := whole.Homes[id]
			if keep[l.layout.Homes[id].Group], keep[home.Group] = true, true; home.Move.Stage != "" {
				keep[home.Move.Other] = true
			}
		}
		next = narrow(whole, keep)
	}
	l.adopt(next)
}

func (l *Load) adopt(layout *placement.Layout) {
	l.observer.SetLayout(layout)
	for _, w := range l.writers {
		w.router.SetLayout(layout)
	}
	for _, r := range l.readers {
		r.router.SetLayout(layout)
	}
	for _, g := range l.pool.all {
		g.router.SetLayout(layout)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.current.Store(layout)
	l.aim()
}
