package core

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/credit"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/protocol/tree"
	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Options are a Core's settings.
type Options struct {
	World   replica.World
	Self    shard.Member // The boot must already be recorded in World.Boots.
	Layout  *placement.Layout
	Level   shard.Level   // See Core.RaiseLevel.
	Floor   shard.Epoch   // See Core.Seal.
	Release time.Duration // See tree.DefaultRelease.

	Seats map[shard.ID]shard.Seats // As Core.Seats last gave them.

	Disposal Disposal
	Stored   []shard.ID // The shards that the disk holds, whatever the layout says.

	WriteMemory writes.Memory
	ManyEntries int // See replica.DefaultManyEntries.
	SmallCohort int // See syncset.DefaultSmallCohort.

	// Adopted, if set, is told each config that a copy takes. It must not call back.
	Adopted func(shard.Config)
}

// Core is one run of one node.
type Core struct {
	host  *replica.Host
	sets  *syncset.Node
	trees *tree.Node
	byID  []*unit // Nil where the node has no copy.
	units []*unit
	awake []*unit // Those that do not rest.
	camps []*camp

	called    []*unit // In line to wake.
	wakesLeft int     // In this tick.

	adopted func(shard.Config) // May be nil.

	boot         shard.BootID // That the units were last configured for.
	tickAt       shard.Instant
	respiteUntil shard.Instant // No tick begins before it.
	tickTook     time.Duration // Lately.
	ticked       bool
	tickPutOff   bool // In this step.
	ticks        int
	reread       reread
	scratch      scratch
	feeder       feeder
	lookouts     lookouts
	seatsSettled bool
	seats        map[shard.ID]shard.Seats

	synced     replica.Mark
	proven     bool         // Every copy has had a proof from after host.BootedAt.
	provenMark replica.Mark // Where the log ended then.

	absencesCleared int // See Sure.

	kept     []shard.ID // By the layout, in order.
	disposal Disposal
	erasures []erasure
	askedAt  shard.Instant // When surplus copies last asked for their release.
	asks     uint64
}

// unit is everything that the node does for one shard.
type unit struct {
	copy    *replica.Copy
	set     *syncset.Set
	branch  *tree.Branch
	member  bool // As of its last config. Only warming goes by this.
	surplus bool // The layout no longer has it here.
	// givenUpAt is where its log ended at Core.GiveUp, or zero.
	givenUpAt shard.Position

	camp      *camp // The last whose proof spoke of it.
	resting   bool  // In that one.
	steady    bool  // Beside that one's sentry, at its last tick.
	call      call
	layoutDue bool  // It has rested through a change.
	guards    *camp // Set while it is a sentry.
	tickedAt  shard.Instant

	appliedEpoch shard.Epoch // See noteBeginnings.
	openedAt     shard.Instant
	proofBoot    shard.BootID // See syncProof.
	proofMark    replica.Mark
	sealedEnd    logEnd // See syncIfSealed.
}

// New replays the log, and returns a Core in its first step. Call End next.
func New(o Options, now shard.Instant, wall shard.WallTime) *Core {
	host := &replica.Host{World: o.World, Local: peer.Local{Self: o.Self, Now: now, AwokeAt: now, Level: o.Level.Number()}, BootedAt: now, Wall: wall, Floor: o.Floor}
	host.Layout, host.Peers = o.Layout, peer.NewTable(&host.Local, o.World.Network)
	host.TrustsDisks = o.Layout.TrustsDisks()
	host.SmallCohort = cmp.Or(o.SmallCohort, syncset.DefaultSmallCohort)
	host.ManyEntries = cmp.Or(o.ManyEntries, replica.DefaultManyEntries)
	c := &Core{
		host: host, sets: syncset.NewNode(host, o.WriteMemory),
		trees: tree.NewNode(host, o.Release),
		byID:  make([]*unit, o.Layout.Shards()), boot: o.Self.Boot, disposal: o.Disposal,
		adopted: o.Adopted, seats: map[shard.ID]shard.Seats{},
	}
	maps.Copy(c.seats, o.Seats)
	c.fitLayout()
	for _, id := range o.Stored {
		c.open(id)
	}
	return c
}

