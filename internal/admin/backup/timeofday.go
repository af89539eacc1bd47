package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// timeOfDay carries the cluster's on by the monotonic clock. The machine's wall clock does not count.
type timeOfDay struct {
	mu    sync.Mutex
	leads [2]shard.WallTime // By the last two answers, since a node that has just woken is behind.
}

func monotonic() shard.WallTime { return millis(time.Duration(clock.Now())) }

// set takes the time that a node has just told.
func (t *timeOfDay) set(told shard.WallTime) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.leads = [...]shard.WallTime{t.leads[1], told - monotonic()}
}

// now returns zero until a node has told the time.
func (t *timeOfDay) now() shard.WallTime {
	t.mu.Lock()
	defer t.mu.Unlock()
	if lead := max(t.leads[0], t.leads[1]); lead != 0 {
		return monotonic() + lead
	}
	return 0
}

// now returns the cluster's time of day, less the trip from a node. Before askTime, one wrong clock can put it ahead.
func (c *Cluster) now() shard.WallTime {
	if agreed := c.time.now(); agreed != 0 {
		return agreed
	}
	return cmp.Or(c.router.TimeOfDay(0), clock.Wall())
}

// AskTime returns the time of day on which two hosts agree. It is no earlier than that of the call.
func (c *Cluster) AskTime(ctx context.Context) (shard.WallTime, error) { return c.askTime(ctx, 0) }

// askTime waits for a node whose time of day another host has confirmed. It returns one that is no earlier than that of the call.
func (c *Cluster) askTime(ctx context.Context, id shard.ID) (shard.WallTime, error) {
	result := c.ask(ctx, &wire.Request{Verb: wire.AgreedTime, Shard: id})
	if result.Err != nil {
		return 0, result.Err
	}
	c.time.set(result.Response.Wall)
	return c.now() + 1, nil
}

// latestDate returns the latest that some entries can truly have, which have just been read. It asks for the time
// before it doubts one, since this machine's clock stands still while a hypervisor has paused it.
func (c *Cluster) latestDate(ctx context.Context, id shard.ID, entries []shard.Entry) (shard.WallTime, error) {
	latest := c.now() + millis(tolerableSkew)
	if !slices.ContainsFunc(entries, func(e shard.Entry) bool { return e.Date() > latest }) {
		return latest, nil
	}
	now, err := c.askTime(ctx, id)
	return now + millis(tolerableSkew), err
}
