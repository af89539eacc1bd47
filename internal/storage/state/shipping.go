package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/device"
)

// A shipment is a snapshot for an empty copy. The lowest level's files that lie within the shard
// travel as they are. Then come the changes: all other rows, and deletes for those that the files should not have.
//
//	chunk  = filePiece number:varint offset:varint size:varint bytes | changePiece (key value)...
//	cursor = inFiles number:varint offset:varint | the last change's key
//
// A change's value starts with setMark, and is empty for a delete.

// ShipmentFormat numbers that layout, and Pebble's format of a file. It differs from every Format.
const ShipmentFormat = 128 + Format

const (
	filePiece   = 1
	changePiece = 2
	setMark     = 1
	inFiles     = 0xff // No stored key starts with it.
)

// filePlace is a place in a shipment's files.
type filePlace struct{ number, offset uint64 }

func (p filePlace) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, p.number), p.offset)
}

func (p filePlace) cursor() Cursor { return p.appendTo([]byte{inFiles}) }

func (p filePlace) after(bytes int, fileSize uint64) filePlace {
	if p.offset += uint64(bytes); p.offset == fileSize {
		return filePlace{number: p.number + 1}
	}
	return p
}

// shipper is the donor's side.
type shipper struct {
	held  *fileSet
	whole []filePart
	rest  *fileSet // Without those, but for their rows that a range has erased.

	open       vfs.File
	openNumber uint64
	openSize   uint64
}

// Ship is Snapshot for a receiver that calls BeginShipment. Its files may hold rows that were deleted since the last Expunge.
func (s *Store) Ship(id shard.ID) (*Snapshot, error) { return s.ship(id, true) }

// ShipRows is Ship with no whole files, and so with nothing that was deleted.
func (s *Store) ShipRows(id shard.ID) (*Snapshot, error) { return s.ship(id, false) }

func (s *Store) ship(id shard.ID, files bool) (*Snapshot, error) {
	for {
		if err := s.flush([]*shardState{s.shard(id)}); err != nil {
			return nil, err
		}
		snap, err := s.captureFiles(id)
		if err != nil {
			return nil, err
		} else if snap == nil {
			continue
		}
		if err := snap.plan(files); err != nil {
			return nil, errors.Join(err, snap.Close())
		}
		return snap, nil
	}
}

// captureFiles returns nil if a compaction came between. The snapshot's iterator must keep the
// same files as its set, or Pebble would wait to remove one, and remove no other meanwhile.
func (s *Store) captureFiles(id shard.ID) (*Snapshot, error) {
	s.flusher.mu.Lock()
	defer s.flusher.mu.Unlock()
	before, err := s.disk.newestFiles()
	if err != nil {
		return nil, err
	}
	defer before.release()
	snap, err := s.capture(id)
	if err != nil {
		return nil, err
	}
	after, err := s.disk.newestFiles()
	if err != nil || !slices.Equal(before.files, after.files) {
		after.release()
		return nil, errors.Join(err, snap.Close())
	}
	snap.shipper = &shipper{held: after}
	return snap, nil
}

// newestFiles is for a caller that holds flusher.mu.
func (d *disk) newestFiles() (*fileSet, error) {
	if err := d.err(); err != nil {
		return nil, err
	}
	if err := d.relist(); err != nil {
		return nil, err
	}
	return d.acquire(nil)
}

func recordsOf(id shard.ID) keySpan {
	return keySpan{appendSection(nil, id, 0), appendSection(nil, id, progressSection)}
}

// plan chooses the files that travel whole.
func (s *Snapshot) plan(files bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.it.Iterator == nil {
		return ErrClosed
	}
	p, own := s.shipper, recordsOf(s.id)
	p.rest = &fileSet{disk: p.held.disk, layers: slices.Clone(p.held.layers)}
	p.rest.users.Store(1) // For good, since held keeps its files.
	if !files || len(p.rest.layers) == 0 {
		return nil
	}
	upper, lowest := p.rest.layers[:len(p.rest.layers)-1], &p.rest.layers[len(p.rest.layers)-1]
	parts := overlapping(*lowest, own)
	*lowest = nil
	for _, part := range parts {
		whole, err := p.travelsWhole(part, own)
		stay := []keySpan{part.keySpan}
		if whole && err == nil {
			p.whole = append(p.whole, part)
			stay, err = erasedBy(upper, part.keySpan)
		}
		if err != nil {
			return err
		}
		for _, span := range stay {
			*lowest = append(*lowest, filePart{keySpan: span, file: part.file})
		}
	}
	return nil
}

