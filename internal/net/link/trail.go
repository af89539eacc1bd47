package link

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"
)

const gapWeight = 8

// haste says whether anybody waits for a frame.
type haste bool

const (
	awaited   haste = true
	unhurried haste = false
)

// trail lets the copies of a dense stream's small frames ride with the frames that
// follow, each of which takes another connection. So they cost bytes but no packets,
// and a frame whose first copy is held up is late by one gap.
type trail struct {
	conns []*Conn

	mu     sync.Mutex
	sentAt time.Time
	gap    time.Duration
	turn   int
	owed   []owedFrame // Oldest first.
	timer  *time.Timer
}

type owedFrame struct {
	framed []byte // With its length and sequence number.
	copies int
}

// send puts a frame on each of conns, or else on one connection and owes the rest.
func (t *trail) send(conns []*Conn, prefix, frame []byte, h haste) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	sinceLast := now.Sub(t.sentAt)
	t.gap += (min(sinceLast, 2*denseGap) - t.gap) / gapWeight
	t.sentAt = now
	followed, patience := t.gap < denseGap, trailFor
	if !followed && h == unhurried {
		followed, patience = sinceLast < unhurriedTrailFor, unhurriedTrailFor
	}
	if followed && len(frame) <= smallFrameBytes {
		if c := t.next(); c.Backlog() == 0 {
			_ = c.send(t.pay(), prefix, frame) // The connection's reader reports a failure.
			t.owe(prefix, frame, len(conns)-1, patience)
			return
		}
	}
	for _, c := range conns {
		_ = c.send(t.pay(), prefix, frame)
	}
}

func (t *trail) next() *Conn {
	t.turn = (t.turn + 1) % len(t.conns)
	return t.conns[t.turn]
}

func (t *trail) owe(prefix, frame []byte, copies int, patience time.Duration) {
	length := binary.BigEndian.AppendUint32(nil, uint32(len(prefix)+len(frame)))
	t.owed = append(t.owed, owedFrame{framed: slices.Concat(length, prefix, frame), copies: copies})
	if t.timer == nil {
		t.timer = time.AfterFunc(patience, t.settle)
	}
	t.timer.Reset(patience)
}

// pay returns one copy of each frame that is owed.
func (t *trail) pay() (framed []byte) {
	for i := range t.owed {
		framed = append(framed, t.owed[i].framed...)
		t.owed[i].copies--
	}
	t.owed = slices.DeleteFunc(t.owed, func(f owedFrame) bool { return f.copies == 0 })
	return framed
}

// settle sends what no frame came to carry.
func (t *trail) settle() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.owed) > 0 {
		_ = t.next().put(t.pay())
	}
}
