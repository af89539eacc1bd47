package wire

import "github.com/cascade-kv/cascade/internal/shard"

// Panel numbers a primary's sets of shards that the same followers witness.
type Panel uint32

// Poll asks a follower to sync its log, and to say which of a panel's commits it lacks (S13).
type Poll struct {
	Panel   Panel
	Sent    shard.Instant
	Commits []PolledCommit // Only of the shards that have one which is not yet witnessed.
}

// PolledCommit is one shard's part of a Poll.
type PolledCommit struct {
	Shard shard.ID
	Due   shard.Position
	// A follower that has seen more than these also sends a Deposition.
	Epoch shard.Epoch
	Known shard.Position
}

func (m *Poll) walk(c *codec) {
	number(c, &m.Panel)
	number(c, &m.Sent)
	list(c, &m.Commits, shard.MaxShards)
	for i := range m.Commits {
		one := &m.Commits[i]
		number(c, &one.Shard)
		number(c, &one.Due)
		number(c, &one.Epoch)
		number(c, &one.Known)
	}
	c.items += len(m.Commits)
}

// Polled answers a Poll. The sender has synced every commit of it, but for those of some shards.
type Polled struct {
	Asker   shard.BootID
	Panel   Panel
	Sent    shard.Instant // The Poll's.
	Lacking []shard.ID
}

func (m *Polled) walk(c *codec) {
	number(c, &m.Asker)
	number(c, &m.Panel)
	number(c, &m.Sent)
	list(c, &m.Lacking, shard.MaxShards)
	for i := range m.Lacking {
		number(c, &m.Lacking[i])
	}
	c.items += len(m.Lacking)
}
