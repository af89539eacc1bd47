package wire

import "github.com/cascade-kv/cascade/internal/shard"

// List reads one page of a shard's keys as Listing says, under After and MaxAge.
// The answer has Rows with only their Key and ExpiresAt, their Count, a Position that none is newer than,
// and in Document the next page's From, which is empty after the last.
const List Verb = 32

// Listing selects one page of a shard's keys. Every copy has them in the same order.
type Listing struct {
	// Prefix is empty, which needs the admin token, or holds a whole tag.
	Prefix  []byte
	From    []byte // From the last page's answer, or empty.
	Pattern []byte // As in Redis.
	Types   TypeSet
	Limit   int // In rows. Zero only counts the keys. Any page may end sooner.
}

// TypeSet has a bit for each shard.Type, small or large.
type TypeSet uint8

// AllTypes holds every type.
const AllTypes = ^TypeSet(0)

// OnlyType returns the set of one type.
func OnlyType(t shard.Type) TypeSet { return 1 << (t &^ shard.Large) }

// Has reports whether t is in the set.
func (s TypeSet) Has(t shard.Type) bool { return s&OnlyType(t) != 0 }

// ErrAllKeys refuses a List without a Prefix.
var ErrAllKeys = Refuse(NoPerm, "listing or counting all keys needs the admin token; SCAN with a MATCH that starts with a whole {tag} does not, nor does a numbered database")

func (c *codec) listing(l *Listing) {
	c.bytes(&l.Prefix)
	c.bytes(&l.From)
	c.bytes(&l.Pattern)
	number(c, &l.Types)
	number(c, &l.Limit)
}

func (c *codec) listed(r *Response) {
	list(c, &r.Rows, shard.MaxPageRows)
	for i := range r.Rows {
		c.bytes(&r.Rows[i].Key)
		number(c, &r.Rows[i].ExpiresAt)
	}
	number(c, &r.Count)
	c.bytes(&r.Document)
}

func (r *Request) checkListing(shards int) *Refusal {
	const maxPlaceBytes = 3 * shard.MaxKeyBytes // It holds a key and its tag.
	switch l := r.Listing; {
	case len(shard.NameOf(l.Pattern)) > shard.MaxKeyBytes:
		return Refuse(TooLarge, "a pattern has %d bytes; the limit is %d", len(shard.NameOf(l.Pattern)), shard.MaxKeyBytes)
	case len(l.From) > maxPlaceBytes || l.Limit < 0 || l.Limit > shard.MaxPageRows:
		return Refuse(Invalid, "a listing's place or limit is out of range")
	case len(l.Prefix) == 0:
		return nil
	case shard.Tag(l.Prefix) == nil:
		return Refuse(Invalid, "a listing's prefix must hold a whole {tag}")
	default:
		return r.checkKey(l.Prefix, shard.Of(l.Prefix, shards))
	}
}
