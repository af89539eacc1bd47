package syncset

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Unheard is the problem of a restarted member that has found nothing wrong with its disk, but has no proof
// that it is whole, while another member is silent.
const Unheard = "it restarted, and waits for every other member, since only they can show that its disk was not restored from a snapshot; " +
	"start them, or if one is gone for good, run `cascade recover`"

// recovery is a restarted member's inquiry into one config (S9).
type recovery struct {
	inquiry   question
	beganAt   shard.Instant // Zero while it waits for a place.
	asks      int
	heldBack  bool          // It has put off asking the followers,
	widenedAt shard.Instant // which it first did then.
	turnOver  bool          // The members that go first answer, and have done nothing (S16).
	reports   map[shard.NodeID]report
	checked   checkedPoints
	watermark *shard.Point // The control store's, once it has answered (S13).
	obstacle  string       // Why it may not take over, for an operator.
}

type report struct {
	wire.Report
	from shard.Member
	at   shard.Instant
}

func (s *Set) onInquiry(from *peer.Peer, m *wire.Inquiry) {
	c := s.copy
	c.Inform(from, wire.Control, m.Config.Epoch)
	answer := wire.Report{Epoch: m.Config.Epoch}
	if !c.Tainted() {
		_, member := m.Config.Listed(s.host.Self.Node)
		answer.Verified = s.verifiedIn(m.Config) && !s.unsure() || !member && s.host.Witness.Intact()
		answer.Last, answer.Committed = s.lastIn(m.Config), c.Committed()
	}
	from.Send(wire.Control, c.ID, &answer)
}

// verifiedIn reports that this disk holds all that config's member on this node
// acknowledged.
func (s *Set) verifiedIn(config shard.Config) bool {
	listed, ok := config.Listed(s.host.Self.Node)
	return ok && s.host.Boots.Verified(listed.Boot) && config.Generation.Continues(s.copy.Last()) && !s.lacked(config)
}

// lacked reports that a restarted member has been fed a committed entry that its disk did
// not hold. So either the config is outdated or the disk went back, and may still lack the
// commits that no follower got. Catching up removes the evidence, so that is saved.
func (s *Set) lacked(config shard.Config) bool {
	if s.recovery != nil && config.Epoch == s.copy.Config().Epoch && s.beyond(s.copy.Committed(), s.testimonies.found) {
		s.saveIntent(shard.Intent{Lacked: config.Epoch})
	}
	return s.testimonies.intent.Lacked >= config.Epoch
}

// noteOwnLog keeps a member's own commits from counting against it once it draws a new boot. What it is fed
// after an absence does count, since a resumed member may get only a part of what it lacks. What it had
// as a joiner is its own too, but only once a config lists that very run.
func (s *Set) noteOwnLog() {
	t, self := &s.testimonies, s.host.Self.Boot
	sure := !s.unsureOf(self)
	switch {
	case !s.copy.IsMember():
		if sure {
			t.joined = runsLog{self, s.copy.Last()}
		}
	case sure && !s.outdated():
		t.found, t.joined = s.copy.Last(), runsLog{}
	case t.joined.boot == self:
		t.found, t.joined = t.joined.last, runsLog{}
	}
}

// runsLog is where the log ended during one run.
type runsLog struct {
	boot shard.BootID
	last shard.Point
}

// lastIn returns how far the log counts in a recovery. A disk that has gone back may have
// been written past the commits that it lacks.
func (s *Set) lastIn(config shard.Config) shard.Point {
	if s.lacked(config) {
		return s.copy.Committed()
	}
	return s.copy.Last()
}

// resignsOver reports that a new primary has been shown an earlier commit which it lacks, so its
// disk or its memory has gone back. It then goes on as if it had restarted, and is not verified.
func (p *primary) resignsOver(committed shard.Point) bool {
	c := p.copy
	// An entry from before the epoch of its own last commit is of a history that was given up long ago.
	between := committed.Position > c.Committed().Position && committed.Epoch >= c.Committed().Epoch && committed.Epoch < p.start.Epoch
	if !p.Leads() || p.started() || !between || c.Contains(committed) {
		return false
	}
	c.Note(replica.Resigned, "", fmt.Sprintf("it lacks committed position %d", committed.Position))
	p.saveIntent(shard.Intent{Lacked: c.Config().Epoch})
	p.host.Reboot()
	return true
}

