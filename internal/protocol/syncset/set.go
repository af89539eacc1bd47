package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Set is one copy's part in its shard's sync set. Every copy has one, since any
// follower may be recruited.
type Set struct {
	node *Node
	host *replica.Host
	copy *replica.Copy

	cohort  *cohort
	moves   moves
	rejoins rejoins
	chores  chores
	closed  bool

	primary   *primary      // Set while this node leads.
	leader    leader        // The primary whose entries it accepts otherwise.
	fedAt     shard.Instant // When an append last fitted its log, or found the copy frozen.
	term      term
	turn      turn
	suspicion suspicion // As a secondary (S7).
	scouting  *scouting // Set while it means to take over with no other member that answers.
	recovery  *recovery // Set while the config lists an earlier boot (S9).
	absence   absence
	legacy    legacy
	deafness  selfDoubt
	disk      disk
	gathered  bool // Its node lists it as waiting for the next batch.
	unnoticed bool // And as waiting to tell of a commit.
	index     writes.Index

	preparation preparation // Before its first config.
	enlistment  enlistment  // As a secondary (S7).
	regions     comparison

	testimonies  testimonies // S10 and S13.
	declaration  declaration
	confirmation confirmation // S19.
	list         witnessList
	provenBy     shard.BootID
	openedAt     shard.Instant

	vouchedAt  shard.Instant // Since then it has neither acknowledged nor led (S11).
	adoptedAt  shard.Instant
	readAt     shard.Instant
	proposal   []shard.Member // The last swap sent on this epoch.
	proposedAt shard.Instant
	seated     []shard.Member // The secondaries of the last config.
	cause      string         // Why this node last proposed itself.
}

// New returns the sync-set side of a copy, given what an earlier run saved of it.
func (n *Node) New(c *replica.Copy, seats shard.Seats) *Set {
	s := &Set{node: n, host: n.host, copy: c, provenBy: seats.ProvenBy, openedAt: n.host.Now, vouchedAt: n.host.Now, turn: turn{wholeAt: n.host.Now}}
	s.index = n.Writes.NewIndex(c, s.needsIndex)
	s.preparation = newPreparation(seats, n.host.Self.Node)
	s.loadIntent()
	s.joinCohort()
	return s
}

// Reconfigure follows a change of the copy's config, or of the node's boot.
func (s *Set) Reconfigure() {
	config := s.copy.Config()
	s.adoptedAt, s.proposal, s.rejoins = s.host.Now, nil, 0
	s.noteOwnLog()
	s.recallWitnesses()
	s.settleEnlistment()
	joined := !slices.Contains(s.seated, s.host.Self)
	s.noteEvictions()
	s.regions = comparison{}
	s.joinCohort()
	if s.suspicion, s.recovery = (suspicion{}), nil; config.Primary() != s.host.Self {
		s.scouting = nil
	}
	last := s.term
	s.legacy = legacy{}
	if s.term.primary != config.Primary() {
		s.turn.begin(s.copy.Committed().Position)
		s.term = term{primary: config.Primary(), predecessor: s.term.primary, since: s.host.Now, deposedUs: s.primary != nil}
	}
	if joined {
		s.term.joinedAt = s.host.Now
	}
	switch s.term.from, s.term.to = config.Epoch, config.Epoch; {
	case config.Epoch != last.to+1:
	case last.primary == config.Primary():
		s.term.from = last.from
	default:
		s.legacy.from = last.from
	}
	// A new generation needs a new term, even under the same primary. So does a member
	// that it did not choose: the control store was rebuilt, and another primary may
	// have taken over unseen (S7). One may also have led in an epoch that it has passed over (S10).
	stranger := func(m shard.Member) bool { return s.primary.find(m) == nil }
	if s.primary != nil && (config.Primary() != s.host.Self || !s.copy.InGeneration() || config.Epoch == last.to+passStep || slices.ContainsFunc(config.Secondaries(), stranger)) {
		s.stepDown(config.Primary().Node)
	}
	if _, listed := config.Listed(s.host.Self.Node); !listed {
		s.index.Forget()
	} else if !s.copy.IsMember() {
		s.recovery = &recovery{reports: make(map[shard.NodeID]report)}
	}
	s.endPreparation()
	if s.primary != nil {
		s.primary.watermark = watermark{} // Other followers may have to show its commits now.
		s.primary.reconfigure()
	}
	s.wantIndex()
	s.Review()
}

