package admit

import (
	"sync/atomic"
	"time"
)

// sharePeriod is short beside every wait of the protocol, and long beside the cost of a wake-up.
const sharePeriod = 20 * time.Millisecond

// Share keeps clients to half of a node's time while its protocol is late. It begins no client's work in the
// first half of each period, so it needs no measure of what that work costs. The zero Share is ready for use.
type Share struct{ late atomic.Bool }

// Late says whether the protocol is.
func (s *Share) Late(late bool) {
	if s.late.Load() != late { // Every client reads it, so it is seldom written.
		s.late.Store(late)
	}
}

// Wait returns when a client's work may begin.
func (s *Share) Wait() {
	if s.late.Load() {
		time.Sleep(sharePeriod/2 - time.Since(epoch)%sharePeriod)
	}
}

var epoch = time.Now()
