package peer

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A lane counts as held once more than heldKnocks in a row have had no answer.
const heldKnocks = 4

// knocking tries this node's Live lanes, which a leaf needs only once it is asked to replace a member.
// It informs operators, and decides nothing in the protocol. See journal/bugs/held-links-pass-for-healthy.md.
type knocking struct {
	at         shard.Instant
	usual      *Peer // May be nil.
	unanswered int
}

// Knock tries the lane to one peer that answers pings, if that is due. It keeps to that peer, so that it
// seldom opens a connection. After a miss it tries a second too, since the first may be at fault.
func (t *Table) Knock() {
	k, local := &t.knocking, t.local
	if local.Now.Sub(k.at) < knockEvery {
		return
	}
	if k.at = local.Now; k.usual == nil || !k.usual.Answers(forgetAfter) {
		k.usual = t.lastToAnswer(forgetAfter, nil)
	}
	if k.usual == nil {
		k.unanswered = 0 // A silence of all lanes shows in other ways.
		return
	}
	k.usual.Send(wire.Live, 0, &wire.Knock{})
	if k.unanswered++; k.unanswered == 1 {
		return
	}
	if second := t.lastToAnswer(shard.MaxAge, k.usual); second != nil {
		second.Send(wire.Live, 0, &wire.Knock{})
	}
}

// lastToAnswer returns nil if no other peer has answered within that time.
func (t *Table) lastToAnswer(within time.Duration, except *Peer) (last *Peer) {
	for _, p := range t.all {
		if p != except && p.Answers(within) && (last == nil || p.answeredAt > last.answeredAt) {
			last = p
		}
	}
	return last
}

// OnKnock answers on the lane that pings take.
func (p *Peer) OnKnock() { p.Send(wire.Control, 0, &wire.KnockHeard{}) }

// OnKnockHeard takes an answer however late, since a busy lane is not a broken one.
func (t *Table) OnKnockHeard() { t.knocking.unanswered = 0 }

// Held reports that this node's pings are answered, while nothing that it sends on a Live lane arrives.
func (t *Table) Held() bool { return t.knocking.unanswered > heldKnocks }
