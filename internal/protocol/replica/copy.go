package replica

import (
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Copy is one shard on one node.
type Copy struct {
	ID     shard.ID
	Proofs freshness.Ledger
	// OnApplied is told of the entries that steps have committed, once they count as applied.
	OnApplied func([]shard.Entry)

	host    *Host
	config  shard.Config
	listed  shard.BootID // This node's boot in config, or zero.
	highest shard.Epoch  // Seen in a message, a config or the log (S3).

	// The end of the log stays in memory until it is applied and forwarded.
	// Invariant: base <= applied <= handed <= committed <= Last, and tail follows base.
	base      shard.Point
	tail      []shard.Entry
	applied   shard.Position
	handed    shard.Position // The Applier has the entries from applied up to here.
	committed shard.Point
	// lent is the first position whose bytes may still be a frame's, or zero. Most
	// entries are forgotten within their step, and so are never copied.
	lent shard.Position

	openChanges, longChanges int32 // Those that the Applier has.
	handedNow                bool  // One is from this step.

	shared *freshness.Proof // Set while it rests.
	// wokeWith is the date of that proof, in the step that ends the rest. Readers still go by the shared one.
	wokeWith freshness.Date

	standstill *Standstill
	unapplied  unapplied // As of the last one that it was offered.

	need      Need           // Of the last snapshot.
	cheapTail shard.Position // See SetCheapTail.

	changed  bool
	fetching bool // A snapshot is on its way. The copy does not change meanwhile.
	tainted  bool // It holds a committed entry that another copy contradicts.
}

// Config returns the newest config known. Its epoch is zero if there is none.
func (c *Copy) Config() shard.Config { return c.config }

// Adopt takes a config if it is newer, and reports whether it was.
func (c *Copy) Adopt(config shard.Config) bool {
	if config.Epoch <= c.config.Epoch || config.Shard != c.ID || len(config.Members) < shard.MinSet {
		return false
	}
	own, _ := config.Listed(c.host.Self.Node)
	c.config, c.listed = config, own.Boot
	c.See(config.Epoch)
	// A renewal's start keeps the epoch of the entry before it, which may be older than the last config.
	g := c.committed.Position.Generation()
	atStart := g.Renewed() && c.committed == g.RenewedAt(c.committed)
	if config.Epoch > c.committed.Epoch && config.Generation < g && !atStart {
		c.Taint("", "its shard has gone on in an earlier generation")
	}
	return true
}

// Inform sends the config to a peer that knows only an older epoch.
func (c *Copy) Inform(p *peer.Peer, lane wire.Lane, known shard.Epoch) {
	if known < c.config.Epoch {
		p.Send(lane, c.ID, &wire.Announce{Config: c.config})
	}
}

// See notes that an epoch exists.
func (c *Copy) See(epoch shard.Epoch) {
	if epoch > c.highest {
		c.highest = epoch
		c.Withhold(false)
	}
}

// Highest returns the highest epoch seen.
func (c *Copy) Highest() shard.Epoch { return c.highest }

// IsMember reports whether the newest config known lists this run of the node.
func (c *Copy) IsMember() bool { return c.listed != 0 && c.listed == c.host.Self.Boot }

// Frozen reports that the copy is being replaced, and takes no entries.
func (c *Copy) Frozen() bool { return c.fetching || c.tainted }

// Tainted reports that the copy must not be read, or passed on.
func (c *Copy) Tainted() bool { return c.tainted }

// Warm is a hint that the copy is about to take an entry or a proof.
func (c *Copy) Warm() {
	prefetch.Room(c.tail, 1)
	c.Proofs.Warm()
}

// Touch puts the copy on its host's list of changed copies.
func (c *Copy) Touch() {
	if !c.changed {
		c.changed = true
		c.host.Changed = append(c.host.Changed, c)
	}
}

// Finish ends a step's changes. It applies what is committed and tells readers of it, unless the Applier will.
func (c *Copy) Finish() {
	if !c.handedNow {
		c.OnApplied(c.apply())
		c.publish()
	}
	c.changed, c.handedNow = false, false
	c.wokeWith = freshness.Date{}
}

func (c *Copy) publish() {
	if c.host.Err != nil {
		return
	}
	c.host.Observer.Readable(c.ID, c.applied, c.Date())
	c.publishStandstill()
}

// Prove takes a proof, with its time already on this node's clock.
func (c *Copy) Prove(p freshness.Proof) {
	if !c.tainted {
		c.Proofs.Add(p)
		c.countProofs()
	}
}

// countProofs counts the proofs that the commit position has reached. Readers
// learn of them only after the entries are applied (F3).
func (c *Copy) countProofs() {
	if !c.Proofs.Reach(c.committed.Position) {
		return
	}
	c.Touch()
	if !c.Contains(c.Proofs.Newest().Point) {
		c.Taint("", "a proof names a different entry")
	}
}

// Proven returns the time of the newest proof that counts, or zero.
func (c *Copy) Proven() shard.Instant { return c.newestProof().At }

// Date returns what is certain about that time (F4). It has no anchor if nothing is, or if
// the node's own clock seems to have stopped since (F5).
func (c *Copy) Date() freshness.Date {
	if date := c.newestProof().Date; date.Anchor != 0 && date.Anchor >= c.host.SteadySince() {
		return date
	}
	return freshness.Date{At: c.Proven()}
}

// Anchor returns a time that came before the newest proof, whatever the node's clock has done since.
func (c *Copy) Anchor() shard.Instant { return c.newestProof().Date.Anchor }

// Want notes that somebody waits for a proof from at or later.
func (c *Copy) Want(at shard.Instant) {
	c.Proofs.Want(at)
	c.Touch()
}
