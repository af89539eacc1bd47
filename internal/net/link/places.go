package link

import "time"

// Every client of a node may be in the middle of a frame, or wait with one for its turn. So a reader keeps a chunk
// only in one of Holdings' places. Without one it reads into a scrap, and leaves a larger frame in its socket until
// it has a place. If none comes free, its chunk counts as a large frame does. See journal/bugs/k23-overhead-of-crowds.md.

// placesShare is the part of the limit that chunks in places may take on top of it.
const placesShare = 2

// unplacedBytes count for a chunk that has no place. That includes its reader's stack.
const unplacedBytes = chunkBytes + 8<<10

func (h *holding) lacksPlaces() bool { return h.all != nil && len(h.all.places) == cap(h.all.places) }

// takePlace reports whether the reader has a place, or needs none.
func (h *holding) takePlace() bool {
	if h.all != nil && !h.placed {
		select {
		case h.all.places <- struct{}{}:
			h.placed = true
			h.noteTurnover()
		default:
			return false
		}
	}
	return true
}

// awaitPlace waits for as long as places come free, so clients that stall in theirs hold nobody up. It reports false if the reader is evicted.
func (h *holding) awaitPlace() bool {
	for end := time.Now().Add(maxPlaceWait); !h.takePlace(); {
		wait := min(time.Until(end), placesStuckAfter-time.Since(*h.all.turnover.Load()))
		if wait <= 0 {
			return h.grow(unplacedBytes)
		}
		select {
		case h.all.places <- struct{}{}:
			h.placed = true
		case <-time.After(wait):
		}
	}
	return true
}

func (h *holding) leavePlace() {
	if !h.placed {
		return
	}
	h.placed = false
	h.noteTurnover()
	<-h.all.places
}

func (h *holding) noteTurnover() {
	if h.lacksPlaces() {
		h.all.turnover.Store(new(time.Now()))
	}
}

// accountForInput follows any change of the reader's buffer, and takes the bytes that have moved on.
func (c *Conn) accountForInput(moved int) {
	h, held := &c.heldIn, cap(c.in)
	if held != chunkBytes {
		h.leavePlace()
	} else if !h.takePlace() {
		held = unplacedBytes
	}
	h.note(held, moved)
}
