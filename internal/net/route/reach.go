package route

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file is the forwarder's side of finding the way.

const (
	// When the members do not answer, an inquiry asks a follower in each other region, within these bounds.
	leastOutsiders = 2
	mostOutsiders  = 8
)

// openMembers keeps a forwarder connected to the secondaries too, so that a takeover
// waits for no handshake.
func (r *Router) openMembers(id shard.ID, now shard.Instant) {
	for _, p := range r.members(id) {
		if p.conn == nil {
			r.connect(p, now)
		}
	}
}

// forwardsAsUsual reports that clients choose this node while all is well. A crowd that searches
// tries every follower, and a bundle from each would bury the members while they recover.
func (r *Router) forwardsAsUsual() bool {
	layout := r.Layout()
	group := layout.GroupOf(r.opts.Self)
	if group < 0 {
		return false
	}
	order, active := layout.Forwarders(group, r.opts.Region)
	place := slices.Index(order, r.opts.Self)
	return place >= 0 && (place < active || !slices.ContainsFunc(r.peersOf(order[:place]), r.mayForward))
}

// roster names a sync set's nodes. The shards that share one share their inquiries.
type roster string

func rosterOf(config shard.Config) roster {
	var nodes []shard.NodeID
	for _, m := range config.Members {
		nodes = append(nodes, m.Node)
	}
	return roster(fmt.Sprint(nodes))
}

// verdict is what a forwarder tells its clients.
type verdict struct {
	outlook wire.Outlook
	via     shard.NodeID
}

// inquiry finds out, once for all of a forwarder's clients, whether the fault is its own.
type inquiry struct {
	verdict // The last inquiry's, until this one ends.
	began   shard.Instant
	open    int // Questions.
	heard   []*peer
	fresh   []*peer // The copies that have proved that the primary leads.
	called  []*peer // The followers that were asked.
}

// Outlook answers a wire.Reach from what the forwarder knows, and starts an inquiry if one is due.
func (r *Router) Outlook(id shard.ID) (_ wire.Outlook, via shard.NodeID, _ shard.Config) {
	r.mu.Lock()
	defer r.unlock()
	now, config := r.now(), r.syncSets[id]
	if now.Sub(r.gates[id].deliveredAt) < slowWrite {
		return wire.Reached, "", config
	}
	q := r.inquiries[rosterOf(config)]
	if q == nil {
		q = r.inquire(id, &inquiry{verdict: verdict{outlook: wire.Stalled}}, now)
	} else if q.open == 0 && now.Sub(q.began) >= answerWithin {
		q = r.inquire(id, q, now)
	}
	if p := r.primary(id); p != nil && now.Sub(p.deliveredAt) < troubledAfter || q.outlook == wire.Stalled && r.onlySlow(id, now) {
		return wire.Reached, "", config
	}
	return q.outlook, q.via, config
}

// onlySlow reports that within forwardFor the primary has delivered, or has had writes while every member answered.
// To call that a stall would send the crowd to members that are short of time. Clients sit out a stall for longer anyway.
func (r *Router) onlySlow(id shard.ID, now shard.Instant) bool {
	silent := func(p *peer) bool { return p.conn == nil || now.Sub(p.conn.lastSign()) >= forwardFor }
	primary := r.primary(id)
	if primary == nil {
		return false
	}
	return now.Sub(primary.deliveredAt) < forwardFor || primary.owesSince != 0 && !slices.ContainsFunc(r.members(id), silent)
}

func (r *Router) inquire(id shard.ID, last *inquiry, now shard.Instant) *inquiry {
	q, name, members, primary := &inquiry{verdict: last.verdict, began: now, open: 1}, rosterOf(r.syncSets[id]), r.members(id), r.primary(id)
	r.inquiries[name] = q
	answered := func() {
		if q.open--; q.open > 0 {
			return
		}
		for _, p := range members { // One that is only busy answers other calls meanwhile.
			if p.conn != nil && p.conn.lastSign() > now {
				q.heard = append(q.heard, p)
			}
		}
		q.verdict = verdict{outlook: q.conclude(members, primary, r.opts.Region)}
		if q.outlook == wire.CutOff && r.crowded(r.now()) {
			q.outlook = wire.Stalled
		}
		if better := r.fitToForward(q.fresh); q.outlook == wire.CutOff && len(better) > 0 {
			q.via = slices.MinFunc(better, byDistance).ID
		}
		for _, p := range last.called {
			if !slices.Contains(q.called, p) {
				r.hangUp(p)
			}
		}
		time.AfterFunc(inquiryFor, func() {
			r.mu.Lock()
			defer r.unlock()
			if r.inquiries[name] == q {
				delete(r.inquiries, name)
				for _, p := range q.called { // Until now, the next inquiry could have used them.
					r.hangUp(p)
				}
			}
		})
	}
	for _, p := range members {
		r.consult(q, id, p, now, answered)
	}
	// Members that run answer at once, so the others need not wait for the inquiry's end.
	time.AfterFunc(slowWrite+farthest(members), func() {
		r.mu.Lock()
		defer r.unlock()
		if len(q.heard) < len(members) && !q.heardOutside(r.opts.Region, primary) {
			q.called = r.outsiders(id, r.now())
		}
		for _, p := range q.called {
			r.consult(q, id, p, r.now(), answered)
		}
		answered()
	})
	return q
}

