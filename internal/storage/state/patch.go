package state

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"

	"github.com/cascade-kv/cascade/internal/shard"
)

var (
	errBaseChanged = errors.New("the copy changed while a snapshot was compared with it")
	errPastRoom    = fmt.Errorf("more has been written since than the disk can take: %w", syscall.ENOSPC)
	errNoGain      = fmt.Errorf("too little has been deleted since to free any space: %w", syscall.ENOSPC)
)

// patch is how far an install has compared its snapshot with the shard on disk.
type patch struct {
	// base is the disk's record of the shard at the start. Every change of the shard rewrites it.
	base []byte
	old  iterator // At the first record not yet compared. It is open for one chunk, so that it keeps no files.

	room    int64 // For what is staged. If it is not zero, the patch must also delete more than that.
	deleted int64 // Bytes of old records.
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

// BeginShrink is BeginPatch for a disk that has run out. It stages at most room bytes, and fails
// for lack of space unless it deletes more than it stages.
func (s *Store) BeginShrink(id shard.ID, point shard.Point, time shard.LogTime, room int64) *Install {
	in := s.BeginPatch(id, point, time)
	in.patch.room = max(room, 1)
	return in
}

func (in *Install) stagedBytes() (total int64) {
	for _, f := range in.files {
		total += int64(f.bytes)
	}
	return total
}

// storedProgress returns nil for a shard that has never been written.
func (in *Install) storedProgress() (record []byte, err error) {
	it, err := in.store.disk.iterate(appendSection(nil, in.id, progressSection), appendSection(nil, in.id, endSection))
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
	if p.old, err = in.store.disk.iterate(from, appendSection(nil, in.id, progressSection)); err != nil {
		return err
	}
	p.old.First()
	if err = p.old.finish(step()); err == nil && p.room != 0 && in.stagedBytes() > p.room {
		return errPastRoom
	}
	return err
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

// deleteBelow deletes the old records that the snapshot has passed over. A long run of them takes one range.
func (in *Install) deleteBelow(key []byte) error {
	var first [][]byte
	for old := in.patch.old; old.Valid() && bytes.Compare(old.Key(), key) < 0; old.Next() {
		if in.patch.deleted += int64(len(old.Key()) + len(old.Value())); len(first) <= fewRows {
			first = append(first, bytes.Clone(old.Key()))
		}
	}
	if len(first) > fewRows {
		return in.stage(func(f *staging) { f.deleteRange(first[0], key) })
	}
	for _, gone := range first {
		if err := in.stage(func(f *staging) { f.write(change{key: gone, delete: true}) }); err != nil {
			return err
		}
	}
	return nil
}

// finishPatch deletes the old records after the snapshot's last.
func (in *Install) finishPatch() error {
	err := in.compare(func() error { return in.deleteBelow(appendSection(nil, in.id, progressSection)) })
	if err == nil && in.patch.room != 0 && in.patch.deleted <= in.stagedBytes() {
		return errNoGain
	}
	return err
}

// checkBase makes sure that the disk holds what was compared. The caller holds flusher.mu.
func (in *Install) checkBase() error {
	now, err := in.storedProgress()
	if err == nil && !bytes.Equal(now, in.patch.base) {
		return errBaseChanged
	}
	return err
}
