package freshness

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Bound is what a read asks of a copy (R1).
type Bound struct {
	After   shard.Position
	MaxAge  time.Duration
	Arrival shard.Instant
	Sent    wire.Sent // Zero if the client did not say.
}

// Verdict is the read rule's answer.
type Verdict uint8

// The verdicts.
const (
	Fresh Verdict = iota
	Stale
	Behind
)

// Judge applies the read rule to a copy that has applied a position, and whose newest
// proof has this date. A read that waited is still never answered from a proof older
// than shard.MaxAge.
func (b Bound) Judge(applied shard.Position, proven Date, now shard.Instant) Verdict {
	switch {
	case proven.Anchor == 0 || proven.At < now.Add(-shard.MaxAge) || proven.Anchor < b.Arrival && !b.youngEnough(proven):
		return Stale
	case applied < b.After:
		return Behind
	default:
		return Fresh
	}
}

// youngEnough judges a proof that may be from before the read arrived. It must be young
// by the node's clock, and by the client's, which ran on if the node's stopped (R4).
// Age 0 rests on neither.
func (b Bound) youngEnough(proven Date) bool {
	return b.MaxAge > 0 && proven.Anchor >= b.Sent.Reading && proven.At >= max(b.Arrival, b.Sent.Latest).Add(-b.MaxAge)
}