func farthest(peers []*peer) (distance time.Duration) {
	for _, p := range peers {
		distance = max(distance, p.distance)
	}
	return distance
}

// consult asks p for its config, and for a read that only a primary which leads can prove.
// So a forwarder also learns of a takeover when its tree is cut.
func (r *Router) consult(q *inquiry, id shard.ID, p *peer, now shard.Instant, answered func()) {
	within, known := inquiryFor+p.distance, r.syncSets[id]
	if p.conn == nil {
		within += dialTrips * p.distance
	}
	q.open += 2
	r.askWithin(&wire.Request{Verb: wire.Locate, Shard: id}, p, within, now, func(result *Result) {
		if result.Err == nil {
			q.heard = append(q.heard, p)
		}
		if result.Err == nil && result.Response.Config.Epoch > known.Epoch {
			r.locateAll(rosterOf(known), p, r.now())
		}
		answered()
	})
	read := &wire.Request{Verb: wire.Get, Shard: id, Keys: [][]byte{r.KeyIn(id)}}
	r.askWithin(read, p, within, now, func(result *Result) {
		if result.Err == nil {
			q.fresh = append(q.fresh, p)
		}
		answered()
	})
}

// locateAll asks p about every shard that still has an outdated roster.
func (r *Router) locateAll(outdated roster, p *peer, now shard.Instant) {
	for id, config := range r.syncSets {
		if rosterOf(config) == outdated {
			r.ask(&wire.Request{Verb: wire.Locate, Shard: shard.ID(id)}, p, now, func(*Result) {})
		}
	}
}

// outsiders returns followers that the forwarder's own fault is least likely to touch.
func (r *Router) outsiders(id shard.ID, now shard.Instant) (chosen []*peer) {
	f := r.forwardersOf(id)
	others := r.fitToForward(f.far)
	if len(others) == 0 {
		others = slices.DeleteFunc(r.fitToForward(f.near), func(p *peer) bool { return p.ID == r.opts.Self })
	}
	for _, p := range others {
		if !p.failed(now) && !inRegionOf(chosen, p) && len(chosen) < mostOutsiders-1 {
			chosen = append(chosen, p)
		}
	}
	// One more is drawn, so that in time every follower is asked.
	others = slices.DeleteFunc(others, func(p *peer) bool { return slices.Contains(chosen, p) })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(chosen, others[:min(len(others), max(1, leastOutsiders-len(chosen)))]...)
}

// inRegionOf reports that one of the peers is in p's region.
func inRegionOf(peers []*peer, p *peer) bool {
	return slices.ContainsFunc(peers, func(q *peer) bool { return q.Region == p.Region })
}

// heardOutside reports an answer from another region, other than the primary's own.
func (q *inquiry) heardOutside(home shard.Region, primary *peer) bool {
	return slices.ContainsFunc(q.heard, func(p *peer) bool { return p != primary && p.Region != home })
}

func (q *inquiry) conclude(members []*peer, primary *peer, home shard.Region) wire.Outlook {
	heard := func(p *peer) bool { return slices.Contains(q.heard, p) }
	switch {
	case q.fresh != nil && !heard(primary):
	case q.fresh != nil:
		return wire.Stalled
	case !slices.ContainsFunc(members, func(p *peer) bool { return !heard(p) }):
		return wire.Reached
	case q.heardOutside(home, primary) || slices.ContainsFunc(q.called, heard):
		return wire.Stalled
	}
	return wire.CutOff
}
