package link

import (
	"container/list"
	"io"
	"sync"
	"sync/atomic"
)

// progressBytes is how much a connection must move to count as no slower than a new one.
const progressBytes = 1 << 20

// Holdings bounds the memory that a node keeps for clients that send or read slowly.
// Past the limit, it hangs up on whichever has gone longest without progress. A Go
// client then asks another node, or repeats its write under the same id.
type Holdings struct {
	limit int

	mu    sync.Mutex
	total int
	line  list.List // Of *holding, slowest first.
}

// NewHoldings returns Holdings of at most limit bytes.
func NewHoldings(limit int) *Holdings { return &Holdings{limit: limit} }

// Serve counts a connection's bytes while serve runs, and until its backlog is gone. Only
// serve may read from it.
func (all *Holdings) Serve(c *Conn, serve func()) {
	c.mu.Lock()
	c.heldIn, c.heldOut = holding{all: all, socket: c.socket}, holding{all: all, socket: c.socket}
	c.mu.Unlock()
	nc := c.socket.Conn
	if c.socket.gate != nil {
		nc = c.socket.gate.Conn
	}
	if b, ok := nc.(*bundle); ok {
		b.in.mu.Lock()
		b.in.held = holding{all: all, socket: b}
		b.in.mu.Unlock()
	}
	defer c.heldIn.note(0, 0)
	serve()
}

// Evicted reports that Holdings has hung up on c. Its reader must let go of its frame.
func (c *Conn) Evicted() bool { return c.heldIn.evicted.Load() || c.heldOut.evicted.Load() }

// holding is the bytes that wait in one direction of a connection. Calls must not overlap.
type holding struct {
	all     *Holdings // Nil if there is no bound.
	socket  io.Closer
	counted bool
	evicted atomic.Bool

	// Under all.mu.
	place        *list.Element
	bytes, moved int
}

// note says how many bytes wait, and how many have moved on since the last call.
// A chunk's worth is free.
func (h *holding) note(bytes, moved int) {
	if h.counted || bytes > chunkBytes && h.all != nil {
		h.counted = bytes > chunkBytes
		h.all.update(h, bytes, moved)
	}
}

func (all *Holdings) update(h *holding, bytes, moved int) {
	all.mu.Lock()
	defer all.mu.Unlock()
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
