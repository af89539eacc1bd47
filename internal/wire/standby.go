package wire

import "github.com/cascade-kv/cascade/internal/shard"

// Standby asks a node to be the sender's second source (T8). It is answered with Progress
// from then on, and takes the place of a feed with a lower ticket. An Attach takes its
// place in turn, and a Detach or a Decline ends it.
type Standby struct {
	Ticket Ticket
	Known  shard.Epoch // Of the newest config that the sender has.
}

func (m *Standby) walk(c *codec) {
	number(c, &m.Ticket)
	number(c, &m.Known)
}

// Progress says how far a standby has come.
type Progress struct {
	Ticket    Ticket
	Committed shard.Position
	Proven    shard.Instant // Of the sender's newest proof, on its clock. Most messages leave it zero.
}

func (m *Progress) walk(c *codec) {
	number(c, &m.Ticket)
	number(c, &m.Committed)
	number(c, &m.Proven)
}