// Self returns the node's name and boot. The boot changes if damage is found.
func (c *Core) Self() shard.Member { return c.host.Self }

// Level returns the cluster's feature level, as far as the node knows.
func (c *Core) Level() shard.Level { return c.host.Level }

// RaiseLevel takes a feature level that the node's folder has saved.
func (c *Core) RaiseLevel(level shard.Level) { c.host.Level = max(c.host.Level, level) }

// Deliver takes a frame from another node. Its bytes must not change until the step ends.
func (c *Core) Deliver(from shard.NodeID, frame []byte) error {
	if _, known := c.host.Layout.Node(from); !known || from == c.host.Self.Node {
		return nil // Its layout is newer. It tries again.
	}
	p, s := c.host.Peers.Get(from), &c.scratch
	d := &s.decoder
	if d.Reset(frame); d.Err() == nil {
		p.Heard(d.From)
	}
	if p == c.feeder.parent {
		c.feeder.frames++
	}
	leaving := p.Leaving()
	for s.messages = d.Batch(s.messages, maxWarmMessages); len(s.messages) > 0; s.messages = d.Batch(s.messages, maxWarmMessages) {
		c.warmUnits(s.messages)
		for i := 0; i < len(s.messages) && c.host.Err == nil; i++ {
			c.handle(p, s.messages[i])
		}
	}
	if p.Leaving() != leaving {
		c.sets.ReviewSoon()
	}
	if err := d.Err(); err != nil {
		return fmt.Errorf("frame from %s: %w", from, err)
	}
	return nil
}

func (c *Core) handle(from *peer.Peer, a wire.Addressed) {
	c.feeder.note(a.Message)
	switch m := a.Message.(type) {
	case *wire.Ping:
		from.OnPing(m)
		c.tellTime(from, m)
	case *wire.LateFollowers:
		from.Below.LateFollowers = *m
	case *wire.Silence:
		from.OnSilence(m)
	case *wire.Knock:
		from.OnKnock()
	case *wire.KnockHeard:
		c.host.Peers.OnKnockHeard()
	case *wire.Padding:
		from.OnPadding(m)
	case *wire.TimeOfDay:
		c.onTime(from, m)
	case *wire.Pong:
		c.onPong(from, m)
	case *wire.DatedPong:
		from.Stopped(m.StoppedAt)
		c.onPong(from, &m.Pong)
	case *wire.Poll:
		c.sets.OnPoll(from, m, c.setOf)
	case *wire.Polled:
		c.sets.OnPolled(from, m)
	case *wire.SharedRound:
		c.onSharedRound(from, m)
	case *wire.SharedAck:
		c.onSharedAck(from, m)
	case *wire.SharedProof:
		c.onSharedProof(from, a.Shard, m)
		c.noticeNewBoot()
	case *wire.WantChanges:
		c.onWantChanges(from, a.Shard, m)
	case *wire.Announce:
		if u := c.unit(m.Config.Shard); u != nil && !u.set.Premature(from, m.Config) {
			c.Adopt(m.Config)
		}
	default:
		c.dispatch(from, a.Shard, m)
	}
}

func (c *Core) onPong(from *peer.Peer, m *wire.Pong) {
	c.compareClocks(from, m)
	from.OnPong(m)
	c.sets.OnPong(from)
	c.sight(from, m)
}

func (c *Core) dispatch(from *peer.Peer, id shard.ID, m wire.Message) {
	if inquiry, ok := m.(*wire.Inquiry); ok {
		c.openIfMember(inquiry.Config)
		c.Adopt(inquiry.Config)
	}
	u := c.woken(id)
	if u == nil {
		return
	}
	if !u.set.Handle(from, m) {
		u.branch.Handle(from, m)
	}
	if proof, ok := m.(*wire.DatedProof); ok && u.unwanted() && !u.copy.Fetching() {
		c.considerRelease(u, from, proof)
	}
	c.noticeNewBoot()
}

// unit looks up a shard that another node named. It returns nil if there is no copy here.
func (c *Core) unit(id shard.ID) *unit {
	if int(id) >= len(c.byID) {
		return nil
	}
	return c.byID[id]
}

func (c *Core) setOf(id shard.ID) *syncset.Set {
	if u := c.unit(id); u != nil {
		return u.set
	}
	return nil
}

