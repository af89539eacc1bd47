package resp

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/server/slots"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A cluster client that renews its map sends a key's next write to the new owner, while the last may still wait at
// the former one. Nothing names the client on both connections. So a connection's first write to a shard that has
// changed hands waits until the former owners have run all that any client has sent them. See journal/changes-of-owner.md.

// anyShard stands for commands that have yet to be parsed.
const anyShard shard.ID = shard.MaxShards

// arrears is what a cluster client's connection has received and not yet run.
type arrears struct {
	mu        sync.Mutex
	busy      bool
	shard     shard.ID    // Of all those commands, or anyShard.
	awaits    wire.Micros // The highest rank of a succession that it waits for itself, or zero.
	creditors []*creditor
}

// creditor is a new owner that waits for a connection's arrears.
type creditor struct {
	since wire.Micros
	end   offset // Of the input that it waits for, or endless until the connection has looked.
	paid  chan struct{}
}

// release needs the lock.
func (a *arrears) release(done func(*creditor) bool) {
	a.creditors = slices.DeleteFunc(a.creditors, func(k *creditor) bool {
		if !done(k) {
			return false
		}
		close(k.paid)
		return true
	})
}

// setAwaited keeps waits from being circular: a succession waits only for those of lower rank.
func (a *arrears) setAwaited(since wire.Micros) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.awaits = since
	a.release(func(k *creditor) bool { return k.since <= since })
}

func (a *arrears) writeOff() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.busy = false
	a.release(func(*creditor) bool { return true })
}

// owe notes that the connection has commands of a shard in hand, and no others.
func (c *conn) owe(id shard.ID) {
	if a := &c.arrears; c.view.owners != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.busy, a.shard = true, id
	}
}

// oweOnlyWindow follows a batch's last command. TLS may hold more that the socket no longer shows.
func (c *conn) oweOnlyWindow() {
	if w := &c.window; len(w.jobs) > 0 && !w.spread && c.stream.cursor() == c.stream.received && !c.presence.secure {
		c.owe(w.jobs[0].shard)
	}
}

// payArrears follows a batch.
func (c *conn) payArrears() {
	a, s := &c.arrears, &c.stream
	if c.view.owners == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if slices.ContainsFunc(a.creditors, func(k *creditor) bool { return k.end == endless }) {
		s.gatherArrived()
	}
	a.busy, a.shard = s.cursor() < s.received, anyShard
	a.release(func(k *creditor) bool {
		k.end = min(k.end, s.received)
		return s.cursor() >= k.end
	})
}

// gatherArrived takes in what the socket holds now. On a busy machine, a look can run out before its first read.
func (s *stream) gatherArrived() {
	end := s.received + offset(link.Unread(s.socket))
	for looks := 0; s.gather(arrearsLook, afterGap.bytes) && s.received < end && link.Unread(s.socket) > 0 && looks < maxArrearsLooks; {
		looks++
	}
}

// claimArrears returns the end of the connection's present commands, or nil if none can be for the shard.
func (c *conn) claimArrears(id shard.ID, since wire.Micros) <-chan struct{} {
	a := &c.arrears
	a.mu.Lock()
	defer a.mu.Unlock()
	inHand := a.busy && (a.shard == id || a.shard == anyShard)
	if a.awaits >= since || !inHand && link.Unread(c.stream.socket) == 0 {
		return nil
	}
	k := &creditor{since: since, end: endless, paid: make(chan struct{})}
	a.creditors = append(a.creditors, k)
	return k.paid
}

// maxHandOverTime covers a few commits between far regions. One client that takes no replies must not stop the others.
func (s *Server) maxHandOverTime() time.Duration { return s.opts.Timeout / 4 }

// HandOver serves a wire.HandOver, and reports whether cluster clients have lately written the shard here.
func (s *Server) HandOver(ctx context.Context, id shard.ID, since wire.Micros) (inUse bool) {
	ctx, cancel := context.WithTimeout(ctx, s.maxHandOverTime())
	defer cancel()
	s.mu.Lock()
	var conns []*conn
	for c := range s.conns {
		if c.view.owners != nil {
			conns = append(conns, c)
		}
	}
	s.mu.Unlock()
	var ends []<-chan struct{}
	for _, c := range conns {
		if end := c.claimArrears(id, since); end != nil {
			ends = append(ends, end)
		}
	}
	for _, end := range ends {
		select {
		case <-end:
		case <-ctx.Done():
		}
	}
	last := shard.Instant(s.clusterWrites[id].Load())
	return last != 0 && clock.Now().Sub(last) < slots.MapLife
}

// followFormerOwners comes before a window runs.
func (c *conn) followFormerOwners(w *window) {
	owners := c.view.owners
	if owners == nil {
		return
	}
	var asks []func()
	var latest wire.Micros
	for _, j := range w.jobs {
		if !j.writes() {
			continue
		}
		c.server.clusterWrites[j.shard].Store(int64(c.presence.batchAt))
		succession := owners.Succession(j.shard, shard.Instant(c.server.pauses.stalledAt.Load()))
		if succession == nil || c.followed[j.shard].Equal(succession.Since) || c.server.level() < shard.Level4 {
			continue
		}
		if c.followed == nil {
			c.followed = map[shard.ID]time.Time{}
		}
		c.followed[j.shard], latest = succession.Since, max(latest, rankOf(succession))
		for _, former := range succession.Formers {
			asks = append(asks, func() { c.server.awaitHandOver(j.shard, succession, former) })
		}
	}
	if len(asks) == 0 {
		return
	}
	c.arrears.setAwaited(latest)
	defer c.arrears.setAwaited(0)
	var asking sync.WaitGroup
	for _, ask := range asks {
		asking.Go(ask)
	}
	c.pause()
	c.await(asking.Wait)
}

func rankOf(s *slots.Succession) wire.Micros { return wire.Micros(s.Rank.UnixMicro()) }

// awaitHandOver passes over a former owner that is silent, as its clients do. What it runs once they have hung up yields to later writes.
func (s *Server) awaitHandOver(id shard.ID, succession *slots.Succession, former shard.NodeID) {
	owners := s.opts.Owners
	if !owners.Answers(former) {
		owners.Forget(id, succession, former)
		return
	}
	req := wire.Request{Verb: wire.HandOver, Shard: id, Since: rankOf(succession)}
	end := s.opts.Router.Do(s.ctx, &req, route.Plan{Node: former, Timeout: s.maxHandOverTime() + quietTime})
	if end.Err == nil && end.Response.Count == 0 && !owners.MapsMayBeOld(succession) {
		owners.Forget(id, succession, former)
	}
}
