package admit

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A TLS handshake and its packets cost a small machine about a millisecond, so this
	// is a quarter of each processor.
	handshakesPerProcessor = 250
	// longestHandshakeWait is under a client's three seconds for a dial, so the node does
	// no work for one that has given up.
	longestHandshakeWait = 2500 * time.Millisecond
)

// ErrTooManyHandshakes reports a handshake that would have had to wait too long.
var ErrTooManyHandshakes = errors.New("too many clients are connecting at once")

// Handshakes paces the TLS handshakes of a node's clients, on all of its ports.
type Handshakes struct{ pace *rate.Limiter }

// NewHandshakes returns the pace for this machine.
func NewHandshakes() *Handshakes {
	perSecond := handshakesPerProcessor * runtime.NumCPU()
	return &Handshakes{rate.NewLimiter(rate.Limit(perSecond), perSecond/10)}
}

// Wait returns when a handshake may do its costly part, or refuses at once.
func (h *Handshakes) Wait(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, longestHandshakeWait)
	defer cancel()
	if h.pace.Wait(ctx) != nil {
		return ErrTooManyHandshakes
	}
	return nil
}
