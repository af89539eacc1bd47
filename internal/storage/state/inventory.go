package state

import (
	"github.com/cascade-kv/cascade/internal/shard"
)

// Shards returns the shards that have had an entry applied, in order.
func (s *Store) Shards() (ids []shard.ID) {
	for _, sh := range s.allShards() {
		if sh.published.position.Load() != 0 {
			ids = append(ids, sh.id)
		}
	}
	return ids
}

// DiskBytes estimates what a shard takes on disk.
func (s *Store) DiskBytes(id shard.ID) (bytes uint64, err error) {
	low, high := appendSection(nil, id, 0), appendSection(nil, id, endSection)
	it, err := s.disk.iterate(low, high) // It keeps the disk open.
	if err != nil {
		return 0, err
	}
	bytes, err = s.disk.db.EstimateDiskUsage(low, high)
	return bytes, it.finish(err)
}
