package route

import (
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A read whose reader keeps it in line looks for a node that serves. Nodes of a kind tend to start together,
// so one stands for all. Each kind gets one dial at once, which costs no handshake if that node is starting too.
// After that, other regions and the members take turns, at the pace of spare dials.
//
// A line that moves should soon let the client in, and then only the members have no line. So for
// stallFor, a read in such a line gets only that pace, and keeps off the members.

// kind is what a node is to a reader. A read tries the kinds in this order.
type kind int

const (
	nearKind kind = iota
	farKind
	memberKind
	kinds
)

func (r *Router) othersByKind(g *group) (others [kinds][]*peer) {
	for _, p := range g.order {
		k := nearKind
		if p.memberships > 0 && g.reader.memberships == 0 {
			k = memberKind
		} else if p.Region != g.reader.Region {
			k = farKind
		}
		if p != g.reader && !r.Layout().Newcomers[p.ID] {
			others[k] = append(others[k], p)
		}
	}
	return others
}

// pastLine returns the node for the next attempt of a read whose reader is in line, or nil. It dials that node
// itself, so the search goes on even when the budget has no room for the attempt.
func (r *Router) pastLine(c *call, g *group, now shard.Instant) *peer {
	var (
		joined  = g.reader.conn.noticedAt
		stuck   = g.reader.conn.notice == link.Closed || now.Sub(joined) > stallFor
		others  = r.othersByKind(g)
		awaited bool          // A follower may yet answer.
		due     *peer         // The next to dial.
		dueFrom shard.Instant // When its kind last had a turn.
	)
	for k := nearKind; k < memberKind || k == memberKind && stuck && !awaited; k++ {
		var next *peer
		var turn shard.Instant
		for _, p := range others[k] {
			switch turn = max(turn, p.engagedAt()); {
			case p.inLine():
				turn = max(turn, joined)
			case p.conn != nil && p.failed(now):
			case c.tried(p):
				awaited = awaited || c.open(p) != nil
			case p.conn != nil:
				return p
			case next == nil || p.engagedAt() < next.engagedAt():
				next = p
			}
		}
		if next != nil && (due == nil || dueFrom >= joined && (k == farKind || turn < dueFrom)) {
			due, dueFrom = next, turn
		}
	}
	if first := stuck && dueFrom < joined; due == nil || !first && !r.mayDial(due, now) {
		return nil
	}
	r.connect(due, now)
	due.triedAt = now
	return due
}