// travelsWhole reports whether a part is a file of only this shard's rows that Pebble would take in.
func (p *shipper) travelsWhole(part filePart, own keySpan) (bool, error) {
	if !part.uniform || bytes.Compare(part.low, own.low) < 0 || bytes.Compare(part.high, own.high) > 0 {
		return false, nil
	}
	g, err := p.held.disk.read(p.held, search{mayWait: true})
	if err != nil {
		return false, err
	}
	r := g.reader(0)
	whole := r.openFile(part.file) && !r.outline.deletes && r.findRow(part.low) && r.rows.KV().SeqNum() == 0
	return whole, g.finish(nil)
}

// erasedBy returns what the layers' ranges erase of a span, as disjoint spans in order.
func erasedBy(layers [][]filePart, span keySpan) (joined []keySpan, err error) {
	var all []keySpan
	for _, layer := range layers {
		for _, part := range overlapping(layer, span) {
			o, err := part.file.open(true)
			if err != nil {
				return nil, err
			}
			shared := part.within(span)
			for _, e := range overlapping(o.erasures, shared) {
				all = append(all, e.within(shared))
			}
		}
	}
	slices.SortFunc(all, func(a, b keySpan) int { return bytes.Compare(a.low, b.low) })
	for _, s := range all {
		if last := len(joined) - 1; last < 0 || bytes.Compare(s.low, joined[last].high) > 0 {
			joined = append(joined, s)
		} else if bytes.Compare(s.high, joined[last].high) > 0 {
			joined[last].high = s.high
		}
	}
	return joined, nil
}

// read is Snapshot.Read.
func (p *shipper) read(dst []byte, id shard.ID, after Cursor, maxBytes int) ([]byte, Cursor, error) {
	bounds := recordsOf(id)
	if len(after) > 0 && after[0] != inFiles {
		return p.readChanges(dst, bounds.within(keySpan{successor(after), bounds.high}), maxBytes)
	}
	r := reader{rest: after[min(1, len(after)):]}
	if at := (filePlace{r.number(), r.number()}); at.number < uint64(len(p.whole)) {
		return p.readFile(dst, at, maxBytes)
	}
	return p.readChanges(dst, bounds, maxBytes)
}

// readFile leaves the page cache to the donor's readers, and the checksums to the receiver.
func (p *shipper) readFile(dst []byte, at filePlace, maxBytes int) ([]byte, Cursor, error) {
	f := p.whole[at.number].file
	if p.open == nil || p.openNumber != at.number {
		p.closeFile()
		info, err := f.Stat()
		if err == nil {
			p.open, err = device.OpenUncached(f.disk.fs, f.path())
		}
		if err != nil {
			return dst, nil, f.fail(err)
		}
		p.openNumber, p.openSize = at.number, uint64(info.Size())
	}
	if at.offset >= p.openSize {
		return dst, nil, fmt.Errorf("%w: its cursor is past the end of a file", ErrBadSnapshot)
	}
	n := int(min(p.openSize-at.offset, uint64(maxBytes)))
	chunk := binary.AppendUvarint(at.appendTo(append(dst, filePiece)), p.openSize)
	chunk = slices.Grow(chunk, n)[:len(chunk)+n]
	if _, err := p.open.ReadAt(chunk[len(chunk)-n:], int64(at.offset)); err != nil {
		return dst, nil, f.fail(err)
	}
	return chunk, at.after(n, p.openSize).cursor(), nil
}

func (p *shipper) readChanges(dst []byte, bounds keySpan, maxBytes int) (_ []byte, last Cursor, err error) {
	g, err := p.held.disk.readSpan(p.rest, bounds.low, bounds.high)
	if err != nil {
		return dst, nil, err
	}
	g.withDeletes = true
	start := len(dst)
	dst = append(dst, changePiece)
	for ok := g.first(); ok && (last == nil || len(dst)-start <= maxBytes); ok = g.next() {
		switch {
		case !g.deleted:
			dst = binary.AppendUvarint(appendBytes(dst, g.key()), uint64(1+len(g.value())))
			dst = append(append(dst, setMark), g.value()...)
		case holding(p.whole, g.key()) != nil:
			dst = appendPair(dst, g.key(), nil)
		default:
			continue
		}
		last = append(last[:0], g.key()...)
	}
	if err := g.finish(nil); err != nil || last == nil {
		return dst[:start], nil, err
	}
	return dst, last, nil
}

func (p *shipper) closeFile() {
	if p.open != nil {
		_ = p.open.Close() // It was only read.
		p.open = nil
	}
}

func (p *shipper) close() {
	if p != nil {
		p.closeFile()
		p.held.release()
	}
}
