package route

import (
	"math/rand/v2"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// slowWrite is how long a write may take, on top of the trip to its primary,
	// before the router asks whether that is still the primary. No takeover
	// for silence comes sooner.
	slowWrite = 250 * time.Millisecond
	// A refused write is sent again after a growing pause, or as soon as a new
	// primary is known.
	firstWritePause = 2 * time.Millisecond

	// A search polls quickly just after a connection ends, when a takeover is
	// imminent, and lasts while any write renews it.
	quickPoll     = 8 * time.Millisecond
	quickPollsFor = time.Second
	slowPoll      = 50 * time.Millisecond
	searchLife    = 2 * max(maxPause, slowWrite)
	// A member other than those known may win, so followers are asked as well.
	followerPoll  = 100 * time.Millisecond
	locateTimeout = time.Second
	// maxLocates bounds the questions open on one node, which may be silent too.
	maxLocates = 1024
)

// search is the polling for one primary's successors, shared by all its shards.
type search struct {
	running       bool
	until         shard.Instant
	quickUntil    shard.Instant
	nextFollowers shard.Instant
}

func (r *Router) primary(id shard.ID) *peer { return r.peers[r.syncSets[id].Primary().Node] }

// sendWrite sends c to the primary, in place of any open attempt.
func (r *Router) sendWrite(c *call, now shard.Instant) {
	if !c.repeat && len(c.attempts) > 0 && c.attempts[0].stage == sent {
		c.overtaken = c.attempts[0].peer.conn
	}
	c.forget()
	p := r.primary(c.shard)
	if p == nil {
		c.last = refuse(wire.Unavailable, "the primary, %s, is not in the layout", r.syncSets[c.shard].Primary().Node)
		r.refresh(now)
		r.pause(c, firstWritePause, now)
		return
	}
	if c.unsure && !c.repeat {
		c.markRepeat()
	}
	r.send(c, p, now, false)
	r.schedule(c, now.Add(slowWrite+p.distance), now)
}

func (c *call) markRepeat() {
	var req wire.Request
	_, _ = req.Decode(c.body) // The body is this package's own encoding.
	req.Write.Repeat, c.repeat = true, true
	c.body = req.Append(make([]byte, 0, len(c.body)))
}

// writeDue handles a write that has rested, or is slow. A slow one stays open,
// since repeating it to the same primary could not end it sooner.
func (r *Router) writeDue(c *call, now shard.Instant) {
	if c.waiting() == 0 {
		r.sendWrite(c, now)
		return
	}
	r.suspect(c.attempts[0].peer, now)
	r.schedule(c, now.Add(slowWrite), now)
}

func (r *Router) writeFailed(c *call, p *peer, now shard.Instant) {
	p.doubtClock()
	r.suspect(p, now)
	r.pause(c, firstWritePause, now)
}

// learn adopts a newer config, and sends the shard's writes to a new primary.
func (r *Router) learn(config shard.Config, now shard.Instant) {
	if len(config.Members) == 0 || int(config.Shard) >= len(r.syncSets) || config.Epoch <= r.syncSets[config.Shard].Epoch {
		return
	}
	old := r.syncSets[config.Shard]
	r.syncSets[config.Shard] = config
	r.countMembers(old, -1)
	r.countMembers(config, +1)
	if old.Primary().Node == config.Primary().Node {
		return
	}
	for _, c := range r.calls.all() {
		if c.verb == wire.Change && c.shard == config.Shard && c.plan.Node == "" {
			c.pauses = 0
			r.sendWrite(c, now)
		}
	}
}

func (r *Router) countMembers(config shard.Config, change int) {
	for _, m := range config.Members {
		if p := r.peers[m.Node]; p != nil {
			p.memberships += change
		}
	}
}

// suspect starts or renews the search for p's successors.
func (r *Router) suspect(p *peer, now shard.Instant) {
	p.search.until = now.Add(searchLife)
	if !p.search.running {
		p.search = search{running: true, until: p.search.until, nextFollowers: now.Add(followerPoll)}
		if p.conn == nil {
			p.search.quickUntil = now.Add(quickPollsFor)
		}
		// A refusal usually names the successor, which leaves nothing to ask by then.
		time.AfterFunc(time.Millisecond, func() { r.poll(p) })
	}
}

// poll asks about every shard that p is believed to lead.
func (r *Router) poll(p *peer) {
	r.mu.Lock()
	defer r.unlock()
	now, layout := r.now(), r.Layout()
	if p.search.running = now < p.search.until && r.ctx.Err() == nil; !p.search.running {
		return
	}
	askFollowers, draw := now >= p.search.nextFollowers, rand.Uint()
	if askFollowers {
		p.search.nextFollowers = now.Add(followerPoll)
	}
	for i, config := range r.syncSets {
		if config.Primary().Node != p.ID {
			continue
		}
		id := shard.ID(i)
		for _, m := range config.Secondaries() {
			r.locate(id, r.peers[m.Node], now)
		}
		if askFollowers {
			holders := layout.Holders(id)
			r.locate(id, r.peers[holders[draw%uint(len(holders))]], now)
			r.locate(id, r.reader(r.groupOf(id), now), now)
		}
	}
	every := slowPoll
	if now < p.search.quickUntil {
		every = quickPoll
	}
	time.AfterFunc(every, func() { r.poll(p) })
}

// locate asks one node for a shard's config. Every answer passes through learn.
func (r *Router) locate(id shard.ID, p *peer, now shard.Instant) {
	if p != nil && p.locates.Load() < maxLocates {
		p.locates.Add(1)
		req := wire.Request{Verb: wire.Locate, Shard: id}
		r.start(r.newCall(&req, Plan{Node: p.ID, Timeout: locateTimeout}, ReceiverFunc(func(*Result) { p.locates.Add(-1) }), now), now)
	}
}
