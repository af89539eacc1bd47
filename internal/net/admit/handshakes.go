package admit

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/sys/machine"
)

// ErrTooManyHandshakes reports a handshake that waited too long for its turn.
var ErrTooManyHandshakes = errors.New("too many clients are connecting at once")

// Handshakes paces the handshakes of a node's clients, on all of its ports.
//
// Each takes a place, which a timer frees. Timers run late on a machine that is short
// of processor time, so such a machine lets fewer clients in.
type Handshakes struct {
	places         chan struct{}
	untold         chan struct{} // Held by the first of those in Wait.
	recovering     func() bool
	recoveringAt   atomic.Pointer[time.Time] // When that was last seen to hold.
	began          time.Time
	forwardedUntil atomic.Int64 // A time.Duration from began.
	spares         *rate.Limiter
}

// NewHandshakes returns a Handshakes with a place for each processor. Far fewer clients get
// in while recovering reports true, since the node could not serve them yet.
func NewHandshakes(recovering func() bool) *Handshakes {
	h := &Handshakes{places: make(chan struct{}, machine.Processors), untold: make(chan struct{}, 1), recovering: recovering}
	h.began, h.spares = time.Now(), rate.NewLimiter(sparesPerSecond, sparesPerSecond)
	h.recoveringAt.Store(&h.began)
	return h
}

// Recovering reports that hardly any client gets in.
func (h *Handshakes) Recovering() bool {
	recovering := h.recovering()
	if recovering {
		h.recoveringAt.Store(new(time.Now()))
	}
	return recovering
}

// Forwarded notes that a forwarder has reached this node as a member.
func (h *Handshakes) Forwarded() { h.forwardedUntil.Store(int64(time.Since(h.began) + forwardedFor)) }

// AdmitsSpare reports that a client may join the line although it has another node. If this one has only just
// recovered, the client waits there for the same reason, and a second handshake would only slow everybody.
// A member that forwarders reach takes only a few, since a crowd's own connections would take all its time.
func (h *Handshakes) AdmitsSpare() bool {
	if h.Recovering() || time.Since(*h.recoveringAt.Load()) < settleFor {
		return false
	}
	return time.Since(h.began) >= time.Duration(h.forwardedUntil.Load()) || h.spares.Allow()
}

// Wait returns when a handshake may do its costly part. It is for clients that cannot be told to wait.
// However many they are, they leave every other turn to a caller of Take. One that has gone takes no turn.
func (h *Handshakes) Wait(ctx context.Context, gone func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, longestHandshakeWait)
	defer cancel()
	select {
	case h.untold <- struct{}{}:
		defer func() { <-h.untold }()
		if !gone() && h.Take(ctx) {
			return nil
		}
	case <-ctx.Done():
	}
	return ErrTooManyHandshakes
}

// Outwait returns once the present callers of Wait have had their turns.
func (h *Handshakes) Outwait() {
	h.untold <- struct{}{}
	<-h.untold
}

// Take waits for a turn, and reports false if ctx ends first.
func (h *Handshakes) Take(ctx context.Context) bool {
	select {
	case h.places <- struct{}{}:
		gap := handshakeGap
		if h.Recovering() {
			gap = recoveringGap
		}
		time.AfterFunc(gap, func() { <-h.places })
		return true
	case <-ctx.Done():
		return false
	}
}
