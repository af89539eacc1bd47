package wire

import "github.com/cascade-kv/cascade/internal/shard"

// DatedProof is a Proof with what is certain about its
// moment if clocks stop (F4). Both times are on the sender's clock.
type DatedProof struct {
	Proof
	Anchor  shard.Instant // Read before that moment, or zero.
	Certain shard.Instant // Anchor, plus the time that is known to lie between.
}

// The times are close together, so their differences are short.
func (m *DatedProof) walk(c *codec) {
	m.Proof.walk(c)
	doubt, since := m.At.Sub(m.Certain), m.Certain.Sub(m.Anchor)
	number(c, &doubt)
	if number(c, &since); c.decoding {
		m.Certain = m.At.Add(-doubt)
		m.Anchor = m.Certain.Add(-since)
	}
}

// WantRound asks for a proof from a round that began after its arrival.
// An Echo comes just before that proof.
type WantRound struct{ Sent shard.Instant }

func (m *WantRound) walk(c *codec) { number(c, &m.Sent) }

// Echo says when a WantRound arrived, as a Pong does of a Ping.
type Echo struct {
	Asker shard.BootID
	Sent  shard.Instant // The request's, on the asker's clock.
	Read  shard.Instant // The sender's clock, read after the request arrived.
}

func (m *Echo) walk(c *codec) {
	number(c, &m.Asker)
	number(c, &m.Sent)
	number(c, &m.Read)
}

// DatedPong takes the place of Pong once the answerer has found that its clock stood still (F5).
// The two are one message, so that no reading of that clock arrives without the warning.
type DatedPong struct {
	Pong
	StoppedAt shard.Instant // When it last found that, on its own clock.
}

func (m *DatedPong) walk(c *codec) {
	m.Pong.walk(c)
	number(c, &m.StoppedAt)
}
