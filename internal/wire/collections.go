package wire

import (
	"bytes"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Version 5 adds to the encodings of Get and Scan only where there are collections. These
// stand on the wire for the verb and what comes with it.
const (
	queriesOfGet Verb = 0x70 // A Get with Queries.
	typesOfGet   Verb = 0x71 // The answer to a Get, with the type of each row.
	typesOfScan  Verb = 0x72
)

// requestVerb walks r.Verb, and reports whether queries follow the keys.
func (c *codec) requestVerb(r *Request) (queries bool) {
	verb := r.Verb
	if verb == Get && len(r.Queries) > 0 {
		verb = queriesOfGet
	}
	if number(c, &verb); c.decoding {
		if r.Verb, r.Queries = verb, r.Queries[:0]; verb == queriesOfGet {
			r.Verb = Get
		}
	}
	return verb == queriesOfGet
}

func (c *codec) queries(v *[]shard.Command) {
	list(c, v, shard.MaxBatchKeys)
	for i := range *v {
		c.bytes((*[]byte)(&(*v)[i]))
	}
}

// responseVerb walks r.Verb, and reports whether the rows have types.
func (c *codec) responseVerb(r *Response) (typed bool) {
	verb := r.Verb
	if !c.decoding && r.hasCollections() {
		verb += typesOfGet - Get
	}
	number(c, &verb)
	if typed = verb == typesOfGet || verb == typesOfScan; typed {
		verb -= typesOfGet - Get
	}
	if c.decoding {
		r.Verb = verb
	}
	return typed
}

func (r *Response) hasCollections() bool {
	for i := 0; i < len(r.Rows) && r.Code == OK && (r.Verb == Get || r.Verb == Scan); i++ {
		if r.Rows[i].Type != shard.TypeString {
			return true
		}
	}
	return false
}

// ErrWrongType is worded as in Redis, because clients match on it.
var ErrWrongType = Refuse(WrongType, "Operation against a key holding the wrong kind of value")

// ErrNoCollections refuses them during an upgrade.
var ErrNoCollections = Refuse(Invalid, "hashes, sets and sorted sets need feature level %d; `cascade status` says what the cluster waits for", shard.Level3)

var errOldClient = Refuse(Invalid, "WRONGTYPE a key holds a hash, a set or a sorted set, which this client is too old to read")

// Suit makes an answer fit a client of some version. One before V5 would take a collection for a
// string. So its read of one is refused, and so is a page of its feed that changes one.
func (r *Response) Suit(v Version) *Response {
	switch {
	case v >= V5:
	case r.hasCollections() || r.Verb == Follow && slices.ContainsFunc(r.Entries, putsCollection):
		r.Refusal = *errOldClient
	case r.Verb == Follow:
		r.Entries = slices.Clone(r.Entries)
		for i, entry := range r.Entries {
			r.Entries[i] = onlyRows(entry)
		}
	}
	return r
}

// putsCollection covers every change of a collection but its deletion, which looks like a string's.
func putsCollection(entry shard.Entry) bool {
	for e := range entry.Effects() {
		if e.Type.IsCollection() {
			return true
		}
	}
	return false
}

// onlyRows drops what no feed shows: messages, and the elements of a collection that is gone.
func onlyRows(entry shard.Entry) shard.Entry {
	kept := slices.DeleteFunc(slices.Collect(entry.Effects()), func(e shard.Effect) bool { return e.Kind > shard.DeleteTag })
	return shard.Draft{Epoch: entry.Epoch, Effects: kept}.After(shard.Point{Position: entry.Position - 1})
}

func (r *Request) checkQueries() *Refusal {
	size := 0
	for i, query := range r.Queries {
		size += len(query)
		for key := range query.FurtherKeys() {
			if i++; i >= len(r.Keys) || !bytes.Equal(key, r.Keys[i]) {
				return Refuse(Invalid, "a query's further keys must be the next of the request")
			}
		}
	}
	switch {
	case len(r.Queries) > len(r.Keys):
		return Refuse(Invalid, "each query needs a key")
	case size > shard.MaxBatchBytes:
		return Refuse(TooLarge, "a batch has %d bytes; the limit is %d", size, shard.MaxBatchBytes)
	}
	return nil
}

// checkFurtherKeys does for the other keys of an OpCommand what checkWrite does for its first, and counts them.
func (r *Request) checkFurtherKeys(command shard.Command, shards int, keys *int) *Refusal {
	for key := range command.FurtherKeys() {
		if *keys++; *keys > shard.MaxWriteVisits {
			return Refuse(TooLarge, "a write's commands may name %d keys", shard.MaxWriteVisits)
		}
		if bad := r.checkKey(key, shard.Of(key, shards)); bad != nil {
			return bad
		}
		if shard.Reserved(key) {
			return errReserved
		}
	}
	return nil
}

var errReserved = Refuse(Invalid, "only `cascade restore` may write keys that start with %q", shard.RestorePrefix)
