package syncset

import (
	"fmt"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// primary is one term of leading a shard, from a takeover to stepping down.
type primary struct {
	*Set
	start     shard.Point // Its start entry (S7).
	others    []*other
	batches   []batch // Sent to the disk and the others, and not yet committed.
	flushed   shard.Position
	noticed   shard.Position // The commit position that the others may be told.
	ownDisk   progress
	roundDue  bool
	roundEnd  shard.Instant // Of the last round that it ended.
	provenAt  shard.Instant // Of the last proof sent.
	stoodAt   shard.Instant // Of the last round that gave a standstill.
	relief    relief
	renewal   renewal
	watermark watermark

	writes *writes.Term
	roster
}

// batch is the entries of one step.
type batch struct {
	end shard.Position
	at  shard.Instant
}

// progress is how far one disk has come.
type progress struct {
	synced shard.Position
	delay  *delay
	cause  cause         // Of its delay, as of the last tick.
	busy   bool          // The member is a secondary, and says that it lacks processor time.
	blame  time.Duration // See slow.go.
	// owedSince is when it was first seen to lack what it was sent, if it has synced nothing since.
	owedSince shard.Instant
}

// stage is how far another node has come towards membership, and so whether the primary waits for it.
type stage uint8

const (
	invited  stage = iota // A joiner that is catching up.
	counted               // A joiner that commits wait for, and that may still be dropped (S5).
	proposed              // Named in a swap on this epoch (S6).
	listed                // A member of the config.
)

// other is a secondary or a joiner, as its primary sees it.
type other struct {
	shard.Member
	progress
	peer     *peer.Peer
	fairTrip time.Duration // As of the last tick.
	near     bool          // It is in the primary's region.
	stage    stage
	since    shard.Instant  // When the primary first addressed it.
	paused   time.Duration  // How long the primary had been paused by then. Its own delays are not a joiner's.
	goal     shard.Position // What an invited joiner must reach to be counted.
	sent     shard.Point
	told     shard.Position // The commit position last sent.
	known    shard.Epoch    // Of the newest config that it has acknowledged with.
	attempt  wire.Attempt
	retried  shard.Position // The last that it went back to in place of a snapshot.
	round    shard.Instant  // The last that it answered.
	heardAt  shard.Instant
	faultAt  shard.Instant // When it was first found at fault, or zero.
	space    wire.Space    // Of its disk, as it last said.
	lag      lag
	fault    fault
	charge   fault // Its last fault, kept while a swap that may drop it is on its way.

	outpacedFor time.Duration // By the quickest member.
	leastDelay  time.Duration // Meanwhile. Its worst moments would let a joiner pass that is just as slow.
	trial       trial
}

// takeOver is the second half of S7. The config has raised the highest epoch
// seen, so the old primary gets no more acknowledgements from here.
func (s *Set) takeOver() {
	c := s.copy
	if !c.InGeneration() {
		c.Rebase()
		s.index.Forget() // The promoted tail's requests count too (W2).
		s.scouting = nil // The operator may have named other members.
	}
	s.wantIndex()
	if s.host.Err != nil {
		return
	}
	s.follow(leader{})
	s.dropUnconfirmed()
	p := &primary{Set: s, ownDisk: progress{delay: s.node.delayOf(s.host.Self.Node)}}
	s.primary = p
	p.inheritedLoad = s.term.predecessor.Node != "" && s.host.Peers.Get(s.term.predecessor.Node).Busy()
	p.inheritedStall, p.inheritedLoss = s.cause == noProgress, s.cause == primarySlow
	p.inheritedWrite = s.holdsOpenWrite()
	s.node.intake.TookOver()
	p.excuseStall()
	p.writes = s.index.Lead(p)
	p.reconfigure()
	if o := p.find(s.term.predecessor); o != nil && s.cause == string(primarySilent) {
		o.fault, o.faultAt = silent, s.host.Now
	}
	if s.cause == string(shardSilent) { // It answers pings, so the search would take it for the best recruit.
		s.node.bench(s.term.predecessor, slowCooldown)
	}
	if s.scouting != nil {
		p.resume(s.scouting.search)
		s.scouting = nil
	}
	start, _ := p.writes.Append(c.Config().FirstEntry(s.host.Level)) // It is never too large.
	p.start = start.Point
	if p.start.Epoch > 1 {
		c.Note(replica.TookOver, "", s.cause)
		s.host.Witness.Watermark(c.ID, shard.Point{})
	}
	s.cause = ""
	p.reviewMembers()
}

func (s *Set) stepDown(successor shard.NodeID) {
	s.primary.writes.End()
	s.primary, s.vouchedAt = nil, s.host.Now
	s.copy.Note(replica.SteppedDown, successor, "")
}

// address starts sending to a node. A member gets what follows the log's end. A follower has no
// uncommitted entry, so a joiner gets those at once, which saves the round trip of its rejection.
func (p *primary) address(m shard.Member, stage stage) *other {
	o := &other{
		Member: m, peer: p.host.Peers.Get(m.Node), stage: stage, since: p.host.Now, paused: p.host.Paused,
		sent: p.copy.Last(), goal: p.copy.Last().Position, progress: progress{delay: p.node.delayOf(m.Node)},
	}
	if stage == invited {
		o.sent = p.copy.Committed()
	}
	o.near = p.host.Layout.RegionOf(m.Node) == p.host.Layout.RegionOf(p.host.Self.Node)
	o.fairTrip = p.node.fairTrip(o.peer)
	o.peer.Join(p.copy.ID)
	p.others = append(p.others, o)
	p.copy.Inform(o.peer, wire.Live, 0)
	p.roundDue = true
	p.copy.Touch()
	return o
}

// find returns the state of the run of a peer that is being heard, or nil.
func (p *primary) find(m shard.Member) *other {
	for _, o := range p.others {
		if o.Member == m {
			return o
		}
	}
	return nil
}

func (p *primary) tick() {
	if p.node.led++; p.node.roundDue || p.IsSentry() && p.node.RoundDue() {
		p.roundDue = true
		p.copy.Touch()
	}
	p.excuseStall()
	p.expireKeys()
	p.noteDebts()
	p.measureDelays()
	p.noteLoss()
	for _, o := range p.others {
		if o.stage == listed {
			p.node.gathering.observe(o)
		}
	}
	if slices.ContainsFunc(p.others, func(o *other) bool { return o.stage == listed && !o.near }) {
		for _, o := range p.others {
			if o.stage == listed && o.near {
				p.node.notices.observe(o.peer.RoundTrip())
			}
		}
	}
}

// flush writes this step's entries to the disk and the others at once (S2).
func (p *primary) flush() {
	c := p.copy
	if last := c.Last(); last.Position > p.flushed && !p.node.gathering.holds(p) {
		p.flushed = last.Position
		p.batches = append(p.batches, batch{end: last.Position, at: p.host.Now})
		p.sync(last)
	}
	var round shard.Instant
	if p.roundDue {
		round, p.roundDue = p.host.Now, false
	}
	proof := c.Proofs.Newest()
	// A proof counts only once its position is applied (F3), so its notice never waits.
	if commit := c.Committed().Position; commit > p.noticed && (proof.At > p.provenAt || !p.node.notices.holds(p)) {
		p.noticed = commit
	}
	for _, o := range p.others {
		if o.fault == restarted {
			continue // Its node would read it all, only to drop it (S8).
		}
		if p.send(o, round); proof.At > p.provenAt && o.stage == listed {
			o.peer.SendProof(wire.Live, c.ID, proof, 0, 0)
		}
	}
	p.provenAt = proof.At
}

// send brings one node up to date, as far as its link has room.
func (p *primary) send(o *other, round shard.Instant) {
	c := p.copy
	last, commit := p.flushed, p.noticed
	for (o.sent.Position < last || o.told < commit || round != 0) && o.peer.Backlog(o.lane()) < maxBacklogBytes {
		entries, ok := p.nextFor(o)
		if !ok {
			o.sent = c.Last() // Its rejection will say what it needs.
			continue
		}
		if len(entries) == 0 && o.told >= commit && round == 0 {
			return // The log waits for its device.
		}
		p.node.append = wire.Append{
			To: o.Boot, Epoch: c.Config().Epoch, Attempt: o.attempt,
			Prev: o.sent, Commit: commit, Round: round, Entries: entries,
		}
		o.peer.Send(o.lane(), c.ID, &p.node.append)
		if len(entries) > 0 {
			o.sent = entries[len(entries)-1].Point
		}
		o.told, round = commit, 0
	}
}

func (p *primary) onAck(from *peer.Peer, m *wire.Ack) {
	o := p.find(from.Member())
	if o == nil || m.Epoch < p.start.Epoch || !o.weighs(m) {
		return // Another boot, or an answer from before the takeover, proves nothing.
	}
	if p.resignsOver(m.Synced) {
		return
	}
	o.heardAt, o.space, o.known = p.host.Now, m.Space, max(o.known, m.Known)
	if o.delay.noteBacklog(m.Backlogged, p.host.Now); m.Backlogged && o.stage >= counted {
		p.node.throttle.pinch(p.host.Now)
	}
	if m.Synced.Position > o.synced && p.copy.AtHand(m.Synced.Position) && p.copy.Holds(m.Synced) {
		if p.advance(&o.progress, m.Synced.Position, o.fairTrip); o.lag != current {
			o.delay.gainedAt = p.host.Now
			if o.sent.Position < m.Synced.Position && m.Synced.Position <= p.flushed { // The tree has sent it those.
				o.sent = m.Synced
			}
		}
		p.commit()
	}
	if m.Round > o.round {
		o.round = m.Round
		p.copy.Inform(from, wire.Live, m.Known)
		p.prove()
	}
	if o.sent.Position < p.flushed {
		p.copy.Touch()
	}
	if o.stage < proposed {
		p.reviewMembers()
	}
}

// onReject goes back to what the other has committed, which is common to both logs. So is what it has
// acknowledged, unless it has lost that since. That is tried once before a snapshot.
func (p *primary) onReject(from *peer.Peer, m *wire.Reject) {
	c, o := p.copy, p.find(from.Member())
	if o == nil || p.resignsOver(m.Committed) || m.Attempt != o.attempt {
		return
	}
	base := c.Base()
	if o.stage == invited {
		base = c.BaseFor(m.Committed.Position)
	}
	trimmed := m.Committed.Position < base
	switch {
	case !trimmed && !c.AtHand(m.Committed.Position): // It will reject the next round too.
	case o.stage == invited && p.tooFarBehind(o, m.Committed.Position):
		p.dismiss(o) // It catches up from the tree first. Such a burst from here would hold up the pings.
	case trimmed && o.synced >= base && o.synced > o.retried:
		if point, ok := c.PointAt(o.synced); ok {
			o.sent, o.attempt = point, o.attempt+1
			c.Touch()
		}
		o.retried = o.synced
	case trimmed:
		o.heardAt = p.host.Now
		from.Send(wire.Live, c.ID, &wire.Reinstall{Base: base})
	default:
		// If its committed entry differs from ours, it learns so from the next append.
		if point, ok := c.PointAt(m.Committed.Position); ok && point != o.sent {
			o.sent, o.attempt = point, o.attempt+1
			p.roundDue = p.roundDue || o.round == 0 // Its first round was rejected too.
			c.Touch()
		}
	}
}

func (p *primary) onSynced() {
	p.advance(&p.ownDisk, p.disk.synced.Position, 0)
	p.commit()
}

// commit is rules S2 and S12.
func (p *primary) commit() {
	floor := min(p.ownDisk.synced, p.commitLimit())
	for _, o := range p.others {
		if o.stage >= counted {
			floor = min(floor, o.synced)
		}
	}
	if floor = p.shownUpTo(floor); floor < p.start.Position || floor <= p.copy.Committed().Position || !p.remembersEpoch() || p.unconfirmed() {
		return
	}
	first := !p.started()
	p.copy.Commit(floor)
	p.settle()
	if len(p.batches) > 0 {
		p.node.gathering.committed(p.host.Now.Sub(p.batches[0].at))
	}
	p.batches = slices.DeleteFunc(p.batches, func(b batch) bool { return b.end <= floor })
	if first {
		p.prove()
	}
}

// started reports that the start entry has committed. Until then the primary
// answers nothing and proves no freshness (S7).
func (p *primary) started() bool { return p.copy.Committed().Position >= p.start.Position }

// prove ends a round (F1). All that the primary waits for have accepted it since
// the round's time, so nobody had taken over by then.
func (p *primary) prove() {
	at := p.host.Now
	for _, o := range p.others {
		if o.stage >= counted {
			at = min(at, o.round)
		}
	}
	if !p.started() {
		p.proveStandstill(at)
	} else if at > p.copy.Date().Anchor && at > p.roundEnd && !p.inDoubt() {
		p.excuseStall()
		p.roundEnd = at
		p.copy.Prove(freshness.ProofOfRound(at, p.copy.Committed()))
	}
}

// problem says why the shard takes no writes, or returns "".
func (p *primary) problem() string {
	if p.outdated() {
		return "it has seen a later epoch, and waits for that config from the control store"
	}
	if p.stranded() {
		return Absent
	}
	if p.longUnconfirmed() {
		return Unconfirmed
	}
	if lack := p.shortfall(); lack != "" {
		return lack
	}
	for _, o := range p.others {
		if o.stage >= proposed && o.fault >= silent {
			return fmt.Sprintf("%s %s; it takes the control store and another node to replace it", o.Node, o.fault)
		}
	}
	if p.sealed() {
		return "it waits for the control store to start a new generation for a restore"
	}
	if !p.started() || p.blocked() || p.copy.Committed().Position < p.droppedAt {
		return "it waits for its members to acknowledge"
	}
	if !p.index.Ready() {
		return "it is reading the ids of its recent writes"
	}
	return ""
}
