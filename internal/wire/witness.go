package wire

import "github.com/cascade-kv/cascade/internal/shard"

// Canvass asks a copy for its Deposition about the config of Intent.Epoch. If the intent
// names any node, the copy saves it before it answers (S10).
type Canvass struct {
	Sent   shard.Instant
	Intent shard.Intent
}

func (m *Canvass) walk(c *codec) {
	number(c, &m.Sent)
	c.intent(&m.Intent)
}

func (m *Canvass) walkOwn(c *codec) { number(c, &m.Intent.Epoch) }

// Testimony is what a copy says as a witness. It travels in a Deposition.
type Testimony struct {
	Asker     shard.BootID
	Sent      shard.Instant // The Canvass's, on the asker's clock.
	Intent    shard.Intent  // As saved. It is left out if it is older than the one asked about.
	Highest   shard.Epoch
	Committed shard.Position // Only as far as it is synced.
	Intact    bool           // The sender's copy has lost nothing since it last caught up.
	Swapping  bool           // It has proposed a swap, and has not learned the outcome.
	Restart   shard.Restart  // If so, the control store's last that it has heard of.
}

func (m *Testimony) walk(c *codec) {
	number(c, &m.Asker)
	number(c, &m.Sent)
	c.intent(&m.Intent)
	ownNumber(c, &m.Highest)
	ownNumber(c, &m.Committed)
	c.flag(&m.Intact)
	c.flag(&m.Swapping)
	text(c, &m.Restart)
}

func (m *Testimony) walkOwn(c *codec) {
	number(c, &m.Intent.Epoch)
	number(c, &m.Highest)
	number(c, &m.Committed)
}

// Claim is a Canvass that names nodes. It lets the proposer take its intent back.
type Claim struct {
	Canvass
	Revised   shard.Instant // It rises whenever the intent or Withdrawn changes.
	Withdrawn bool          // No swap was sent, and none will be until a later claim has its witnesses.
}

func (m *Claim) walk(c *codec) {
	m.Canvass.walk(c)
	number(c, &m.Revised)
	c.flag(&m.Withdrawn)
	c.roster(&m.Intent.Roster)
}

// Deposition answers a Canvass or a Claim.
type Deposition struct {
	Testimony
	Revised   shard.Instant  // Of the asker's latest Claim that has arrived.
	Withdrawn []shard.NodeID // Those of the intent that only withdrawn claims name.
	// Broken says that the sender cannot show that its disk has not gone back. Only a FullDeposition carries it.
	Broken bool
}

func (m *Deposition) walk(c *codec) {
	m.Testimony.walk(c)
	number(c, &m.Revised)
	c.intentNodes(&m.Withdrawn)
	c.roster(&m.Intent.Roster)
}

// FullDeposition is a Deposition with all of its fields.
type FullDeposition struct{ Deposition }

func (m *FullDeposition) walk(c *codec) {
	m.Deposition.walk(c)
	c.flag(&m.Broken)
	c.plans(&m.Intent.Plans)
}

// FullClaim is a Claim with its intent's plans.
type FullClaim struct{ Claim }

func (m *FullClaim) walk(c *codec) {
	m.Claim.walk(c)
	c.plans(&m.Intent.Plans)
}

func (c *codec) plans(v *shard.Plans) {
	if c.decoding {
		*v = nil
	}
	list(c, v, shard.MaxIntentNodes)
	for i := range *v {
		plan := &(*v)[i]
		text(c, &plan.By)
		c.intentNodes(&plan.Drops)
		number(c, &plan.Witnesses)
	}
}

// roster is not a part of intent, since a Canvass has none.
func (c *codec) roster(v *shard.Roster) {
	number(c, &v.Layout)
	c.intentNodes(&v.Nodes)
}

func (c *codec) intent(v *shard.Intent) {
	ownNumber(c, &v.Epoch)
	number(c, &v.Lacked)
	c.intentNodes(&v.Nodes)
}

func (c *codec) intentNodes(v *[]shard.NodeID) {
	if c.decoding {
		*v = nil // Intents are kept, so their memory is never reused.
	}
	list(c, v, shard.MaxIntentNodes)
	for i := range *v {
		text(c, &(*v)[i])
	}
}
