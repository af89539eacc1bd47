package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file is rule S19. A machine that was away may have been resumed from a snapshot of its memory and
// its disk. It is then still the listed run, and yet lacks what that run went on to acknowledge.

// Absent is the problem of a member that was away, and cannot show that it holds every commit.
const Absent = "its machine was away, and only the other members can show that it was not resumed from a snapshot; " + startOrRecover

// startOrRecover ends the problem of a copy that waits for other nodes. A node sees too little to know that a loss is
// needed, so it never advises one. `cascade recover` asks every node, and changes nothing unless it is told to.
const startOrRecover = "start the others, or if they are gone for good, run `cascade recover`"

// Strands reports that a running member with this problem cannot take its shard over by itself.
func Strands(problem string) bool {
	return slices.ContainsFunc([]string{Unwitnessed, Rewound, Absent}, func(p string) bool { return wire.SameCause(p, problem) })
}

// absence is a member's inquiry into what it may have forgotten.
type absence struct {
	foundAt   shard.Instant // Of the one that the inquiry is about.
	epoch     shard.Epoch
	inquiry   question
	reports   map[shard.NodeID]report
	checked   checkedPoints
	clearedAt shard.Instant // When the reports last showed that nothing is missing.
}

// unsureOf reports that a run of this node was away, and that nothing since has shown this copy to hold every commit.
func (s *Set) unsureOf(boot shard.BootID) bool {
	at := s.host.AwayAt[boot]
	return at > s.absence.clearedAt && at > s.copy.Anchor()
}

// unsure reports that this member may not lead, or change the sync set.
func (s *Set) unsure() bool { return s.unsureOf(s.host.Self.Boot) && s.copy.IsMember() }

// Sure reports that the copy has had a proof since its last absence. The members' logs do not show that their
// config is the last. A follower's copy counts too, since it may have forgotten that it joined.
func (s *Set) Sure() bool {
	for _, at := range s.host.AwayAt {
		if at > s.copy.Anchor() {
			return false
		}
	}
	return true
}

// stranded reports that a member has been unsure for longer than the others take to answer.
func (s *Set) stranded() bool {
	return s.unsure() && s.host.Now.Sub(s.awayAt()) > blockedAfter
}

// reviewAbsence asks the other members what they hold. A secondary that still has its primary waits for the next proof.
func (s *Set) reviewAbsence() {
	config := s.copy.Config()
	if !s.unsure() || s.outdated() || config.Primary() != s.host.Self && s.suspicion.since == 0 && s.proposal == nil {
		return
	}
	a := &s.absence
	if !s.inquiresIntoAbsence() {
		*a = absence{foundAt: s.awayAt(), epoch: config.Epoch, reports: map[shard.NodeID]report{}, clearedAt: a.clearedAt}
	}
	if a.inquiry.due(s) {
		s.ask(&a.inquiry, shard.Nodes(config.Members), func(shard.NodeID) bool { return true }, &wire.Inquiry{Config: config})
	}
}

func (s *Set) inquiresIntoAbsence() bool {
	return s.unsure() && s.absence.foundAt == s.awayAt() && s.absence.epoch == s.copy.Config().Epoch
}

// onAbsenceReport ends the doubt once this log has all of one that is known to be whole, or all of every member's.
func (s *Set) onAbsenceReport(from *peer.Peer, m *wire.Report) {
	a, config := &s.absence, s.copy.Config()
	if _, member := config.Listed(from.ID); !member || !s.inquiresIntoAbsence() || m.Epoch != config.Epoch {
		return
	}
	r := report{Report: *m, from: from.Member(), at: s.host.Now}
	if old := a.reports[from.ID]; old.from == r.from {
		r.at = old.at
	}
	a.reports[from.ID] = r
	if s.followsAbsence(m.Last) { // A recovery would go on from that log, so what this copy was fed hides no loss (S9).
		s.testimonies.found = s.copy.Last()
	}
	silent := func(x shard.Member) bool { return x != s.host.Self && a.reports[x.Node].at == 0 }
	ahead := func(x shard.Member) bool {
		last := a.reports[x.Node].Last
		return x != s.host.Self && mayGoFurther(s.copy, last) && a.checked.lacks(s.copy, last)
	}
	everyone := !slices.ContainsFunc(config.Members, silent)
	a.checked.unread = false
	whole := config.Has(r.from) && r.Verified && !ahead(r.from) || everyone && !slices.ContainsFunc(config.Members, ahead)
	switch {
	case a.checked.unread: // The next report will do.
	case whole:
		a.clearedAt = s.host.Now
		s.goOn()
	case everyone && ahead(r.from) && !config.Has(r.from) && s.host.Now.Sub(r.at) > s.patienceBeforeReboot():
		s.host.Reboot() // That member has to take over, and its recovery counts only those that have restarted too (S9).
	}
}

// patienceBeforeReboot returns how long a restarted member with a higher log has to wait for this one. A new boot ends
// every role of the node, so a member that has run on gets its turn first. If there is none, only the reports of
// the node's other shards are waited for.
func (s *Set) patienceBeforeReboot() time.Duration {
	ranOn := func(m shard.Member) bool { return m != s.host.Self && s.absence.reports[m.Node].from == m }
	if slices.ContainsFunc(s.copy.Config().Members, ranOn) {
		return 2 * recoveryTurn
	}
	return reportLife
}

// ResignIfUnsure comes before a rebuild of the control store, which takes a member that has not restarted for a whole one.
// A follower resigns too, since it may have forgotten that it joined.
func (s *Set) ResignIfUnsure() {
	if s.awayAt() > s.copy.Anchor() {
		s.host.Reboot()
	}
}