func (s *Set) onReport(from *peer.Peer, m *wire.Report) {
	s.onAbsenceReport(from, m)
	s.onLegacyReport(from, m)
	s.onTailReport(from, m)
	if s.recovery != nil && m.Epoch == s.copy.Config().Epoch {
		if _, member := s.copy.Config().Listed(from.ID); member && s.recovery.reports[from.ID].at == 0 {
			if !s.cohort.large() { // The reports of a large one come in many steps.
				s.node.ReviewSoon()
			}
			s.cohort.lead.compare(from.ID, m.Last, s.host.Self.Node, s.copy.Last())
			for _, third := range s.copy.Config().Members {
				if r := s.recovery.reports[third.Node]; r.at != 0 {
					s.cohort.lead.compare(from.ID, m.Last, third.Node, r.Last)
				}
			}
		}
		s.recovery.reports[from.ID] = report{Report: *m, from: from.Member(), at: s.host.Now}
	}
}

// reviewRecovery asks what the others hold, and proposes this node once S9 allows.
func (s *Set) reviewRecovery() {
	r, config := s.recovery, s.copy.Config()
	if !s.mayBegin() {
		return
	}
	r.turnOver = s.othersHadTheirTurn()
	survivor := s.survivor()
	if survivor == "" && !r.turnOver {
		survivor = s.expectedSurvivor()
	}
	waits := survivor != "" && !r.turnOver
	s.lacked(config)
	heldBack := s.leavesToMembers()
	if r.inquiry.due(s) {
		// While a survivor may answer, the followers need not be troubled.
		asked := shard.Nodes(config.Members)
		switch {
		case r.asks == 0 && !s.allHaveRestarted(), waits:
		case heldBack:
			r.heldBack = true
		default:
			asked, r.widenedAt = s.informants(), cmp.Or(r.widenedAt, s.host.Now)
		}
		if r.asks++; r.watermark == nil && !waits && !s.expectsToBeReplaced() {
			s.host.Witness.Watermark(s.copy.ID, shard.Point{})
		}
		if !waits && s.host.Now.Sub(r.beganAt) > recoveryGrace && s.hasTurnToRepeat() {
			s.host.Witness.ReadWitnesses(s.copy.ID, config.Epoch) // The answer shows if an operator has stored a later config.
		}
		s.ask(&r.inquiry, asked, func(node shard.NodeID) bool {
			_, member := config.Listed(node)
			return (!waits || s.hasTurnToRepeat()) && (member || !s.remembers(node))
		}, &wire.Inquiry{Config: config})
		if survivor == "" {
			s.askForTails()
		}
	}
	if survivor != "" && (waits || s.obstacle() != "") {
		r.obstacle = fmt.Sprintf("it restarted, and waits for %s to replace it", survivor)
		return
	}
	first := !s.anotherMayGoFirst()
	if !heldBack && (first || r.asks > 1) {
		s.scout()
	}
	if first {
		s.canvassAhead()
	}
	if r.obstacle = s.obstacle(); r.obstacle != "" {
		return
	}
	if last := s.copy.Last(); s.leader.peer != nil || s.disk.synced != last {
		if s.leader.peer != nil || len(s.disk.waiting) == 0 {
			s.follow(leader{})
			s.sync(last)
		}
		return
	}
	others := slices.DeleteFunc(slices.Clone(config.Members), func(m shard.Member) bool { return m.Node == s.host.Self.Node })
	s.cause = "no member survived, and this one restarted with the highest log"
	s.propose(append([]shard.Member{s.host.Self}, others...))
}

// allHaveRestarted reports that each other member has been heard with a new boot, so that none can be a survivor.
func (s *Set) allHaveRestarted() bool {
	return !slices.ContainsFunc(s.copy.Config().Members, func(m shard.Member) bool {
		if m.Node == s.host.Self.Node {
			return false
		}
		p := s.host.Peers.Get(m.Node)
		return p.Member() == m || !p.Answers(reportLife)
	})
}

