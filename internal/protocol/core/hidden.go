package core

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Verdict is what a node can say of a config that the control store hides (S20).
type Verdict uint8

// The verdicts.
const (
	Abstains    Verdict = iota // It has seen a later config than the store answers with, and cannot tell which.
	Assents                    // It knows of no rival.
	Proves                     // No rival has taken effect.
	Contradicts                // It knows of a rival or of a later config, so the store has gone back.
)

// Judge gives the verdict on a hidden config. logged is the first entry of that config's epoch.
func (c *Core) Judge(stored shard.Stored, logged replica.FirstEntry) Verdict {
	hidden := stored.Hidden
	u := c.unit(hidden.Shard)
	if u == nil {
		return Assents
	}
	if c.seats[hidden.Shard].Begun == (shard.Beginning{Epoch: hidden.Epoch, Digest: hidden.Digest()}) && logged.Digest == 0 {
		logged = replica.FirstEntry{Digest: hidden.Digest(), Committed: true} // The log has dropped it since.
	}
	known, last := u.copy.Config(), u.copy.Last()
	seated := c.seats[hidden.Shard].MembersAt(hidden.Epoch)
	named := logged.Digest == hidden.Digest()
	loggedRival := logged.Digest != 0 && !named
	seatedRival := seated != nil && !slices.Equal(seated, hidden.Members)
	if u.copy.Highest() > hidden.Epoch || known.Rivals(hidden) || loggedRival || seatedRival {
		return Contradicts
	}
	primary := hidden.Primary()
	leads := known.Epoch == hidden.Epoch && primary == c.host.Self
	if c.host.TrustsDisks || leads || named && (logged.Committed || primary.Node == c.host.Self.Node) {
		return Proves
	}
	skipped := func(epoch shard.Epoch) bool { return stored.Config.Epoch < epoch && epoch < hidden.Epoch }
	identified := named || seated != nil && hidden.Generation.Continues(last)
	if skipped(known.Epoch) || skipped(last.Epoch) || last.Epoch >= hidden.Epoch && !identified {
		return Abstains
	}
	return Assents
}

// noteBeginnings puts the first entry of a new epoch into the seats, since the log may drop it before its config is settled.
func (c *Core) noteBeginnings(u *unit, applied []shard.Entry) {
	if len(applied) == 0 || applied[len(applied)-1].Epoch <= u.appliedEpoch {
		return
	}
	u.appliedEpoch = applied[len(applied)-1].Epoch
	first := applied[slices.IndexFunc(applied, func(e shard.Entry) bool { return e.Epoch == u.appliedEpoch })]
	if digest := first.ConfigDigest(); digest != 0 {
		seats := c.seats[u.copy.ID]
		seats.Begun = shard.Beginning{Epoch: first.Epoch, Digest: digest}
		c.seats[u.copy.ID], c.seatsSettled = seats, false
	}
}

// Assent returns what goes with the verdict Assents. It names the nodes that may know of a swap of
// the config that the store answers with, or of a later one.
func (c *Core) Assent(stored shard.Stored) shard.Assent {
	assent := shard.Assent{Emptied: !c.host.Witness.Intact()}
	if intent := c.host.Witness.Intent(stored.Config.Shard); intent.Epoch >= stored.Config.Epoch {
		assent.Named = intent.Nodes
	}
	return assent
}

// AwaitsAssents reports that a rival of a hidden config may have taken effect without these nodes' knowledge.
// listed is what the store gives for the witnesses of the config that it answers with.
func (c *Core) AwaitsAssents(stored shard.Stored, listed shard.Witnesses, assents shard.Assents) bool {
	u := c.unit(stored.Config.Shard)
	return u == nil || u.set.AwaitsAssents(stored, listed, assents)
}
