package route

import (
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
	"github.com/cascade-kv/cascade/internal/wire"
)

// calls finds the open calls by id. Ids count upward, so their low bits serve as a
// hash, and the calls of one frame share a cache line. A map missed three times for each.
type calls struct {
	buckets []*call // Chained by call.sameBucket. The length is a power of two.
	count   int
}

func newCalls() calls { return calls{buckets: make([]*call, 32)} }

func (t *calls) bucket(id wire.CallID) **call { return &t.buckets[id&wire.CallID(len(t.buckets)-1)] }

// link returns the pointer that leads to a call, or else the nil that ends its chain.
func (t *calls) link(id wire.CallID) **call {
	at := t.bucket(id)
	for *at != nil && (*at).id != id {
		at = &(*at).sameBucket
	}
	return at
}

// get returns nil for a call that has ended.
func (t *calls) get(id wire.CallID) *call { return *t.link(id) }

func (t *calls) add(c *call) {
	if t.count == len(t.buckets) {
		open := t.all()
		*t = calls{buckets: make([]*call, 2*len(t.buckets))}
		for _, c := range open {
			t.add(c)
		}
	}
	first := t.bucket(c.id)
	c.sameBucket, *first = *first, c
	t.count++
}

// remove reports whether c was open.
func (t *calls) remove(c *call) bool {
	at := t.link(c.id)
	if *at == nil {
		return false
	}
	*at = c.sameBucket
	t.count--
	return true
}

// all returns a copy, so the caller may end calls as it goes.
func (t *calls) all() []*call {
	open := make([]*call, 0, t.count)
	for _, c := range t.buckets {
		for ; c != nil; c = c.sameBucket {
			open = append(open, c)
		}
	}
	return open
}

// warmAnswered fetches what a batch of answers will touch. Another core wrote most of it.
func (t *calls) warmAnswered(batch []wire.Response) {
	for i := range batch {
		prefetch.Object(*t.bucket(batch[i].Call))
	}
	for i := range batch {
		if c := t.get(batch[i].Call); c != nil {
			prefetch.Object(c.gate)
			c.plan.Session.warm(c.shard)
		}
	}
}

// warmQueued fetches what packing these calls into a frame will touch.
func (t *calls) warmQueued(queue []wire.CallID) {
	queue = queue[:min(len(queue), responseBatch)]
	for _, id := range queue {
		if c := *t.bucket(id); c != nil {
			prefetch.Object(&c.packed)
		}
	}
	for _, id := range queue {
		if c := t.get(id); c != nil {
			prefetch.Slice(c.body[:min(len(c.body), maxWarmBody)])
		}
	}
}

const maxWarmBody = 256
