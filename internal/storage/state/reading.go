package state

import (
	"bytes"
	"cmp"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/device"
)

// reading is some gets, or a scan, of the disk as it was at one moment. It is for one goroutine.
type reading struct {
	search
	set    *fileSet
	bounds keySpan
	// withDeletes makes a scan stop at deleted rows too, and say so in deleted.
	withDeletes, deleted bool
	gap                  gapFinder

	readers    []*layerReader // Kept for reuse.
	used       int
	candidates []candidate // Kept for reuse.
	asked      []device.Stretch
	merging    []*layerReader // Those of a scan that have found a row, from the newest layer down.
	at         *layerReader
	erasures   []layerErasures // In the range, from the newest layer down.
}

// layerErasures are some erasures of one part of a layer.
type layerErasures struct {
	depth int
	part  keySpan
	all   []erasure
}

var readings = sync.Pool{New: func() any { return new(reading) }}

// read begins a reading, of pinned if that is given. It does no I/O. The caller must call finish.
func (d *disk) read(pinned *fileSet, s search) (*reading, error) {
	set, err := d.acquire(pinned)
	if err != nil {
		return nil, err
	}
	g := readings.Get().(*reading) //nolint:forcetypeassert // The pool holds nothing else.
	g.search, g.set, g.withDeletes = s, set, false
	return g, nil
}

// readSpan begins a scan of any section, forwards.
func (d *disk) readSpan(pinned *fileSet, low, high []byte) (*reading, error) {
	g, err := d.read(pinned, search{mayWait: true})
	if err == nil {
		g.bounds = keySpan{low, high}
	}
	return g, err
}

// finish ends the reading, and returns its error, or else the caller's.
func (g *reading) finish(err error) error {
	if err = cmp.Or(g.err, err); errors.Is(err, ErrDamaged) {
		err = g.set.disk.fail(err)
	}
	for _, r := range g.readers[:g.used] {
		r.releaseShared()
		r.buffer.file = nil
	}
	device.AskFor(g.asked)
	g.asked = g.asked[:0]
	clear(g.candidates[:cap(g.candidates)])
	g.set.release()
	g.set, g.used = nil, 0
	readings.Put(g)
	return err
}

func (g *reading) reader(i int) *layerReader {
	for i >= len(g.readers) {
		r := &layerReader{fileReader: fileReader{search: &g.search}}
		r.rows.InitOnce(&keySchema, pebble.DefaultComparer, nil)
		g.readers = append(g.readers, r)
	}
	g.used = max(g.used, i+1)
	return g.readers[i]
}

// candidate is a file that may have a key.
type candidate struct {
	depth   int
	file    *storedFile
	outline *outline
}

// candidatesFor returns the files whose spans hold a key, the newest first, and has the processor fetch their filters together.
func (g *reading) candidatesFor(key []byte) ([]candidate, keyHash) {
	g.narrowTo(storedRun(key))
	hash := hashKey(key)
	g.candidates = g.candidates[:0]
	for depth := range g.set.layers {
		parts := g.set.partsFrom(depth, key)
		if len(parts) == 0 || bytes.Compare(parts[0].low, key) > 0 {
			continue
		}
		o := parts[0].file.outline.Load()
		if o == nil {
			r := g.reader(depth)
			if !r.openFile(parts[0].file) {
				return nil, 0
			}
			o = r.outline
		}
		o.filter.Load().warm(hash)
		g.candidates = append(g.candidates, candidate{depth, parts[0].file, o})
	}
	return g.candidates, hash
}

// storedRow returns what a row's stored key holds, valid until the next call.
func (g *reading) storedRow(key []byte) ([]byte, error) {
	candidates, hash := g.candidatesFor(key)
	for _, c := range candidates {
		erased := holding(c.outline.erasures, key)
		if c.outline.filter.Load().mayHave(hash) && g.err == nil {
			r := g.reader(c.depth) // Each layer keeps its last block, for keys that come in order.
			if found := r.openFile(c.file) && r.findRow(key); found && r.live(erased) {
				return r.rows.KV().InPlaceValue(), nil
			} else if found {
				break
			}
		}
		if erased != nil {
			break
		}
	}
	return absentRow, g.err
}

