package state

import "bytes"

// layerReader walks the rows and deletions that one layer has in a range.
type layerReader struct {
	fileReader
	depth  int // Of its layer, from the newest.
	bounds keySpan
	parts  []filePart // Those that it has not left.
	inPart bool
	span   keySpan // Of the range and that part.
	blocks int     // To read in the next call.
	key    []byte  // Of the present row. Nil at the end.
}

// seek goes to the first row of a range, which must lie within the last one.
func (r *layerReader) seek(bounds keySpan) {
	r.bounds, r.parts, r.inPart, r.blocks = bounds, overlapping(r.parts, bounds), false, firstBlocks
	if bytes.Compare(bounds.low, bounds.high) >= 0 {
		r.parts = nil
	}
	r.settle(false)
}

func (r *layerReader) step() {
	if r.reverse {
		r.settle(r.rows.Prev() != nil)
	} else {
		r.settle(r.rows.Next() != nil)
	}
}

// settle goes on through blocks and files until it is at a row of the range.
func (r *layerReader) settle(atRow bool) {
	for r.key = nil; len(r.parts) > 0; {
		switch {
		case atRow && !r.past(r.rows.KV().K.UserKey):
			r.key = r.rows.KV().K.UserKey
			return
		case atRow || !r.nextEntry():
			r.leavePart()
			atRow = false
		default:
			if atRow = r.enterBlock(); r.err != nil {
				return
			}
		}
	}
}

func (r *layerReader) past(key []byte) bool {
	if r.reverse {
		return bytes.Compare(key, r.span.low) < 0
	}
	return bytes.Compare(key, r.span.high) >= 0
}

func (r *layerReader) nextEntry() bool {
	if r.inPart {
		return r.stepEntry(r.span)
	}
	part := &r.parts[0]
	if r.reverse {
		part = &r.parts[len(r.parts)-1]
	}
	r.inPart, r.span = true, r.bounds.within(part.keySpan)
	start := r.span.low
	if r.reverse {
		start = r.span.high
	}
	return r.openFile(part.file) && r.seekEntry(start)
}

func (r *layerReader) leavePart() {
	if r.inPart = false; r.reverse {
		r.parts = r.parts[:len(r.parts)-1]
	} else {
		r.parts = r.parts[1:]
	}
}

// enterBlock reports whether the present block has a row from the start of the span on.
func (r *layerReader) enterBlock() bool {
	at, wanted := r.entry(&r.entries)
	if !wanted {
		return false
	}
	if r.effort != nil && !r.effort.spend(rowsPerBlock) {
		return r.check(ErrOnDisk)
	}
	var around extent
	if !r.buffer.holds(r.file, at) {
		around, r.blocks = r.withNeighbours(at, r.span, r.blocks), min(2*r.blocks, spareBlocks)
	}
	switch {
	case !r.openRows(at, around):
		return false
	case r.reverse:
		return r.rows.SeekLT(r.span.high, 0) != nil
	}
	return r.rows.SeekGE(r.span.low, 0) != nil
}
