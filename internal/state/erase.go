package state

import (
	"github.com/cascade-kv/cascade/internal/shard"
)

// Erase durably empties a shard, as if it had never been written. Nothing may be
// applied to the shard meanwhile.
func (s *Store) Erase(id shard.ID) error {
	nothing := s.BeginInstall(id, shard.Point{}, 0)
	defer nothing.Close()
	return nothing.Commit()
}

// Shards returns the shards that have had an entry applied, in order.
func (s *Store) Shards() (ids []shard.ID) {
	for _, sh := range s.allShards() {
		if sh.position.Load() != 0 {
			ids = append(ids, sh.id)
		}
	}
	return ids
}

// DiskBytes estimates what a shard takes on disk.
func (s *Store) DiskBytes(id shard.ID) (bytes uint64, err error) {
	low, high := appendSection(nil, id, 0), appendSection(nil, id, endSection)
	it, err := s.disk.iterate(nil, low, high) // It keeps the disk open.
	if err != nil {
		return 0, err
	}
	bytes, err = s.disk.db.EstimateDiskUsage(low, high)
	return bytes, it.finish(err)
}
