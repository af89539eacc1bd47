package state

import (
	"bytes"
	"errors"

	"github.com/cascade-kv/cascade/internal/shard"
)

var errBaseChanged = errors.New("the copy changed while a snapshot was compared with it")

// patch is how far an install has compared its snapshot with the shard on disk.
type patch struct {
	// base is the disk's record of the shard at the start. Every change of the shard rewrites it.
	base []byte
	old  iterator // At the first record not yet compared. It is open for one chunk, so that it keeps no files.
}

// BeginPatch is BeginInstall for a disk that lacks room for the shard twice. It reads the old copy, and
// stages only the records that differ. The shard ends up the same, whatever the old copy's history.
func (s *Store) BeginPatch(id shard.ID, point shard.Point, time shard.LogTime) *Install {
	in := s.BeginInstall(id, point, time)
	in.patch = new(patch)
	if in.err = s.flush([]*shardState{s.shard(id)}); in.err == nil {
		in.patch.base, in.err = in.storedProgress()
	}
	return in
}

// storedProgress returns nil for a shard that has never been written.
func (in *Install) storedProgress() (record []byte, err error) {
	it, err := in.store.disk.iterate(nil, appendSection(nil, in.id, progressSection), appendSection(nil, in.id, endSection))
	if err != nil {
		return nil, err
	}
	if it.First() {
		record = bytes.Clone(it.Value())
	}
	return record, it.finish(nil)
}

// compare runs a step with the old records that follow the snapshot's last.
func (in *Install) compare(step func() error) (err error) {
	p, from := in.patch, appendSection(nil, in.id, 0)
	if in.last != nil {
		from = successor(in.last)
	}
	if p.old, err = in.store.disk.iterate(nil, from, appendSection(nil, in.id, progressSection)); err != nil {
		return err
	}
	p.old.First()
	return p.old.finish(step())
}

// stageIfNew takes the snapshot's next record.
func (in *Install) stageIfNew(key, value []byte) error {
	if err := in.deleteBelow(key); err != nil {
		return err
	}
	if old := in.patch.old; old.Valid() && bytes.Equal(old.Key(), key) {
		same := bytes.Equal(old.Value(), value)
		if old.Next(); same {
			return nil
		}
	}
	return in.write(key, value)
}

// deleteBelow deletes the old records that the snapshot has passed over.
func (in *Install) deleteBelow(key []byte) error {
	for old := in.patch.old; old.Valid() && bytes.Compare(old.Key(), key) < 0; old.Next() {
		if err := in.stage(change{key: old.Key(), delete: true}); err != nil {
			return err
		}
	}
	return nil
}

// deleteRest deletes the old records after the snapshot's last.
func (in *Install) deleteRest() error {
	return in.compare(func() error { return in.deleteBelow(appendSection(nil, in.id, progressSection)) })
}

// checkBase makes sure that the disk holds what was compared. The caller holds flusher.mu.
func (in *Install) checkBase() error {
	now, err := in.storedProgress()
	if err == nil && !bytes.Equal(now, in.patch.base) {
		return errBaseChanged
	}
	return err
}
