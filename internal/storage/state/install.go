package state

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/volume"
)

// installFileBytes ends a staged file. It bounds the index that the file's
// writer keeps in memory, and the size of later compactions.
const installFileBytes = 32 << 20

var errInstallOver = errors.New("the install is over")

// Install is a snapshot being received. Until Commit it changes nothing that a
// reader or a restart can see. It is for one goroutine.
type Install struct {
	store *Store
	records
	progress
	files    []*staging
	patch    *patch    // Nil if the whole snapshot is staged.
	shipment *shipment // Nil unless it comes as files and changes.
	gauge    *gauge    // Nil unless it is only measured.
	err      error
}

// BeginInstall starts to replace a shard with a snapshot taken at point and
// time. The caller must call Close.
func (s *Store) BeginInstall(id shard.ID, point shard.Point, time shard.LogTime) *Install {
	return &Install{store: s, records: records{id: id, at: point.Position}, progress: progress{point, time}}
}

// Erase durably empties a shard, as if it had never been written. Nothing may be
// applied to the shard meanwhile.
func (s *Store) Erase(id shard.ID) error {
	s.oneErasure.Lock()
	defer s.oneErasure.Unlock()
	nothing := s.BeginInstall(id, shard.Point{}, 0)
	defer nothing.Close()
	return nothing.Commit()
}

// Add stages the next chunk from Snapshot.Read. After an error, the install can
// only be closed.
func (in *Install) Add(chunk []byte) error {
	switch {
	case in.err != nil:
	case in.shipment != nil:
		in.err = in.addShipped(chunk)
	case in.patch != nil:
		in.err = in.compare(func() error { return in.each(chunk, in.stageIfNew) })
	default:
		in.err = in.each(chunk, in.write)
	}
	return in.err
}

func (in *Install) write(key, value []byte) error {
	return in.stage(func(f *staging) { f.write(change{key: key, value: value}) })
}

func (in *Install) stage(add func(*staging)) error {
	disk := in.store.disk
	if err := disk.err(); err != nil {
		return err
	}
	if n := len(in.files); n == 0 || in.files[n-1].bytes >= installFileBytes {
		in.files = append(in.files, &staging{disk: disk, kind: volume.Snapshot, gauge: in.gauge})
	}
	file := in.files[len(in.files)-1]
	if add(file); file.bytes >= installFileBytes {
		_ = file.finish()
	}
	return in.check(file.err)
}

// check takes the error of a staged file. A lack of room ends only the install.
func (in *Install) check(err error) error {
	if err == nil || volume.NoRoom(err) {
		return err
	}
	return in.store.disk.fail(err)
}

// Commit atomically and durably replaces the shard with what was added. Readers
// see the old state or the new, and never wait. Nothing may be applied to the
// shard meanwhile.
func (in *Install) Commit() error {
	if in.err == nil && in.patch != nil {
		in.err = in.finishPatch()
	}
	if in.err == nil && in.shipment != nil && in.shipment.file != nil {
		in.err = in.malformed()
	}
	if in.err != nil {
		return in.err
	}
	in.err = errInstallOver
	s, sh := in.store, in.store.shard(in.id)
	for _, f := range in.files {
		if err := in.check(f.finish()); err != nil { // Outside the lock.
			return err
		}
	}
	if in.gauge != nil {
		return nil
	}
	s.flusher.mu.Lock()
	defer s.flusher.mu.Unlock()
	if err := s.disk.err(); err != nil {
		return err
	}
	whole := pebble.KeyRange{Start: appendSection(nil, in.id, 0), End: appendSection(nil, in.id, endSection)}
	excise := &whole
	if in.patch != nil {
		if err := in.checkBase(); err != nil {
			return err
		}
		excise = nil
	}
	if in.shipment != nil && s.Position(in.id) != 0 {
		return errNotEmpty
	}

	old, err := s.disk.acquire(nil)
	if err != nil {
		return err
	}
	if err := s.disk.hold(old); err != nil {
		return errors.Join(err, old.Close())
	}
	sh.mu.Lock()
	sh.pinned = old
	sh.mu.Unlock()
	// The new point may be the lower one, and a crash may leave either.
	sh.durable.Store(min(sh.durable.Load(), uint64(in.point.Position)))
	if err := in.ingest(excise); err != nil {
		return err // The disk may hold either state, so readers stay on the old one.
	}
	s.replace(sh, in.progress)
	s.disk.release(old)
	return old.Close()
}

func (in *Install) ingest(excise *pebble.KeyRange) error {
	if excised, err := in.ingestWhole(excise); err != nil {
		return err
	} else if excised {
		excise = nil
	}
	last := in.store.disk.stage()
	in.files = append(in.files, last)
	last.writeProgress(in.id, in.progress)
	return in.store.disk.ingest(excise, in.files...)
}

// replace forgets all that memory holds of a shard that the disk now has anew.
func (s *Store) replace(sh *shardState, p progress) {
	sh.change()
	defer sh.publish()
	s.flusher.unflushed.Add(-sh.active.size())
	sh.active, sh.pinned, sh.scouted, sh.expiryFloor = nil, nil, nil, expiryKey{}
	sh.rows, sh.pages, sh.erasing, sh.view = s.newSpace(), s.newPageSpaces(), false, sh.view+1
	sh.progress = p
	sh.durable.Store(uint64(p.point.Position))
}

// Close removes what was staged and not committed.
func (in *Install) Close() {
	for _, f := range in.files {
		f.discard()
	}
	in.shipment.discard()
	in.files, in.shipment, in.err = nil, nil, errInstallOver
}