// expectsToBeReplaced reports that a recovery has just begun, and that the config's primary runs. That one is about to
// replace the config, so reading its witnesses and watermark would only slow a store that every group is calling.
func (s *Set) expectsToBeReplaced() bool {
	if s.recovery == nil || s.host.Now.Sub(s.adoptedAt) > recoveryGrace {
		return false
	}
	primary := s.copy.Config().Primary()
	p := s.host.Peers.Get(primary.Node)
	return p.Member() == primary && p.Answers(reportLife)
}

// anotherMayGoFirst reports that some member has the better claim to the shard, or is away and must be waited for.
func (s *Set) anotherMayGoFirst() bool {
	config := s.copy.Config()
	return slices.ContainsFunc(config.Members, func(m shard.Member) bool {
		switch theirs := s.recovery.reports[m.Node]; {
		case m.Node == s.host.Self.Node:
			return false
		case !s.answers(theirs):
			return !s.provesWhole()
		default:
			return theirs.Last.Outranks(s.lastIn(config)) || theirs.Last == s.copy.Last() && s.goesFirst(m)
		}
	})
}

// remembers reports that a follower has answered, and still holds all that it has testified to (S13).
func (s *Set) remembers(node shard.NodeID) bool {
	r := s.recovery.reports[node]
	return r.Verified && (r.Committed.Position != 0 || s.copy.Committed().Position == 0)
}

// crossChecked reports that the answers would show if the disks of all these members had gone back.
// The followers must include one of any half that may have witnessed a commit. Where they are
// too few for that, two disks check each other.
func (s *Set) crossChecked(disks []shard.NodeID) bool {
	c, checkable := s.roll().checkers, false
	for _, node := range disks {
		if host := s.host.Layout.HostOf(node); slices.Contains(c.hosts, host) {
			if checkable = true; !c.halfApartFrom(host, func(f shard.NodeID) bool { return !s.remembers(f) }) {
				return true
			}
		}
	}
	return !checkable && len(disks) >= shard.MinSet
}

// nothingCommitted reports that a member which has run all along lacks the config's generation.
// Then no write has been confirmed since an operator accepted a loss, and no disk can lack one.
func (s *Set) nothingCommitted() bool {
	config := s.copy.Config()
	return slices.ContainsFunc(config.Members, func(m shard.Member) bool {
		r := s.recovery.reports[m.Node]
		return r.from == m && s.answers(r) && !config.Generation.Continues(r.Last)
	})
}

// survivor returns a member that has not restarted and still answers, or "".
func (s *Set) survivor() shard.NodeID {
	config := s.copy.Config()
	for _, m := range config.Members {
		r := s.recovery.reports[m.Node]
		if r.from == m && s.answers(r) && config.Generation.Continues(r.Last) {
			return m.Node
		}
	}
	return ""
}

// answers reports that a member's report is recent. Nobody waits for one that has
// stopped answering to take over.
func (s *Set) answers(r report) bool {
	return r.at != 0 && s.host.Now.Sub(r.at) < reportLife+s.cohort.backlog()+2*s.host.Peers.Get(r.from.Node).Slack()
}