// row is storedRow, parsed. The row refers to key, and its value is valid until the next call.
func (g *reading) row(storedKey, key []byte) (shard.Row, error) {
	stored, err := g.storedRow(storedKey)
	if err != nil {
		return shard.Row{}, err
	}
	return parseRow(key, stored)
}

// askFor has the kernel start to read the first block that storedRow would, when the reading finishes.
func (g *reading) askFor(key []byte) {
	candidates, hash := g.candidatesFor(key)
	r := g.reader(0)
	for _, c := range candidates {
		if c.outline.filter.Load().mayHave(hash) && c.file.handle != nil && r.openFile(c.file) {
			if at, ok := r.findBlock(key); ok {
				g.asked = append(g.asked, device.Stretch{Fd: c.file.handle.Fd(), Offset: int64(at.Offset), Bytes: extentOf(at).bytes()})
				return
			}
		}
	}
}

// first goes to the range's first row, in the search's direction. If it may not wait,
// it still tries every layer, so that the device reads for all of them at once.
func (g *reading) first() bool {
	g.merging, g.erasures = g.merging[:0], g.erasures[:0]
	for depth := range g.set.layers {
		parts := startingBefore(g.set.partsFrom(depth, g.bounds.low), g.bounds.high)
		if len(parts) == 0 {
			continue
		}
		r := g.reader(len(g.merging))
		for _, part := range parts {
			if r.openFile(part.file) && len(r.outline.erasures) > 0 {
				if all := overlapping(r.outline.erasures, g.bounds); len(all) > 0 {
					g.erasures = append(g.erasures, layerErasures{depth, part.keySpan, all})
				}
			}
		}
		r.depth, r.parts = depth, parts
		if r.seek(g.bounds); r.key != nil {
			g.merging = append(g.merging, r)
		}
	}
	return g.settle()
}

func (g *reading) next() bool {
	g.at.step()
	return g.settle()
}

// key and value last until the reading moves.
func (g *reading) key() []byte   { return g.at.key }
func (g *reading) value() []byte { return g.at.rows.KV().InPlaceValue() }

// settle passes deleted rows.
func (g *reading) settle() bool {
	g.gap.passed = 0
	found := g.passDeleted()
	if g.effort != nil && g.err == nil {
		g.gap.end(g.set.disk.gaps)
	}
	return found
}

func (g *reading) passDeleted() bool {
	for {
		if g.at = g.nearest(); g.at == nil || g.err != nil {
			return false
		}
		e, in := g.erasureOver(g.at)
		fromAbove := e != nil && in.depth < g.at.depth
		switch g.deleted = fromAbove || !g.at.live(e); {
		case !g.deleted || g.withDeletes:
			return true
		case !g.effort.pass(g.at.key):
			g.err = errStopped
		case fromAbove:
			g.at.seek(g.beyond(e.within(in.part)))
		default:
			g.gap.pass(g.at.key)
			g.at.step()
		}
	}
}

// nearest returns the newest reader at the nearest key, or nil. It moves older ones off that key.
func (g *reading) nearest() (nearest *layerReader) {
	for _, r := range g.merging {
		if r.key == nil {
			continue
		}
		if nearest == nil {
			nearest = r
		} else if order := bytes.Compare(r.key, nearest.key); order == 0 {
			r.step()
		} else if (order > 0) == g.reverse {
			nearest = r
		}
	}
	return nearest
}

// erasureOver returns the newest erasure that holds a reader's key, in its layer or above, or nil.
func (g *reading) erasureOver(r *layerReader) (*erasure, *layerErasures) {
	for i := 0; i < len(g.erasures) && g.erasures[i].depth <= r.depth; i++ {
		in := &g.erasures[i]
		if e := holding(in.all, r.key); e != nil && bytes.Compare(in.part.low, r.key) <= 0 && bytes.Compare(r.key, in.part.high) < 0 {
			return e, in
		}
	}
	return nil, nil
}

// beyond returns what is left of the range after a span.
func (g *reading) beyond(span keySpan) keySpan {
	if g.reverse {
		return keySpan{g.bounds.low, span.low}
	}
	return keySpan{span.high, g.bounds.high}
}