// Tick runs the timers.
func (s *Set) Tick() {
	s.cohort.provenAt = max(s.cohort.provenAt, s.copy.Proven())
	switch {
	case s.copy.IsMember() && !s.copy.Frozen():
		s.wantIndex()
		s.noteProgress()
		s.compare()
		s.keepReserves()
	case s.prepares():
		s.prepare()
	default:
		s.standBy()
	}
	s.index.Tick()
	if s.primary != nil && !s.outdated() {
		s.primary.tick()
	}
	if s.primary != nil {
		s.primary.writes.Tick()
		s.primary.tickWatermark()
	}
	if s.reviewDue() {
		s.Review()
	}
}

// Review acts on what is now known of the other nodes.
func (s *Set) Review() {
	s.host.Effort.Reviews++
	config := s.copy.Config()
	switch {
	case s.host.Err != nil:
	case !s.copy.IsMember() && s.recovery == nil:
		// A joiner whose primary falls silent may have been added without being told.
		if quiet := s.host.Now.Sub(s.leader.heardAt); quiet > secondaryPatience && quiet < shardPatience {
			s.readConfig()
		}
	case s.outdated():
		s.readConfig()
	case s.recovery != nil:
		s.reviewRecovery()
	case config.Primary() != s.host.Self:
		s.reviewPrimary()
		s.reviewIntake()
	case s.primary != nil:
		s.primary.beginEpoch()
		s.primary.markDrop()
		s.primary.reviewMembers()
		s.primary.reviewRenewal()
		s.primary.reviewWitnesses()
	case !s.copy.Frozen() && !s.inDoubt() && !s.awaitsLegacy():
		s.takeOver()
	}
	s.reviewAbsence()
	s.askToConfirm()
	s.confirmByWitnesses()
	s.anticipate()
}

func (s *Set) readConfig() {
	if s.host.Now.Sub(s.readAt) >= resendEvery {
		s.readAt = s.host.Now
		s.host.Control.Read(s.copy.ID)
	}
}

// outdated reports that an epoch above the config's has been seen. A primary
// then does nothing until it has read that config (S3), and a win is ignored (S7).
func (s *Set) outdated() bool { return s.copy.Highest() > s.copy.Config().Epoch }

// propose swaps the config for one with these members (S1). A swap may be lost,
// so the caller repeats it until a later config is adopted.
func (s *Set) propose(members []shard.Member) {
	if members = s.conform(members, s.copy.Config().Members); s.passing() != nil {
		members = s.passing()
	}
	if slices.Equal(members, s.proposal) && s.host.Now.Sub(s.proposedAt) < resendEvery {
		return
	}
	s.proposal, s.proposedAt = members, s.host.Now
	s.declare()
}

// Handle takes a message, and reports whether it belongs to the sync set.
func (s *Set) Handle(from *peer.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Append:
		s.onAppend(from, m)
	case *wire.Ack:
		if from.Acknowledged(); s.Leads() {
			s.primary.onAck(from, m)
		} else if j := s.enlisted(from.Member()); j != nil {
			s.onRelayedAck(j, m)
		}
	case *wire.Reject:
		from.Acknowledged()
		if s.copy.See(m.Highest); s.Leads() {
			s.primary.onReject(from, m)
		} else if j := s.enlisted(from.Member()); j != nil {
			s.onRelayedReject(j, m)
		}
	case *wire.Busy:
		from.OnBusy()
	case *wire.Overworked:
		from.OnOverworked()
	case *wire.Suspect:
		s.onSuspect(from, m)
	case *wire.Opinion:
		s.onOpinion(from, m.Epoch, m.Lost)
	case *wire.Handover:
		s.onHandover(from, m)
	case *wire.Yield:
		s.onYield(from, m)
	case *wire.Standstill:
		s.onStandstill(from, m)
	case *wire.Inquiry:
		s.onInquiry(from, m)
	case *wire.Report:
		s.onReport(from, m)
	case *wire.Canvass:
		s.onCanvass(from, m)
	case *wire.Claim:
		s.onClaim(from, m)
	case *wire.FullClaim:
		s.onClaim(from, &m.Claim)
	case *wire.FullDeposition:
		s.onDeposition(from, &m.Deposition)
	default:
		return false
	}
	return true
}

