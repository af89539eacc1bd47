package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/volume"
)

var errNotEmpty = errors.New("only an empty copy can take whole files")

// shipment is the receiver's side. See shipping.go.
type shipment struct {
	whole   staging // The files that came as they are.
	checked records // Their rows.
	next    filePlace
	file    vfs.File // Nil between two files.
}

// BeginShipment is BeginInstall for the chunks of Ship. The shard must be empty.
func (s *Store) BeginShipment(id shard.ID, point shard.Point, time shard.LogTime) *Install {
	in := s.BeginInstall(id, point, time)
	in.shipment = &shipment{whole: staging{disk: s.disk, kind: volume.Snapshot}, checked: in.records}
	return in
}

// Cursor returns the place from which the snapshot's next chunk must be read.
func (in *Install) Cursor() Cursor {
	if in.shipment != nil && in.last == nil {
		return in.shipment.next.cursor()
	}
	return in.records.Cursor()
}

func (in *Install) addShipped(chunk []byte) error {
	r := reader{rest: chunk}
	switch kind := r.number(); {
	case kind == filePiece && in.last == nil:
		return in.addToFile(r)
	case kind != changePiece || in.shipment.file != nil:
		return in.malformed()
	}
	for len(r.rest) > 0 {
		c := change{key: r.bytes()}
		var set bool
		c.value, set = bytes.CutPrefix(r.bytes(), []byte{setMark})
		if c.delete = !set; r.failed || !in.take(c) {
			return in.malformed()
		}
		if err := in.stage(func(f *staging) { f.write(c) }); err != nil {
			return err
		}
	}
	return nil
}

func (in *Install) addToFile(r reader) (err error) {
	m := in.shipment
	at, size := filePlace{r.number(), r.number()}, r.number()
	if at != m.next || len(r.rest) == 0 || at.offset+uint64(len(r.rest)) > size {
		return in.malformed()
	}
	if m.file == nil {
		if m.file, err = m.whole.create(); err != nil {
			return in.check(err)
		}
	}
	m.next = at.after(len(r.rest), size)
	if _, err := m.file.Write(r.rest); err != nil || m.next.offset > 0 {
		return in.check(err)
	}
	err = errors.Join(m.file.Sync(), m.file.Close())
	if m.file = nil; err != nil {
		return in.check(err)
	}
	if err := m.checkFile(m.whole.paths[len(m.whole.paths)-1]); err != nil {
		return fmt.Errorf("%w: %s", ErrBadSnapshot, err.Error()) // The damage is not this node's.
	}
	return nil
}

// checkFile holds a file's rows to the rules for any snapshot's, and so checks their blocks too.
func (m *shipment) checkFile(path string) error {
	d := m.whole.disk
	file, err := d.fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	r, err := d.newReader(file)
	if err != nil {
		return err
	}
	defer r.Close()
	format, _ := r.TableFormat()
	if plain := sstable.AttributeTwoLevelIndex | sstable.AttributePointKeys; format != pebbleFormat.MaxTableFormat() || r.Attributes&^plain != 0 {
		return errors.New("a file holds more than rows, or has another format")
	}
	var buffers block.BufferPool
	buffers.Init(3) // For a block of rows, and one of each level of the index.
	defer buffers.Release()
	it, err := r.NewPointIter(context.Background(), sstable.IterOptions{
		FilterBlockSizeLimit: sstable.AlwaysUseFilterBlock, Env: sstable.ReadEnv{Block: block.ReadEnv{BufferPool: &buffers}},
	})
	if err != nil {
		return err
	}
	rows := 0
	for row := it.First(); row != nil; row, rows = it.Next(), rows+1 {
		if !isSet(row.Kind()) || row.SeqNum() != 0 || !m.checked.take(change{key: row.K.UserKey, value: row.InPlaceValue()}) {
			return errors.Join(m.checked.malformed(), it.Close())
		}
	}
	// The seek checks the filter's block.
	if it.Error() != nil || rows == 0 || it.SeekPrefixGE(m.checked.last, m.checked.last, 0) == nil {
		return errors.Join(m.checked.malformed(), it.Error(), it.Close())
	}
	return it.Close()
}

// ingestWhole puts a shipment's files in place of the shard, and reports whether there were any. The changes
// overlap them, and so need a step of their own. Until then the shard is marked, and a restart empties it.
func (in *Install) ingestWhole(excise *pebble.KeyRange) (bool, error) {
	if in.shipment == nil || len(in.shipment.whole.paths) == 0 {
		return false, nil
	}
	d := in.store.disk
	mark := d.stage()
	defer mark.discard()
	mark.write(change{key: appendSection(nil, in.id, progressSection), value: storedProgress{serial: d.serial + 1, unfinished: true}.encode()})
	return true, d.ingest(excise, &in.shipment.whole, mark)
}

func (m *shipment) discard() {
	if m == nil {
		return
	}
	if m.file != nil {
		_ = m.file.Close()
	}
	m.whole.discard()
}
