package admit

import (
	"context"
	"errors"
	"runtime"
	"time"
)

const (
	// A TLS handshake and its packets cost a small machine about a millisecond, so one in
	// each handshakeGap is a quarter of a processor.
	handshakeGap = 4 * time.Millisecond
	// recoveringGap lets an operator in, and leaves the processor to the node's peers.
	recoveringGap = 250 * time.Millisecond
	// longestHandshakeWait is under a client's three seconds for a dial, so the node does
	// no work for one that has given up.
	longestHandshakeWait = 2 * time.Second
)

// ErrTooManyHandshakes reports a handshake that waited too long for its turn.
var ErrTooManyHandshakes = errors.New("too many clients are connecting at once")

// Handshakes paces the TLS handshakes of a node's clients, on all of its ports.
//
// Each takes a place, which a timer frees. Timers run late on a machine that is short
// of processor time, so such a machine lets fewer clients in.
type Handshakes struct {
	places     chan struct{}
	recovering func() bool
}

// NewHandshakes returns a Handshakes with a place for each processor. Far fewer clients get
// in while recovering reports true, since the node could not serve them yet.
func NewHandshakes(recovering func() bool) *Handshakes {
	return &Handshakes{make(chan struct{}, runtime.NumCPU()), recovering}
}

// Wait returns when a handshake may do its costly part.
func (h *Handshakes) Wait(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, longestHandshakeWait)
	defer cancel()
	select {
	case h.places <- struct{}{}:
		gap := handshakeGap
		if h.recovering() {
			gap = recoveringGap
		}
		time.AfterFunc(gap, func() { <-h.places })
		return nil
	case <-ctx.Done():
		return ErrTooManyHandshakes
	}
}
