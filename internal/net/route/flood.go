package route

import (
	"strings"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A crowd's flood passes every gate, since no client has many writes in flight. But they all queue for one
// primary. So a forwarder refuses what its window has no room for, and its clients shed most of the excess.

// A client sheds shedsPerRefusal writes itself for each that a forwarder has shed in a flood.
const shedsPerRefusal = 3

const floodReason = "the shard's primary gets more writes than it can take"

// ErrFlood refuses a write in a flood. A client that gets it sheds further writes itself.
var ErrFlood = &wire.Refusal{Code: wire.Overloaded, Reason: floodReason, Wait: keptQueue}

// admit returns why a new call must be shed, or nil. It looks at the gate first, which takes no lock.
func (r *Router) admit(req *wire.Request, g *gate) *wire.Refusal {
	if req.Verb.IsFeed() || req.Late && r.opts.Forwarder { // It does not wait in the queue.
		return nil
	}
	if why := r.shed(g); why != nil {
		return why
	}
	return r.shedInFlood(req, g)
}

// shedInFlood returns why a new write must be refused, or nil. A repeat never is, since it could only come again.
func (r *Router) shedInFlood(req *wire.Request, g *gate) *wire.Refusal {
	if req.Verb != wire.Change || g == nil || req.Write.Repeat || !r.opts.Forwarder && !r.mayOweSheds() {
		return nil
	}
	r.mu.Lock()
	defer r.unlock()
	return r.floodRefusal(req.Shard, r.now())
}

// mayOweSheds spares a client's writes the lock while no primary has a flood.
func (r *Router) mayOweSheds() bool {
	heardAt := shard.Instant(r.floodHeardAt.Load())
	return heardAt != 0 && r.now().Sub(heardAt) <= keptQueue
}

// noteOverload is flood.refused for the primary of c's shard.
func (r *Router) noteOverload(c *call, now shard.Instant) (lasting bool) {
	p := r.primary(c.shard)
	if p == nil {
		return false
	}
	lasting = p.flood.refused(&c.last.Refusal, now)
	r.floodHeardAt.Store(max(r.floodHeardAt.Load(), int64(p.flood.heardAt)))
	return lasting
}

func (r *Router) floodRefusal(id shard.ID, now shard.Instant) *wire.Refusal {
	p := r.primary(id)
	if p == nil {
		return nil
	}
	if p.flood.takeShed(now) {
		return ErrFlood
	}
	if !r.opts.Forwarder || p.conn == nil || !p.window.sheds(len(p.conn.prompt), r.gates[id].writes.queued(), now) {
		return nil
	}
	return r.refusalOfFlood(id, p)
}

func (r *Router) refusalOfFlood(id shard.ID, p *peer) *wire.Refusal {
	if int(r.gates[id].writes.queued()) > p.queued()/4 {
		return errLongQueue // The client must not shed other shards' writes for this one.
	}
	return ErrFlood
}

// flood is what a client has heard of one primary's overload.
type flood struct {
	heardAt shard.Instant
	sheds   int // Those that it still owes.
}

// refused notes a refusal for overload. It reports a flood that has lasted, in which a retry would only take
// the place of a write that can still be in time.
func (f *flood) refused(why *wire.Refusal, now shard.Instant) (lasting bool) {
	if !strings.HasPrefix(why.Reason, floodReason) {
		return false
	}
	if now.Sub(f.heardAt) > keptQueue {
		f.sheds = 0
	}
	lasting = f.heardAt != 0 && now.Sub(f.heardAt) < limitLife
	f.heardAt, f.sheds = now, f.sheds+shedsPerRefusal
	return lasting
}

func (f *flood) takeShed(now shard.Instant) bool {
	if f.sheds == 0 || now.Sub(f.heardAt) > keptQueue {
		return false
	}
	f.sheds--
	return true
}
