package link

import (
	"container/list"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/heap"
)

// progressBytes is how much a connection must move to count as no slower than a new one.
const progressBytes = 1 << 20

// steadyBytes is how much of a large frame must arrive to show that it is getting through.
const steadyBytes = 16 << 10

// lingerShare is the part of the limit that evicted frames may take on top of it.
const lingerShare = 4

// shortShare is the part of the limit that frames fill while the process is short of memory.
const shortShare = 8

// Holdings bounds the memory that a node keeps for clients that send or read slowly.
// At the limit, large frames wait in their sockets, in order, for as long as those ahead get through.
// Once they do not, it hangs up on whichever client has gone longest without progress. A Go
// client then asks another node, or repeats its write under the same id.
//
// A reader that it has hung up on may still wait in line with its frame. While too many
// such bytes linger, no other frame may grow.
type Holdings struct {
	limit   int
	first   chan struct{} // Held by the first of the readers that wait for room.
	changed chan struct{} // Wakes that reader.

	places   chan struct{}             // For chunks: see places.go.
	turnover atomic.Pointer[time.Time] // When the last free one was taken, or one came free again.

	mu        sync.Mutex
	total     int
	lingering int
	movedAt   time.Time // When a frame last found room without evicting another, or came in steadily.
	line      list.List // Of *holding, slowest first.
}

// NewHoldings returns Holdings of at most limit bytes.
func NewHoldings(limit int) *Holdings {
	all := &Holdings{
		limit: limit, first: make(chan struct{}, 1), changed: make(chan struct{}, 1),
		places: make(chan struct{}, max(1, limit/placesShare/chunkBytes)),
	}
	all.turnover.Store(new(time.Now()))
	return all
}

// Count counts a connection's bytes until its reader has called the result, and its backlog is gone.
func (all *Holdings) Count(c *Conn) (served func()) {
	c.mu.Lock()
	c.heldIn, c.heldOut = holding{all: all, socket: c.socket, ousted: make(chan struct{})}, holding{all: all, socket: c.socket}
	c.mu.Unlock()
	if b, ok := c.socket.underFaults().(*bundle); ok {
		b.in.mu.Lock()
		b.in.held = holding{all: all, socket: b}
		b.in.mu.Unlock()
	}
	return func() {
		c.in, c.taken = nil, 0 // A write that is under way keeps c alive.
		c.accountForInput(0)
	}
}

// Evicted reports that Holdings has hung up on c. Its reader must let go of its frame.
func (c *Conn) Evicted() bool { return c.heldIn.evicted.Load() || c.heldOut.evicted.Load() }

// holding is the bytes that wait in one direction of a connection. Calls must not overlap.
type holding struct {
	all     *Holdings // Nil if there is no bound.
	socket  io.Closer
	counted bool
	placed  bool
	evicted atomic.Bool
	ousted  chan struct{} // Closed at the eviction. Only a reader's holding has one, and only its bytes linger.

	// The reader's own, for its large frame.
	grownAt time.Time
	arrived int // As last noted.

	// Under all.mu.
	place        *list.Element
	bytes, moved int
	lingering    int
}

// note says how many bytes wait, and how many have moved on since the last call.
// A chunk's worth is free.
func (h *holding) note(bytes, moved int) {
	if h.counted || bytes > chunkBytes && h.all != nil {
		h.counted = bytes > chunkBytes
		h.all.mu.Lock()
		defer h.all.mu.Unlock()
		h.all.update(h, bytes, moved)
	}
}

// grow waits until a reader may have a buffer of this size, and reports false if it is evicted instead.
func (h *holding) grow(bytes int) bool {
	all := h.all
	if all == nil || bytes <= chunkBytes {
		return true
	}
	select {
	case all.first <- struct{}{}:
		defer func() { <-all.first }()
	case <-h.ousted:
		return false
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for wait := h.waitFor(bytes); wait > 0; wait = h.waitFor(bytes) {
		all.mu.Unlock()
		select {
		case <-all.changed:
		case <-time.After(wait):
		}
		all.mu.Lock()
	}
	if all.total-h.bytes+bytes <= all.limit {
		all.movedAt = time.Now()
	}
	h.counted, h.grownAt, h.arrived = true, time.Now(), 0
	all.update(h, bytes, 0)
	return !h.evicted.Load()
}

// noteArrived takes the bytes that a large frame has so far. One that comes in steadily is getting through, and keeps the line
// waiting. What lay in its socket already says nothing, and a frame that has taken longUpload gives way however steady it is.
func (h *holding) noteArrived(bytes int) {
	if h.all == nil || bytes-h.arrived < steadyBytes {
		return
	}
	h.arrived = bytes
	if age := time.Since(h.grownAt); age > placesStuckAfter/4 && age < longUpload {
		h.all.mu.Lock()
		defer h.all.mu.Unlock()
		h.all.movedAt = time.Now()
	}
}

// waitFor returns how long the first reader in line should wait for room, or zero if it goes on. It needs all.mu.
func (h *holding) waitFor(bytes int) time.Duration {
	all, room := h.all, h.all.limit
	if heap.Short() {
		room = max(room/shortShare, bytes)
	}
	switch {
	case h.evicted.Load():
		return 0
	case all.lingering > all.limit/lingerShare:
		return placesStuckAfter
	case all.total-h.bytes+bytes <= room:
		return 0
	}
	return placesStuckAfter - time.Since(all.movedAt)
}

// hasLine reports that a large frame waits for room.
func (h *holding) hasLine() bool { return h.all != nil && len(h.all.first) > 0 }

func (all *Holdings) wakeFirst() {
	select {
	case all.changed <- struct{}{}:
	default:
	}
}

// update needs all.mu.
func (all *Holdings) update(h *holding, bytes, moved int) {
	defer all.wakeFirst()
	if !h.counted {
		all.lingering, h.lingering = all.lingering-h.lingering, 0
	}
	if h.moved += moved; !h.counted || h.moved >= progressBytes {
		all.remove(h)
	}
	if !h.counted || h.evicted.Load() {
		return
	}
	if h.place == nil {
		h.place = all.line.PushBack(h)
	}
	all.total, h.bytes = all.total+bytes-h.bytes, bytes
	for all.total > all.limit {
		slowest := all.line.Front().Value.(*holding)
		if slowest.ousted != nil {
			all.lingering, slowest.lingering = all.lingering+slowest.bytes, slowest.bytes
			close(slowest.ousted)
		}
		all.remove(slowest)
		slowest.evicted.Store(true)
		go slowest.socket.Close()
	}
}

func (all *Holdings) remove(h *holding) {
	if h.place != nil {
		all.line.Remove(h.place)
	}
	all.total, h.place, h.bytes, h.moved = all.total-h.bytes, nil, 0, 0
}
