package replica

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
)

// maxWarmKeys keeps what is warmed within the processor's caches.
const maxWarmKeys = 512

// Warmer tells a state of the keys that are about to change, for many shards at once. It changes nothing.
type Warmer struct{ keys []shard.Key }

// Add notes the keys of a shard's entries. The state warms a long batch by itself.
func (w *Warmer) Add(id shard.ID, entries []shard.Entry) {
	if shard.SizeOf(entries) >= prefetch.LongBatchBytes {
		return
	}
	for _, e := range entries {
		for effect := range e.Effects() {
			if len(w.keys) == maxWarmKeys {
				return
			}
			if !effect.Kind.OfElements() {
				w.keys = append(w.keys, shard.Key{Shard: id, Key: effect.Key})
			}
		}
	}
}

// Full reports that another shard's keys may not fit.
func (w *Warmer) Full() bool { return len(w.keys) >= maxWarmKeys/4 }

// Warm passes the keys on, and forgets them.
func (w *Warmer) Warm(state State) {
	if len(w.keys) > 0 {
		state.WarmWrites(w.keys)
	}
	clear(w.keys)
	w.keys = w.keys[:0]
}
