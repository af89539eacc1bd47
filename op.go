package cascade

import (
	"math"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// WriteOption changes one write, or one Op of a batch. No option cancels another:
// IfVersion and IfExists must both hold, and two different versions, expiries or
// request ids get ErrInvalid.
type WriteOption struct {
	exists  bool
	version setting[Position]
	expiry  setting[lifetime]
	id      setting[shard.RequestID]
}

type lifetime struct {
	kind   shard.Expiry
	millis int64
}

// setting is a value that options may give, and must then agree on.
type setting[T comparable] struct {
	value T
	given bool
}

func given[T comparable](value T) setting[T] { return setting[T]{value, true} }

// merge takes other's value, and reports false if that contradicts its own.
func (s *setting[T]) merge(other setting[T]) bool {
	if !s.given {
		*s = other
	}
	return !other.given || *s == other
}

// IfVersion makes a write a compare-and-set: it fails with ErrConflict unless
// the key has this version. Zero means that the key must be absent.
func IfVersion(version Position) WriteOption { return WriteOption{version: given(version)} }

// IfExists makes a write fail with ErrConflict unless the key is present.
func IfExists() WriteOption { return WriteOption{exists: true} }

// TTL makes the key of a Put or Expire expire this long from now, rounded up
// to a millisecond. Zero or less deletes it.
func TTL(d time.Duration) WriteOption {
	millis := d.Milliseconds()
	if d%time.Millisecond > 0 {
		millis++
	}
	return expiring(shard.ExpiryAfter, millis)
}

// ExpiresAt makes the key of a Put or Expire expire at t, by the cluster's clocks.
// The zero time means never, as it does in a Row. Any other time that has passed
// deletes the key.
func ExpiresAt(t time.Time) WriteOption {
	const millisPerSecond = 1000
	switch millis := t.UnixMilli(); {
	case t.IsZero():
		return expiring(shard.ExpiryNever, 0)
	case t.Unix() < 0:
		return expiring(shard.ExpiryAt, 1)
	case millis/millisPerSecond != t.Unix(): // It has overflowed.
		return expiring(shard.ExpiryAt, math.MaxInt64)
	default:
		return expiring(shard.ExpiryAt, max(millis, 1))
	}
}

// KeepTTL makes a Put leave the key's expiry as it is. By default Put clears it.
func KeepTTL() WriteOption { return expiring(shard.ExpiryKeep, 0) }

func expiring(kind shard.Expiry, millis int64) WriteOption {
	return WriteOption{expiry: given(lifetime{kind, millis})}
}

// RequestID names a write. For two minutes, a repeat of it with the same name, from
// any client, changes nothing and gets the first one's outcome. It is the way to
// settle ErrUnknown; the client's own retries need no name. A repeat must have the
// same keys, values and options: a different write to the shard with that name gets
// ErrInvalid, as does an empty name.
//
// A named write gets ErrUnknown where another would get ErrUnavailable or
// ErrOverloaded, because an earlier call with its name may still commit.
func RequestID(name string) WriteOption {
	return WriteOption{id: given(shard.NameRequest([]byte(name)))}
}

// emptyName is the id that all callers who forgot a name would share, so that only
// the first of their writes would be stored.
var emptyName = shard.NameRequest(nil)

// Op is one step of a Batch.
type Op struct {
	op      shard.Op
	id      setting[shard.RequestID]
	bad     *wire.Refusal // Why it is invalid, or nil.
	flushes bool          // It stands for the deletion of its session's database.
}

// noVersion is a version that no key has, present or absent.
const noVersion = Position(math.MaxInt64)

func newOp(op shard.Op, opts []WriteOption) Op {
	var all WriteOption
	for _, o := range opts {
		if !all.version.merge(o.version) || !all.expiry.merge(o.expiry) || !all.id.merge(o.id) {
			return Op{bad: wire.Refuse(wire.Invalid, "an operation can have only one version, one expiry and one request id")}
		}
		all.exists = all.exists || o.exists
	}
	switch {
	case all.exists && all.version == given(Position(0)):
		op.If, op.Version = shard.IfVersion, noVersion
	case all.version.given: // Only a key that is present has a version above zero.
		op.If, op.Version = shard.IfVersion, all.version.value
	case all.exists:
		op.If = shard.IfExists
	}
	if all.expiry.given {
		if op.Kind != shard.OpPut && op.Kind != shard.OpExpire {
			return Op{bad: wire.Refuse(wire.Invalid, "only Put and Expire take an expiry")}
		}
		op.Expiry, op.Number = all.expiry.value.kind, all.expiry.value.millis
	}
	return Op{op: op, id: all.id}
}

// PutOp stores a value. Its result is 1.
func PutOp(key string, value []byte, opts ...WriteOption) Op {
	return newOp(shard.Op{Kind: shard.OpPut, Key: []byte(key), Value: value}, opts)
}

// DeleteOp removes a key. Its result is 1 if the key existed, else 0.
func DeleteOp(key string, opts ...WriteOption) Op {
	return newOp(shard.Op{Kind: shard.OpDelete, Key: []byte(key)}, opts)
}

// IncrementOp adds to a decimal 64-bit integer, an absent key counting as zero,
// and keeps the key's expiry. Its result is the sum.
func IncrementOp(key string, by int64, opts ...WriteOption) Op {
	return newOp(shard.Op{Kind: shard.OpIncrement, Key: []byte(key), Number: by}, opts)
}

// ExpireOp sets a key's expiry by TTL or ExpiresAt, or with neither clears it.
// Its result is 0 if there was no key, or no expiry to clear, else 1.
func ExpireOp(key string, opts ...WriteOption) Op {
	return newOp(shard.Op{Kind: shard.OpExpire, Key: []byte(key)}, opts)
}

// CheckOp changes nothing, and fails the batch unless its condition holds.
func CheckOp(key string, condition WriteOption) Op {
	return newOp(shard.Op{Kind: shard.OpCheck, Key: []byte(key)}, []WriteOption{condition})
}

// DeleteTagOp removes every key with this tag, which is given without braces.
func DeleteTagOp(tag string, opts ...WriteOption) Op {
	return newOp(shard.Op{Kind: shard.OpDeleteTag, Key: []byte(tag)}, opts)
}
