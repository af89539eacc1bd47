package peer

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A question that is only late must not be asked again: the answers to the repeats would make the asker
// later still. So a ping travels with each question, on the same lane. Once that has come back, the
// question was lost or its answer is not ready. A link thus has one set of repeats in flight, for all shards.

// Ask sends a question.
func (p *Peer) Ask(id shard.ID, m wire.Message) {
	p.Send(wire.Control, id, m)
	p.Ping()
}

// AskAgain repeats a question from a time, unless that or an earlier step's repeats are still on their
// way. All shards must repeat theirs in the same steps, which are this far apart.
func (p *Peer) AskAgain(id shard.ID, m wire.Message, first shard.Instant, every time.Duration) {
	if now := p.table.local.Now; p.answeredPing < first || p.answeredPing < p.repeatedAt && p.repeatedAt != now {
		p.Watch(every)
	} else {
		p.repeatedAt = now
		p.Ask(id, m)
	}
}
