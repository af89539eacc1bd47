package state

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"

	"github.com/cascade-kv/cascade/internal/shard"
)

var errPastMeasure = fmt.Errorf("the shard would not fit even without its old copy: %w", syscall.ENOSPC)

// BeginMeasure is BeginInstall for a snapshot that is only measured. It writes nothing and
// changes nothing, and fails for lack of space if the snapshot's files would take more than room.
func (s *Store) BeginMeasure(id shard.ID, point shard.Point, time shard.LogTime, room int64) *Install {
	in := s.BeginInstall(id, point, time)
	in.gauge = &gauge{room}
	return in
}

// gauge takes the place of staged files, and keeps only their size.
type gauge struct{ room int64 }

func (g *gauge) Write(p []byte) error {
	if g.room -= int64(len(p)); g.room < 0 {
		return errPastMeasure
	}
	return nil
}

func (*gauge) Finish() error { return nil }
func (*gauge) Abort()        {}

// OwnBytes returns what Erase would free at once: the size of the files that hold only this shard.
func (s *Store) OwnBytes(id shard.ID) (own int64, err error) {
	it, err := s.disk.iterate(nil, nil) // It keeps the disk open.
	if err != nil {
		return 0, err
	}
	levels, err := s.disk.db.SSTables()
	sizes, shared := map[string]int64{}, map[string]bool{}
	for _, t := range slices.Concat(levels...) {
		name := t.BackingSSTNum.String()
		sizes[name] += int64(t.Size)
		shared[name] = shared[name] || shardOf(t.Smallest.UserKey) != id || bytes.Compare(t.Largest.UserKey, appendSection(nil, id, endSection)) > 0
	}
	for name, size := range sizes {
		if !shared[name] {
			own += size
		}
	}
	return own, it.finish(err)
}
