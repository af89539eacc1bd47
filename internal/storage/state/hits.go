package state

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// MaxHits is how many keys GetCached takes. It is about as many rows as a processor's first cache holds.
const MaxHits = warmBatch

// maxHitBytes is the largest row of a Hit. Copying a larger one costs more than any way to find it.
const maxHitBytes = 2 << 10

// Hit is a key's row at one position of its shard, as the cache has it.
type Hit struct {
	Found     bool
	Position  shard.Position
	shard.Row // Without its Key.
}

// Hits is what the cache has of a batch of keys. The zero value is ready.
type Hits struct {
	Of     [MaxHits]Hit // By key.
	values []byte
}

// GetCached looks up the keys whose Hit the caller has marked as Found, and takes that mark from those that need a Get.
// The rows take at most maxBytes, and last until the next call. It does what WarmReads does for all the keys.
func (s *Store) GetCached(keys []shard.Key, hits *Hits, maxBytes int) {
	var chains [MaxHits]chain
	s.warmCache(keys, chains[:len(keys)])
	values, missed := hits.values[:0], 0
	for i := range keys {
		hit, sh, start := &hits.Of[i], chains[i].sh, len(values)
		if hit.Found {
			sh.mu.RLock()
			if hit.Position = sh.point.Position; !sh.erasing {
				values = s.cache.appendValue(values, cacheKey{sh.rows, keys[i].Key, chains[i].hash}, min(maxHitBytes, maxBytes-start))
			}
			sh.mu.RUnlock()
		}
		if hit.Found = len(values) > start && fillRow(&hit.Row, values[start:]) == nil; !hit.Found {
			missed++
		}
	}
	if hits.values = values; missed > 1 && s.Cold(clock.Now()) {
		s.askAhead(keys)
	}
}
