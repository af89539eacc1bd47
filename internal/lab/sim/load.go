package sim

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// load is a steady stream of writes to every shard, from the first region.
type load struct {
	*client
	confirmedAt []moment // The last confirmation on each shard.
	gap         time.Duration
}

func (c *cluster) newLoad(every time.Duration, valueBytes int) *load {
	l, value := &load{client: c.newClient(world.Regions[0])}, make([]byte, valueBytes)
	for range c.truths {
		l.confirmedAt = append(l.confirmedAt, c.now)
	}
	l.confirmed = func(w *write) { l.gap, l.confirmedAt[w.shard] = l.longestGap(), c.now }
	l.every(every, func() {
		for _, t := range c.truths {
			l.submit(c.newWrite(t.id, shard.Op{Kind: shard.OpPut, Key: []byte("load"), Value: value}))
		}
	})
	return l
}

// longestGap returns the longest that any shard has gone without a confirmation.
func (l *load) longestGap() time.Duration {
	gap := l.gap
	for _, at := range l.confirmedAt {
		gap = max(gap, l.cluster.now.sub(at))
	}
	return gap
}
