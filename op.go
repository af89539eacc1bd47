package cascade

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// WriteOption changes one write, or one Op of a batch.
type WriteOption struct {
	condition shard.Condition
	version   Position
	expiry    shard.Expiry
	millis    int64
	id        shard.RequestID
}

// IfVersion makes a write a compare-and-set: it fails with ErrConflict unless
// the key has this version. Zero means that the key must be absent.
func IfVersion(version Position) WriteOption {
	return WriteOption{condition: shard.IfVersion, version: version}
}

// IfExists makes a write fail with ErrConflict unless the key is present.
func IfExists() WriteOption { return WriteOption{condition: shard.IfExists} }

// TTL makes the key of a Put or Expire expire this long from now, rounded up
// to a millisecond. Zero or less deletes it.
func TTL(d time.Duration) WriteOption {
	millis := d.Milliseconds()
	if d%time.Millisecond > 0 {
		millis++
	}
	return WriteOption{expiry: shard.ExpiryAfter, millis: millis}
}

// ExpiresAt makes the key of a Put or Expire expire at t, by the cluster's clocks.
func ExpiresAt(t time.Time) WriteOption {
	return WriteOption{expiry: shard.ExpiryAt, millis: max(t.UnixMilli(), 1)}
}

// KeepTTL makes a Put leave the key's expiry as it is. By default Put clears it.
func KeepTTL() WriteOption { return WriteOption{expiry: shard.ExpiryKeep} }

// RequestID names a write. For two minutes, a repeat of it with the same name, from
// any client, changes nothing and gets the first one's outcome. It is the way to
// settle ErrUnknown; the client's own retries need no name. A repeat must have the
// same keys, values and options: a different write to the shard with that name gets
// ErrInvalid, as does an empty name.
func RequestID(name string) WriteOption { return WriteOption{id: shard.NameRequest([]byte(name))} }

// emptyName is the id that all callers who forgot a name would share, so that only
// the first of their writes would be stored.
var emptyName = shard.NameRequest(nil)

// Op is one step of a Batch.
type Op struct {
	op shard.Op
	id shard.RequestID
}

func newOp(op shard.Op, opts []WriteOption) Op {
	out := Op{op: op}
	for _, o := range opts {
		if o.condition != shard.Always {
			out.op.If, out.op.Version = o.condition, o.version
		}
		if o.expiry != shard.ExpiryNever {
			out.op.Expiry, out.op.Number = o.expiry, o.millis
		}
		if o.id != (shard.RequestID{}) {
			out.id = o.id
		}
	}
	return out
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
