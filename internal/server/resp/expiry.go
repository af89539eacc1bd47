package resp

import (
	"math"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// timeScale is one of the four ways in which Redis states a time.
type timeScale struct {
	milliseconds int64 // In one unit.
	expiry       shard.Expiry
}

var (
	inSeconds      = timeScale{1000, shard.ExpiryAfter}
	inMilliseconds = timeScale{1, shard.ExpiryAfter}
	atSeconds      = timeScale{1000, shard.ExpiryAt}
	atMilliseconds = timeScale{1, shard.ExpiryAt}

	timeScales = map[string]timeScale{"ex": inSeconds, "px": inMilliseconds, "exat": atSeconds, "pxat": atMilliseconds}
)

func errExpireTime(command []byte) *wire.Refusal {
	return invalid("invalid expire time in '%s' command", keyword(command))
}

// apply makes op expire at the time that word states.
func (s timeScale) apply(op *shard.Op, word, command []byte) *wire.Refusal {
	n, ok := parseInt(word)
	if !ok {
		return errNotInteger
	}
	room := int64(math.MaxInt64)
	if s.expiry == shard.ExpiryAfter {
		room -= int64(clock.Wall())
	}
	if n > room/s.milliseconds || n < math.MinInt64/s.milliseconds {
		return errExpireTime(command)
	}
	op.Expiry, op.Number = s.expiry, n*s.milliseconds
	return nil
}

// applyPositive is apply for the commands that refuse zero and below.
func (s timeScale) applyPositive(op *shard.Op, word, command []byte) *wire.Refusal {
	bad := s.apply(op, word, command)
	if bad == nil && op.Number <= 0 {
		return errExpireTime(command)
	}
	return bad
}

// deadlineOf returns when op makes its key expire.
func deadlineOf(op *shard.Op, now shard.WallTime) deadline {
	if op.Expiry == shard.ExpiryAfter {
		return deadline{now + min(shard.WallTime(op.Number), math.MaxInt64-now), true}
	}
	return deadline{at: shard.WallTime(op.Number)}
}

// expireFlags are EXPIRE's conditions on the key's present expiry.
type expireFlags struct{ nx, xx, gt, lt bool }

func parseExpireFlags(words args) (expireFlags, *wire.Refusal) {
	var f expireFlags
	for _, word := range words {
		switch keyword(word) {
		case "nx":
			f.nx = true
		case "xx":
			f.xx = true
		case "gt":
			f.gt = true
		case "lt":
			f.lt = true
		default:
			return f, invalid("Unsupported option %.*s", maxQuotedBytes, word)
		}
	}
	switch {
	case f.nx && (f.xx || f.gt || f.lt):
		return f, invalid("NX and XX, GT or LT options at the same time are not compatible")
	case f.gt && f.lt:
		return f, invalid("GT and LT options at the same time are not compatible")
	}
	return f, nil
}

func (f expireFlags) allow(op *shard.Op, h *rehearsal, row *rehearsedRow) bool {
	if row.ExpiresAt == 0 { // Never, which is later than any time.
		return !f.xx && !f.gt
	}
	present, wanted := deadline{row.ExpiresAt, row.relative}, deadlineOf(op, h.guess.Latest)
	return !f.nx && (!f.gt || h.later(wanted, present)) && (!f.lt || h.later(present, wanted))
}

// condition is allow, for the primary.
func (f expireFlags) condition() shard.Condition {
	switch {
	case f.nx:
		return shard.IfPersistent
	case f.gt:
		return shard.IfExtends
	case f.lt && f.xx:
		return shard.IfShortensExpiring
	case f.lt:
		return shard.IfShortens
	default:
		return shard.IfExpiring
	}
}

func planExpire(scale timeScale) planner {
	return func(a args) (step, *wire.Refusal) {
		flags, bad := parseExpireFlags(a[3:])
		if bad != nil {
			return step{}, bad
		}
		op := shard.Op{Kind: shard.OpExpire, Key: a[1]}
		if bad := scale.apply(&op, a[2], a[0]); bad != nil {
			return step{}, bad
		}
		s := step{ops: []shard.Op{op}, reply: replySum}
		if op.Number <= 0 {
			s.ops[0] = shard.Op{Kind: shard.OpDelete, Key: a[1]}
		}
		if flags != (expireFlags{}) {
			s.keys, s.needsNoValues, s.guarded = a[1:2], true, new(op)
			s.guarded.If = flags.condition()
			s.guard = func(h *rehearsal, row *rehearsedRow) bool { return flags.allow(&op, h, row) }
		}
		return s, nil
	}
}

func planPersist(a args) (step, *wire.Refusal) {
	return step{ops: []shard.Op{{Kind: shard.OpExpire, Key: a[1], Expiry: shard.ExpiryNever}}, reply: replySum}, nil
}

// replyExpiry answers TTL and its kin.
func replyExpiry(scale timeScale) func(*output, *result) {
	return func(o *output, r *result) {
		row := r.rows[0]
		switch {
		case !row.Exists():
			o.integer(-2)
		case row.ExpiresAt == 0:
			o.integer(-1)
		default:
			at := row.ExpiresAt
			if scale.expiry == shard.ExpiryAfter {
				now := r.now
				if now == 0 {
					var unknown *wire.Refusal
					if now, unknown = o.now(r.shard); unknown != nil {
						o.refusal(unknown)
						return
					}
				}
				at = max(0, at-now)
			}
			whole, part := int64(at)/scale.milliseconds, int64(at)%scale.milliseconds
			o.integer(whole + 2*part/scale.milliseconds) // To the nearest unit.
		}
	}
}
