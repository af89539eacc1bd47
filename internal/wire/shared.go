package wire

import "github.com/cascade-kv/cascade/internal/shard"

// Revision orders the states of a list of shards. It only rises, and zero is the empty list.
type Revision uint64

// Digest stands for all that such a list holds.
type Digest uint64

// Listed is one shard's entry in a list. The zero point takes the shard off it.
type Listed struct {
	Shard shard.ID
	Point shard.Point
}

// Changes brings a list from any revision between From and To up to To.
type Changes struct {
	From, To Revision
	Digest   Digest // Of the whole list at To.
	Entries  []Listed
}

func (m *Changes) walk(c *codec) {
	number(c, &m.From)
	number(c, &m.To)
	number(c, &m.Digest)
	list(c, &m.Entries, shard.MaxShards)
	for i := range m.Entries {
		number(c, &m.Entries[i].Shard)
		c.point(&m.Entries[i].Point)
	}
	c.items += len(m.Entries)
}

// SharedRound is one round for all the shards that the sender leads, and the receiver is a secondary of (F6).
type SharedRound struct {
	Sent  shard.Instant
	Known Revision // Of the receiver's epochs.
}

func (m *SharedRound) walk(c *codec) {
	number(c, &m.Sent)
	number(c, &m.Known)
}

// SharedAck answers a SharedRound. It accepts the asker in each shard for which it has seen no later epoch.
type SharedAck struct {
	Asker  shard.BootID
	Sent   shard.Instant // The round's.
	Epochs Changes       // Each point has only an epoch: the highest seen.
}

func (m *SharedAck) walk(c *codec) {
	number(c, &m.Asker)
	number(c, &m.Sent)
	m.Epochs.walk(c)
}

// SharedProof stands for a DatedProof of each shard in a list, at its listed point. It is
// addressed to their sentry, and takes that shard's way down the tree.
type SharedProof struct {
	Epoch               shard.Epoch // The sentry's.
	At, Anchor, Certain shard.Instant
	Points              Changes
}

func (m *SharedProof) walk(c *codec) {
	number(c, &m.Epoch)
	number(c, &m.At)
	number(c, &m.Anchor)
	number(c, &m.Certain)
	m.Points.walk(c)
}

// WantChanges answers a SharedProof whose changes begin after the revision that the sender has.
type WantChanges struct{ Known Revision }

func (m *WantChanges) walk(c *codec) { number(c, &m.Known) }