// Leads reports that this node is the shard's primary, as far as it knows.
func (s *Set) Leads() bool {
	return s.primary != nil && !s.outdated() && s.copy.Config().Primary() == s.host.Self
}

// Flush sends what the copy's changes in this step call for.
func (s *Set) Flush() {
	s.askToConfirm()
	if !s.copy.IsMember() {
		s.noteOwnLog() // A follower asks for no sync of what it is fed.
	}
	if s.Leads() {
		s.primary.flush()
	}
}

// Round starts an early round (F1). Only a primary can.
func (s *Set) Round() { s.primary.roundDue = true }

// Answer replies to the writes that are settled. They need not be applied yet: a read
// that must see one names its position, or waits for a proof (R1).
func (s *Set) Answer() {
	if s.primary != nil {
		s.primary.answer()
	}
}

// Applied takes the entries just applied.
func (s *Set) Applied(entries []shard.Entry) { s.index.Applied(entries) }

// Reinstalled follows the install of a snapshot, which brings its own receipts.
func (s *Set) Reinstalled() {
	s.index.Forget()
	s.Reconfigure()
}

// Describe fills in the sync set's part of a copy's status.
func (s *Set) Describe(status *wire.CopyStatus) {
	switch {
	case s.primary != nil:
		status.Role, status.Problem = wire.Primary, s.primary.problem()
		if status.Writable = status.Problem == ""; !status.Writable && s.copy.ServesStandstill() {
			status.Problem += wire.StandsStill
		}
		for _, o := range s.primary.others {
			if o.stage == proposed {
				status.Proposed = append(status.Proposed, o.Member)
			}
		}
	case s.copy.IsMember():
		status.Role = wire.Secondary
		for _, j := range s.enlistment.joiners {
			if j.proposed {
				status.Proposed = append(status.Proposed, j.Member)
			}
		}
		if s.suspicion.since != 0 {
			status.Problem = s.hindrance()
		}
	case s.recovery != nil:
		status.Problem = s.recovery.obstacle
	}
	switch held := !status.Writable && s.unwitnessed(); {
	case held && s.rewound():
		status.Problem = Rewound
	case s.stranded() && (s.suspicion.since != 0 || s.copy.Config().Primary() == s.host.Self):
		status.Problem = Absent
	case s.longUnconfirmed() && s.copy.IsMember() && !held:
		status.Problem = Unconfirmed
	case held && s.unsaved():
		status.Problem = Unsaved
	case held:
		status.Problem = Unwitnessed
	case status.Writable || s.recovery != nil && status.Problem != "" || s.host.Now.Sub(s.declaration.since) <= recoveryGrace:
	case s.Corroborators() != nil:
		status.Problem = Uncorroborated
	case s.declaration.vouching.doubtsPrimary && slices.ContainsFunc(s.informants(), s.outrunBy):
		status.Problem = Outrun
	}
}

// disk tracks how far a log is durable, along one primary's line.
type disk struct {
	synced  shard.Point
	waiting []unsynced
	listed  bool // In Node.syncing.
}

type unsynced struct {
	mark  replica.Mark
	point shard.Point
}

// sync asks for the log to become durable up to a point that it holds.
func (s *Set) sync(p shard.Point) {
	s.noteOwnLog()
	s.disk.waiting = append(s.disk.waiting, unsynced{s.host.Log.End(), p})
	s.node.wantSync, s.node.memberSyncAt = true, s.host.Now
	if !s.disk.listed {
		s.disk.listed = true
		s.node.syncing = append(s.node.syncing, s)
	}
}

// follow changes whose line the log is on. What was synced of the last line may
// be cut now, so it no longer counts.
func (s *Set) follow(l leader) {
	s.leader = l
	s.disk.synced, s.disk.waiting = shard.Point{}, nil
}

func (s *Set) onSynced(mark replica.Mark) {
	n := 0
	for n < len(s.disk.waiting) && s.disk.waiting[n].mark <= mark {
		s.disk.synced = s.disk.waiting[n].point
		n++
	}
	s.disk.waiting = slices.Delete(s.disk.waiting, 0, n)
	switch {
	case n == 0 && s.primary != nil:
		s.primary.ownDisk.owedSince = 0 // An earlier fsync has ended, so the disk does not hang.
	case n == 0:
	case s.Leads():
		s.primary.onSynced()
	case s.leader.peer != nil:
		s.acknowledge()
	}
}
