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
// The rows take at most maxBytes, and last until the next call. It does what WarmReads does for the keys that were marked.
func (s *Store) GetCached(keys []shard.Key, hits *Hits, maxBytes int) {
	var (
		marked [MaxHits]shard.Key
		of     [MaxHits]*Hit
		chains [MaxHits]chain
		n      int
	)
	for i := range keys {
		if hits.Of[i].Found {
			marked[n], of[n], n = keys[i], &hits.Of[i], n+1
		}
	}
	s.warmCache(marked[:n], chains[:n])
	values, missed := hits.values[:0], 0
	for i, hit := range of[:n] {
		sh, start := chains[i].sh, len(values)
		sh.mu.RLock()
		if hit.Position = sh.point.Position; !sh.erasing {
			values = s.cache.appendValue(values, cacheKey{sh.rows, marked[i].Key, chains[i].hash}, min(maxHitBytes, maxBytes-start))
		}
		sh.mu.RUnlock()
		if hit.Found = len(values) > start && fillRow(&hit.Row, values[start:]) == nil; !hit.Found {
			missed++
		}
	}
	if hits.values = values; missed > 1 && s.Cold(clock.Now()) {
		s.askAhead(marked[:n])
	}
}
