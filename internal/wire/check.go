package wire

import (
	"cmp"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Check returns the reason that r is bad input in a cluster with this many
// shards, or nil. Clients call it before sending, and nodes on arrival.
func (r *Request) Check(shards int) *Refusal {
	if int(r.Shard) >= shards {
		return Refuse(Invalid, "there is no shard %d; the cluster has %d", r.Shard, shards)
	}
	if r.IsRead() && (r.MaxAge < 0 || r.MaxAge > shard.MaxAge) {
		return Refuse(Invalid, "the greatest age must be from 0 to %d ms", shard.MaxAge.Milliseconds())
	}
	switch r.Verb {
	case Get, Trace:
		return r.checkKeys(shards)
	case Scan:
		return r.checkRange(shards)
	case Follow:
		if len(r.Tag) > shard.MaxKeyBytes {
			return Refuse(TooLarge, "a tag has %d bytes; the limit is %d", len(r.Tag), shard.MaxKeyBytes)
		}
	case Change:
		return r.checkWrite(shards)
	case List:
		return r.checkListing(shards)
	case ListenWidely, ListenChanges:
		if r.Interest.PrefixBytes() > MaxPrefixBytes {
			return Refuse(TooLarge, "a listener's prefixes may have %d bytes in one shard", MaxPrefixBytes)
		}
	case CountListeners:
		return checkCount(len(r.Interest.Add))
	case Renew:
		if !r.Generation.Renewed() || r.Generation > shard.MaxGeneration {
			return Refuse(Invalid, "a restore cannot start generation %d", r.Generation)
		}
	}
	return nil
}

func (r *Request) checkKey(key []byte, home shard.ID) *Refusal {
	if len(key) > shard.MaxKeyBytes && len(shard.NameOf(key)) > shard.MaxKeyBytes {
		return ErrKeySize(len(shard.NameOf(key)))
	}
	if home != r.Shard {
		return Refuse(Invalid, "key %q is in shard %d, not %d; give the keys a common {tag}, or use a numbered database", shard.NameOf(key), home, r.Shard)
	}
	return nil
}

// ErrKeySize refuses a key that is too long.
func ErrKeySize(bytes int) *Refusal {
	return Refuse(TooLarge, "a key has %d bytes; the limit is %d", bytes, shard.MaxKeyBytes)
}

func checkCount(keys int) *Refusal {
	if keys == 0 {
		return Refuse(Invalid, "the request names no key")
	}
	if keys > shard.MaxBatchKeys {
		return Refuse(TooLarge, "a batch has %d keys; the limit is %d", keys, shard.MaxBatchKeys)
	}
	return nil
}

func (r *Request) checkKeys(shards int) *Refusal {
	for _, key := range r.Keys {
		if bad := r.checkKey(key, shard.Of(key, shards)); bad != nil {
			return bad
		}
	}
	if len(r.Keys) > 0 && len(r.Keys) <= r.mostKeys(len(r.Queries) > 0) {
		return r.checkQueries()
	}
	return cmp.Or(checkCount(len(r.Keys)), r.checkQueries())
}

// mostKeys returns how many the request may have.
func (r *Request) mostKeys(hasQueries bool) int {
	if r.Verb == Get && !hasQueries {
		return shard.MaxDatabaseKeys
	}
	return shard.MaxBatchKeys
}

func (r *Request) checkRange(shards int) *Refusal {
	switch {
	case shard.Tag(r.Range.Prefix) == nil:
		return Refuse(Invalid, "a scan's prefix must hold a whole {tag}")
	case r.Range.Limit < 1 || r.Range.Limit > shard.MaxPageRows:
		return Refuse(Invalid, "a scan's limit must be from 1 to %d", shard.MaxPageRows)
	}
	if bad := r.checkKey(r.Range.From, r.Shard); bad != nil {
		return bad
	}
	return r.checkKey(r.Range.Prefix, shard.Of(r.Range.Prefix, shards))
}

func (r *Request) checkWrite(shards int) *Refusal {
	size, keys := 0, len(r.Write.Ops)
	for i := range r.Write.Ops {
		op := &r.Write.Ops[i]
		if bad := r.checkKey(op.Key, op.Shard(shards)); bad != nil {
			return bad
		}
		switch {
		case len(op.Value) > shard.MaxValueBytes && op.Kind != shard.OpCommand:
			return Refuse(TooLarge, "a value has %d bytes; the limit is %d", len(op.Value), shard.MaxValueBytes)
		case op.Kind == shard.OpPublish:
			if op.If != shard.Always || op.Expiry != shard.ExpiryNever {
				return Refuse(Invalid, "a message takes no condition and no expiry")
			}
		case op.Kind < shard.OpPut || op.Kind > shard.OpTryIncrement || op.If > shard.IfStillAbsent || op.Expiry > shard.ExpiryAt:
			return Refuse(Invalid, "operation %d is of an unknown kind", i)
		case op.Kind == shard.OpDeleteTag && (len(op.Key) == 0 || op.If != shard.Always):
			return Refuse(Invalid, "deleting a tag needs a tag that is not empty, and takes no condition")
		case !r.Restoring && op.Kind != shard.OpDelete && op.Kind != shard.OpDeleteTag && shard.Reserved(op.Key):
			return ErrReserved
		case op.Kind == shard.OpCommand:
			if bad := r.checkFurtherKeys(op.Value, shards, &keys); bad != nil {
				return bad
			}
		}
		size += len(op.Key) + len(op.Value)
	}
	if size > shard.MaxBatchBytes {
		return Refuse(TooLarge, "a batch has %d bytes; the limit is %d", size, shard.MaxBatchBytes)
	}
	return cmp.Or(checkCount(len(r.Write.Ops)), checkParts(&r.Write))
}

func checkParts(w *shard.Write) *Refusal {
	left := len(w.Ops)
	for i, part := range w.Parts {
		if part.ID == (shard.RequestID{}) || part.Ops < 1 || part.Ops > left || i == len(w.Parts)-1 && part.Ops < left {
			return Refuse(Invalid, "each part of a series needs an id and an operation, and each operation a part")
		}
		left -= part.Ops
	}
	return nil
}
