package freshness

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Date is what is certain about a proof's moment, even if clocks stop, as that of a
// paused virtual machine does (F4). A Date without an anchor serves no read.
type Date struct {
	// Anchor is a reading of this node's clock that came before the moment. Only the order
	// of messages shows that, so the reading could as well be a counter's.
	Anchor shard.Instant
	// At is Anchor, plus time that is known to have passed from then to the moment.
	// A clock that stops can only count too little of it.
	At shard.Instant
}

// Before orders dates by their anchors, and then by the time since.
func (d Date) Before(other Date) bool {
	return d.Anchor < other.Anchor || d.Anchor == other.Anchor && d.At < other.At
}

// Exchange is a question that we Sent, and that a peer Read later, each on its own clock.
type Exchange struct{ Sent, Read shard.Instant }

// Date turns the peer's date into ours. It returns the zero Date unless the exchange
// came first, since counting backward on a clock that stopped makes a proof younger.
func (e Exchange) Date(theirs Date, now shard.Instant) Date {
	if e.Sent == 0 || theirs.Anchor < e.Read || theirs.At < theirs.Anchor {
		return Date{}
	}
	elapsed := theirs.At.Sub(e.Read)
	return Date{Anchor: e.Sent, At: max(e.Sent, min(now, e.Sent.Add(elapsed-Drift(elapsed))))}
}

const maxExchanges = 64

// History holds the latest exchanges with one boot of a peer.
type History struct{ exchanges []Exchange }

// Add takes an exchange. One that was overtaken is of no use.
func (h *History) Add(e Exchange) {
	all, n := h.exchanges, len(h.exchanges)
	switch {
	case n > 0 && (e.Sent <= all[n-1].Sent || e.Read < all[n-1].Read):
		return
	case n > 1 && all[n-1].Sent.Sub(all[n-2].Sent) < exchangeGap:
		h.exchanges = all[:n-1]
	case n == maxExchanges:
		h.exchanges = slices.Delete(all, 0, 1)
	}
	h.exchanges = append(h.exchanges, e)
}

// Date turns the peer's date into ours, by the last exchange that came before it.
func (h *History) Date(theirs Date, now shard.Instant) Date {
	for _, e := range slices.Backward(h.exchanges) {
		if e.Read <= theirs.Anchor {
			return e.Date(theirs, now)
		}
	}
	return Date{}
}
