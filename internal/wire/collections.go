package wire

import (
	"bytes"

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
			return ErrReserved
		}
	}
	return nil
}

// ErrReserved refuses a key that is Cascade's own.
var ErrReserved = Refuse(Invalid, "only `cascade restore` may write keys that start with %q", shard.RestorePrefix)