// noticeNewBoot ends every role once damage has made the node draw a new boot.
func (c *Core) noticeNewBoot() {
	if c.boot == c.host.Self.Boot {
		return
	}
	c.boot, c.host.BootedAt, c.proven = c.host.Self.Boot, c.host.Now, false
	c.strikeAll()
	for _, u := range c.units {
		u.reconfigure()
	}
}

func (u *unit) reconfigure() {
	u.member, u.steady = u.copy.IsMember(), false
	u.set.Reconfigure()
	u.branch.Reconfigure()
	u.branch.Review()
}

// StoreAnswered takes the control store's answer to a read or a swap.
func (c *Core) StoreAnswered(config shard.Config) {
	c.host.StoreHeardAt = c.host.Now
	c.adopt(config)
}

// Adopt takes a config that the control store held at some time.
func (c *Core) Adopt(config shard.Config) {
	if u := c.unit(config.Shard); u != nil && u.set.Doubts(config) {
		c.wake(u)
		u.copy.See(config.Epoch) // So it asks the store.
		return
	}
	c.adopt(config)
}

func (c *Core) adopt(config shard.Config) {
	u := c.unit(config.Shard)
	if u == nil || config.Epoch < c.host.Floor || config.Epoch <= u.copy.Config().Epoch {
		return
	}
	c.wake(u)
	if c.strike(u); u.copy.Adopt(config) {
		c.seats[config.Shard], c.seatsSettled = c.seats[config.Shard].With(config), false
		if u.reconfigure(); c.adopted != nil {
			c.adopted(config)
		}
	}
}

// Closed reports that a connection to a node was closed or refused.
func (c *Core) Closed(node shard.NodeID) {
	p := c.host.Peers.Get(node)
	news := !p.Down()
	if p.Closed(); news {
		c.sets.ReviewSoon()
	}
}

func (c *Core) review() {
	for _, k := range c.camps {
		if k.sentry.set.Review(); !k.sentry.set.Calm() {
			c.rouse(k, forTrouble)
		}
	}
	for _, u := range c.awake {
		u.set.Review()
		u.branch.Review()
	}
}

// Synced reports that the log is durable up to mark.
func (c *Core) Synced(mark replica.Mark) {
	c.synced = mark
	c.sets.Synced(mark)
	c.eraseStates(mark)
}

// Fetched reports the end of a Snapshots.Fetch.
func (c *Core) Fetched(id shard.ID, installed bool) {
	u := c.woken(id)
	u.branch.Fetched(installed)
	u.set.Reinstalled()
	c.noticeNewBoot()
}

// Write takes one attempt at a write that has passed wire.Request.Check. The
// reply comes in this step or a later one.
func (c *Core) Write(id shard.ID, w *shard.Write, reply writes.Reply) {
	if u := c.woken(id); u != nil {
		u.set.Write(w, reply)
		return
	}
	reply(writes.Result{Refusal: wire.Refuse(wire.Unavailable, "%s does not hold shard %d", c.host.Self.Node, id)})
}

// IntakeLimit returns how many operations the node's followers can apply, if that is fewer than it is asked to write.
func (c *Core) IntakeLimit() credit.Rate { return c.sets.IntakeLimit() }

// SetUnanswered takes for how long the node's forwarder has had writes for each primary that has answered none.
func (c *Core) SetUnanswered(waited map[shard.NodeID]time.Duration) { c.sets.SetUnanswered(waited) }

// Want reports that a read waits for a proof from at or later.
func (c *Core) Want(id shard.ID, at shard.Instant) {
	if u := c.woken(id); u != nil {
		if u.copy.Want(at); u.set.StandsStill() {
			u.set.Round()
		}
	}
}

// Leave starts to give up every role, before a planned stop.
func (c *Core) Leave() {
	c.host.Leaving = true
	for _, p := range c.host.Peers.All() {
		if c.host.Now.Sub(p.HeardAt) < shard.MaxAge {
			p.Ping()
		}
	}
	c.sets.ReviewSoon()
}

// Fail reports a failure of the disk. The node says nothing more.
func (c *Core) Fail(err error) { c.host.Fail(err) }
