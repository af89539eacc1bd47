package resp

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/server/slots"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Once an owner has closed its connection, ioredis sends each command for that owner to a random node, which loses
// their order. So a node that is stopping leaves the maps first, and serves on until such clients have renewed
// theirs and hung up. Its successors wait for it as for any former owner. See journal/changes-of-owner.md.

// sendOff is a connection's part in that.
type sendOff struct {
	due  atomic.Bool // Its client began as ioredis does, and has used a key here.
	late bool        // Every command gets MOVED.
	// way has the node and, as its first, the slot of each such MOVED. ioredis sends a pipeline again only if its errors are alike.
	way *slots.Range

	batchEnd offset
	pausedAt offset // Where its input last stopped while the node held its replies back.
	amid     bool   // The last batch was only part of a pipeline, though it may have ended between two commands.
}

// departure is when a node left the maps, and what they showed until then.
type departure struct {
	at     shard.Instant
	before []slots.Range
}

// SendOff comes before Close in a planned stop. It returns at once if no client needs it.
func (s *Server) SendOff() {
	if !s.depart() {
		return
	}
	for end := clock.Now().Add(sendOffTime); s.hasClientsToSendOff() && clock.Now() < end; {
		if clock.Sleep(s.ctx, sendOffLook) != nil {
			return
		}
	}
}

// depart takes the node out of the maps, if some client needs that and has somewhere to go. It reports whether it did.
func (s *Server) depart() bool {
	owners := s.opts.Owners
	if !s.hasClientsToSendOff() || owners.CutOff() {
		return false
	}
	if _, exists := owners.Heir(0); !exists { // It is the region's only node.
		return false
	}
	if s.level() >= shard.Level4 {
		var telling sync.WaitGroup
		for _, successor := range owners.Successors() {
			telling.Go(func() { // Maps pass over one that does not answer.
				s.opts.Router.Do(s.ctx, &wire.Request{Verb: wire.Depart, Tag: []byte(s.opts.Node)}, route.Plan{Node: successor, Timeout: noticeTime})
			})
		}
		telling.Wait()
	}
	before := owners.Ranges()
	owners.Depart()
	s.departure.Store(&departure{at: clock.Now(), before: before})
	return true
}

func (s *Server) hasClientsToSendOff() (has bool) {
	s.eachConn(func(c *conn) { has = has || c.sendOff.due.Load() })
	return has
}

// noteRest comes before a batch's last replies leave. A backlog or a large read may end where the client's kernel
// had to hold the rest. Input behind a small one is no such sign, or a busy client would never be sent away.
func (c *conn) noteRest() {
	o, p, end := &c.sendOff, &c.presence, c.stream.cursor()
	mayHold := p.drained || end-o.batchEnd >= crowdedReadBytes
	o.batchEnd, o.amid = end, p.backlogged || mayHold && o.due.Load() && link.Unread(c.stream.socket) > 0
}

// overstays comes before a batch, and reports that all commands get MOVED. That is the last resort, since a write that
// is on its way back to the client can be passed by a new one. A lone read's MOVED renews the map with no such risk.
func (c *conn) overstays() bool {
	o, d := &c.sendOff, c.server.departure.Load()
	if o.late || d == nil || !o.due.Load() {
		return o.late
	}
	if clock.Now().Sub(max(d.at, c.referredAt)) < referralTime {
		return false
	}
	if c.inPipeline() {
		// A busy client may always seem to be. It pauses for lack of replies, and all that it has sent by then still runs.
		if c.stream.cursor() >= o.pausedAt && !c.closing() && c.stream.drain() {
			o.pausedAt = c.stream.received
		}
		return false
	}
	c.stream.drain() // Most programs soon stop to wait for their replies, and then send nothing that could pass.
	o.late = !link.CallerOf(c.stream.socket).Gone
	return o.late
}

// inPipeline reports that the next batch may belong to the same pipeline as the last.
func (c *conn) inPipeline() bool {
	o, at := &c.sendOff, c.stream.cursor()
	return c.queuing || at != c.lastCall.pieceEnd || at != o.pausedAt && (at < o.pausedAt || o.amid || c.behindWrites)
}

// wayOut returns what MOVED says to a client that overstays. If it can, it names a slot whose owner has not changed,
// since ioredis fails a pipeline whose slots have come to differ in theirs. It prefers the first key's new owner.
func (c *conn) wayOut(first shard.Slot) (_ shard.Slot, to placement.Node, exists bool) {
	o, self := &c.sendOff, c.server.opts.Node
	if o.way == nil {
		ranges := c.view.owners.Ranges()
		heir := rangeOf(ranges, int(first))
		o.way = &heir
		for _, r := range c.server.departure.Load().before {
			if r.Owner.ID == self || rangeOf(ranges, r.First).Owner != r.Owner {
				continue
			}
			if o.way = &r; r.Owner == heir.Owner {
				break
			}
		}
	}
	return shard.Slot(o.way.First), o.way.Owner, o.way.Owner.ID != self
}

func rangeOf(ranges []slots.Range, slot int) slots.Range {
	return ranges[slices.IndexFunc(ranges, func(r slots.Range) bool { return r.Last >= slot })]
}