// obstacle returns the condition of S9 that does not hold, or "".
func (s *Set) obstacle() string {
	if s.recovery.beganAt == 0 {
		return awaitsPlace
	}
	c, config := s.copy, s.copy.Config()
	waited := s.host.Now.Sub(max(s.recovery.beganAt, s.host.AwokeAt))
	var verified []shard.NodeID
	if s.verifiedIn(config) {
		verified = append(verified, s.host.Self.Node)
	}
	checked := &s.recovery.checked
	checked.unread = false
	silentMembers, higher := 0, shard.NodeID("")
	for _, node := range s.informants() {
		r := s.recovery.reports[node]
		listed, isMember := config.Listed(node)
		switch {
		case node == s.host.Self.Node:
		case r.at != 0 && checked.lacks(c, r.Committed):
			return fmt.Sprintf("%s holds committed position %d, which this restarted member lacks", node, r.Committed.Position)
		case s.outrunBy(node):
			return Outrun
		case !isMember:
		case s.answers(r) && r.Last.Outranks(s.lastIn(config)) && (r.from != listed || config.Generation.Continues(r.Last)):
			silentMembers, higher = silentMembers+1, node
		case r.from == listed || !s.answers(r): // An unrestarted member's answer never counts.
			silentMembers++
		case r.Last == c.Last() && s.goesFirst(listed):
			return fmt.Sprintf("%s restarted with the same log, and goes first", node)
		case r.Verified && !s.fallsShort(r.Last):
			verified = append(verified, node)
		}
	}
	_, listKnown := s.witnessList()
	whole := s.provesWhole() // Any number of disks may have gone back together, so two show no more than one.
	switch {
	case higher != "" && (!s.recovery.turnOver || !whole): // Only a whole disk shows that the rest of that log is unconfirmed.
		return fmt.Sprintf("%s has a higher log, and must take over", higher)
	case len(verified) == 0 || !c.MayLead():
		return "no member that answers has an intact disk; bring one back, or accept a loss with `cascade recover`"
	case waited < recoveryGrace && !whole && !s.crossChecked(verified) && !s.nothingCommitted(), s.owesFollowersTime():
		return "it restarted, and too few intact copies answer to show that it holds every committed write"
	case s.recovery.watermark == nil || !listKnown:
		return "it restarted, and waits for the control store"
	case checked.lacks(c, *s.recovery.watermark):
		return fmt.Sprintf("its disk has gone back: it lacks committed position %d; start the other members, "+
			"or accept a loss with `cascade recover`", s.recovery.watermark.Position)
	case checked.unread:
		return readsItsLog
	case silentMembers > 0 && !whole && !s.nothingCommitted():
		return Unheard // The witnesses hear of a commit only after the client.
	case silentMembers > 0 && waited < recoveryGrace:
		return "it restarted, and waits for the other members"
	}
	return ""
}

// fallsShort reports that a log which ends here lacks an entry that is known to be committed.
// Its disk has then gone back, and says nothing of how far the commits went.
func (s *Set) fallsShort(last shard.Point) bool {
	lacks := func(committed shard.Point) bool { return s.beyond(committed, last) }
	for _, node := range s.informants() {
		if lacks(s.reportOf(node).Committed) {
			return true
		}
	}
	return lacks(s.copy.Committed()) || s.recovery != nil && s.recovery.watermark != nil && lacks(*s.recovery.watermark)
}

// beyond reports that a log which ends at last cannot hold a committed entry. The origin
// of a generation is none.
func (s *Set) beyond(committed, last shard.Point) bool {
	generation := s.copy.Config().Generation
	renamed := generation.Renewed() && committed == generation.RenewedAt(last) // That log's own end (S14).
	return committed.Position > generation.Origin() && !renamed && (committed.Position > last.Position || committed.Epoch > last.Epoch)
}

// lead counts how often each member of a cohort has a higher log than another, less how often a lower one.
// It is one number for each. Compared pair by pair, three members could each be behind the next.
type lead map[shard.NodeID]int

func (l lead) compare(a shard.NodeID, ofA shard.Point, b shard.NodeID, ofB shard.Point) {
	switch {
	case ofA.Outranks(ofB):
		l[a], l[b] = l[a]+1, l[b]-1
	case ofB.Outranks(ofA):
		l[a], l[b] = l[a]-1, l[b]+1
	}
}

// goesFirst reports that a shard is left to a member with the same log. The one that has to
// take more of the cohort's other shards takes this one too, and otherwise the one listed first.
func (s *Set) goesFirst(m shard.Member) bool {
	if ahead := s.cohort.lead[m.Node] - s.cohort.lead[s.host.Self.Node]; ahead != 0 {
		return ahead > 0 && !s.recovery.turnOver
	}
	waited := s.host.Now.Sub(max(s.recovery.beganAt, s.host.AwokeAt))
	return s.listedBefore(m) && (waited < recoveryGrace+s.host.Peers.Get(m.Node).Slack() || s.otherAtWork())
}

// listedBefore reports that the config lists m before this node.
func (s *Set) listedBefore(m shard.Member) bool {
	nodes := shard.Nodes(s.copy.Config().Members)
	return slices.Index(nodes, m.Node) < slices.Index(nodes, s.host.Self.Node)
}
