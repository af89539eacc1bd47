package state

import (
	"github.com/cascade-kv/cascade/internal/shard"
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
// The rows take at most maxBytes, and last until the next call.
func (s *Store) GetCached(keys []shard.Key, hits *Hits, maxBytes int) {
	var all [MaxHits]Probe
	probes, values := all[:len(keys)], hits.values[:0]
	for i, key := range keys {
		probes[i].Shard, probes[i].Key = key.Shard, key.Key
	}
	s.Warm(probes)
	for i := range probes {
		p, hit, start := &probes[i], &hits.Of[i], len(values)
		if hit.Found = hit.Found && p.Peek() && len(p.Value) <= min(maxHitBytes, maxBytes-start); hit.Found {
			values = append(values, p.Value...)
			if hit.Position, hit.Row = p.Position, p.Row; p.Exists() {
				hit.Value = values[start:len(values):len(values)]
			}
			hit.Key, hit.Found = nil, p.Still()
		}
	}
	hits.values = values
	s.AskAhead(probes)
}
