package route

import (
	"bytes"
	"hash/maphash"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// With Options.Merge, equal reads that leave in one frame go as one request, at the highest position and the least
// age among them. So a hot key costs its follower one read a frame. Every one of them began before that request
// left, so the answer is as good as its own. Each stays a call of its own, with its own deadline and hedges.
//
// A router has one token, and its owner checks each caller's rights before Submit. So no read gains a right by this.

// ageStep bounds how much stricter a read becomes. One at the default age must not wait with one that is linearizable.
const ageStep = 100 * time.Millisecond

var likenessSeed = maphash.MakeSeed()

// likeness is a hash that is equal for reads that may be merged. It is zero for one that must leave alone.
type likeness uint64

func likenessOf(c *call) likeness {
	if c.verb != wire.Get && c.verb != wire.Scan || c.query || c.plan.Node != "" {
		return 0
	}
	return likeness(maphash.Bytes(likenessSeed, wire.SubjectOf(c.body))+uint64((shard.MaxAge-c.maxAge)/ageStep)) | 1<<63
}

// mayMerge keeps a read apart if no node has named its position. That may be forged, and would hold up or fail the others.
func (c *call) mayMerge(of *gates) bool { return c.likeness != 0 && c.after <= of.highest }

// mergedRead is a request that several calls may share. It has the id of the first.
type mergedRead struct {
	first  *call
	after  shard.Position
	maxAge time.Duration
	others []wire.CallID
}

// merger holds the reads of the frame that is being packed.
type merger struct {
	reads  []mergedRead
	places map[likeness]int // In reads.
	bytes  int
	saved  uint64 // The requests that it has ever spared.
}

func (m *merger) add(c *call) {
	if i, found := m.places[c.likeness]; found && m.reads[i].first.asksAs(c) {
		read := &m.reads[i]
		read.after, read.maxAge = max(read.after, c.after), min(read.maxAge, c.maxAge)
		read.others = append(read.others, c.id)
		m.saved++
		return
	}
	if m.places == nil {
		m.places = map[likeness]int{}
	}
	m.places[c.likeness] = len(m.reads)
	m.reads = append(m.reads, mergedRead{first: c, after: c.after, maxAge: c.maxAge})
	m.bytes += len(c.body)
}

func (c *call) asksAs(other *call) bool {
	return c.verb == other.verb && c.shard == other.shard && bytes.Equal(wire.SubjectOf(c.body), wire.SubjectOf(other.body))
}

// flush appends the reads to n's frame, and leaves with n who shares their answers.
func (m *merger) flush(frame []byte, n *connection, times *stamper) []byte {
	for _, read := range m.reads {
		c := read.first
		delete(m.places, c.likeness)
		if read.others == nil {
			frame = times.append(frame, c)
			continue
		}
		if n.sharers == nil {
			n.sharers = map[wire.CallID][]wire.CallID{}
		}
		n.sharers[c.id] = read.others
		frame = wire.AppendWithin(times.appendTimes(frame, c), c.body, read.after, read.maxAge)
	}
	clear(m.reads)
	m.reads, m.bytes = m.reads[:0], 0
	return frame
}

// answeredAll handles a response from p for every call that shares it, also if the first has ended.
func (r *Router) answeredAll(p *peer, response *wire.Response, now shard.Instant) {
	n, id := p.conn, response.Call
	r.answered(p, response, now)
	if len(n.sharers) == 0 {
		return
	}
	others := n.sharers[id]
	delete(n.sharers, id)
	for _, response.Call = range others {
		if p.conn == n {
			r.answered(p, response, now)
		}
	}
}
