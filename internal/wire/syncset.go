package wire

import "github.com/cascade-kv/cascade/internal/shard"

// Attempt counts the times that a primary went back in a member's log, so that
// it can ignore rejections of what it sent before.
type Attempt uint32

// Append carries a primary's entries, commit position and rounds (S2, F1).
//
// One with no Epoch is from no primary. Without entries it asks a follower for those after Prev, and with entries
// it is the answer (S10). A release that knows neither rejects them as outdated.
type Append struct {
	To      shard.BootID
	Epoch   shard.Epoch
	Attempt Attempt
	Prev    shard.Point
	Commit  shard.Position
	Round   shard.Instant // If not zero, the receiver answers at once.
	Entries []shard.Entry
}

func (m *Append) walk(c *codec) {
	number(c, &m.To)
	number(c, &m.Epoch)
	number(c, &m.Attempt)
	c.point(&m.Prev)
	number(c, &m.Commit)
	number(c, &m.Round)
	c.entries(&m.Entries)
}

// Ack says that the sender accepts the primary of Epoch, has fsynced its log up
// to Synced, and has heard Round (S3, F1).
type Ack struct {
	Epoch  shard.Epoch
	Known  shard.Epoch // Of the newest config that the sender has.
	Synced shard.Point
	Round  shard.Instant
	// Backlogged says that the sender's disk is behind. It cannot stop its feed, so only
	// the primary can bound its memory.
	Backlogged bool
	Space      Space // Of the sender's disk.
}

func (m *Ack) walk(c *codec) {
	number(c, &m.Epoch)
	number(c, &m.Known)
	c.point(&m.Synced)
	number(c, &m.Round)
	c.pressure(&m.Backlogged, &m.Space)
}

// Reject refuses an Append, for its epoch or because its Prev does not match.
type Reject struct {
	Highest   shard.Epoch // The highest epoch that the sender has seen.
	Attempt   Attempt
	Committed shard.Point // Where the primary can start again.
}

func (m *Reject) walk(c *codec) {
	number(c, &m.Highest)
	number(c, &m.Attempt)
	c.point(&m.Committed)
}

// Reinstall tells a member or joiner that the primary's log starts after its
// own ends, so that it needs a snapshot at or above Base.
type Reinstall struct{ Base shard.Position }

func (m *Reinstall) walk(c *codec) { number(c, &m.Base) }

// Suspect tells the other secondary that the sender has lost the primary of
// Epoch, and asks for its Opinion.
type Suspect struct{ Epoch shard.Epoch }

func (m *Suspect) walk(c *codec) { number(c, &m.Epoch) }

// Opinion answers a Suspect.
type Opinion struct {
	Epoch shard.Epoch
	Lost  bool
}

func (m *Opinion) walk(c *codec) {
	number(c, &m.Epoch)
	c.flag(&m.Lost)
}

// Handover asks a secondary to take over from the primary of Epoch (S7).
type Handover struct {
	Epoch shard.Epoch
	Slow  bool // The primary should leave the sync set too.
}

func (m *Handover) walk(c *codec) {
	number(c, &m.Epoch)
	c.flag(&m.Slow)
}

// Inquiry asks what a copy holds, on behalf of a restarted member of Config (S9).
type Inquiry struct{ Config shard.Config }

func (m *Inquiry) walk(c *codec) { c.config(&m.Config) }

func (m *Inquiry) walkOwn(c *codec) { c.ownOfConfig(&m.Config) }

// Report answers an Inquiry about the config of Epoch.
type Report struct {
	Epoch shard.Epoch
	// Verified says that the sender's disk is the one that its listed boot wrote. One
	// that is not listed sets it if its folder has lost nothing since it last caught up.
	Verified  bool
	Last      shard.Point
	Committed shard.Point
}

func (m *Report) walk(c *codec) {
	number(c, &m.Epoch)
	c.flag(&m.Verified)
	c.point(&m.Last)
	c.point(&m.Committed)
}
