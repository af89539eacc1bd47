package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A config ends because the member that swapped it acknowledges nothing more in it. One that was away may have
// forgotten its swap. So it neither acknowledges nor leads until it has confirmed that its config is the last (S19).

// Unconfirmed is the problem of a member that cannot confirm that.
const Unconfirmed = "its machine was away, and it waits for the control store or its silent nodes to show that it was not resumed from a snapshot; " +
	silentWayOut

// confirmation is a copy's search for a swap that it may have forgotten.
type confirmation struct {
	awayAt    shard.Instant // Of the absence that it is about.
	since     shard.Instant
	confirmed shard.Epoch   // Of the config that was the last at some time since then, or zero.
	askedAt   shard.Instant // When it last asked the store.
	vouches   shard.Vouches // As the store has answered.
	canvass   question
	awaited   []shard.NodeID
}

func (s *Set) awayAt() shard.Instant { return s.host.AwayAt[s.host.Self.Boot] }

// unconfirmed reports that this run was away, and that nothing since has shown its config to be the last.
func (s *Set) unconfirmed() bool {
	at, c := s.awayAt(), &s.confirmation
	return at != 0 && at > s.copy.Anchor() && (c.awayAt != at || c.confirmed == 0)
}

// followsAbsence reports that an entry was logged after this run's last absence, since its epoch is later than the config
// that was the last then. A log with that entry has every commit that the run may have acknowledged and forgotten.
func (s *Set) followsAbsence(entry shard.Point) bool {
	c := &s.confirmation
	return c.awayAt == s.awayAt() && c.confirmed != 0 && entry.Epoch > c.confirmed
}

// Withholds reports that a member may answer no round.
func (s *Set) Withholds() bool { return s.unconfirmed() && s.copy.IsMember() }

// inDoubt reports that a primary may log nothing and give no proof.
func (s *Set) inDoubt() bool { return s.unsure() || s.unconfirmed() }

// longUnconfirmed reports that the search has taken longer than the others take to answer.
func (s *Set) longUnconfirmed() bool {
	return s.confirms() && s.host.Now.Sub(s.confirmation.since) > blockedAfter
}

func (s *Set) confirms() bool {
	return s.unconfirmed() && s.confirmation.awayAt == s.awayAt() && !s.outdated()
}

// askToConfirm asks the control store and the witnesses. Many of those are troubled only if the store is late.
func (s *Set) askToConfirm() {
	if !s.unconfirmed() || !s.copy.IsMember() && !s.Joining() {
		return
	}
	c, now := &s.confirmation, s.host.Now
	if c.awayAt != s.awayAt() {
		*c = confirmation{awayAt: s.awayAt(), since: now}
	}
	if c.askedAt == 0 || now.Sub(c.askedAt) >= resendEvery {
		c.askedAt = now
		s.host.Witness.Confirm(s.copy.ID, c.awayAt)
	}
	s.askForWitnesses()
	list, _ := s.witnessList()
	if (witnessQuorum(list) == shard.MinSet || now.Sub(c.since) >= resendEvery) && c.canvass.due(s) {
		m := &wire.Canvass{Sent: now, Intent: shard.Intent{Epoch: s.copy.Config().Epoch}}
		s.ask(&c.canvass, s.informants(), func(shard.NodeID) bool { return true }, m)
	}
}

// StoreHolds takes the answer to Witness.Confirm. It reports that the copy has long waited for nodes to vouch.
func (s *Set) StoreHolds(held replica.Held) (waits bool) {
	if !s.confirms() || held.AwayAt != s.awayAt() || held.Config.Epoch == 0 || held.Config.Epoch != s.copy.Config().Epoch {
		return false
	}
	if s.confirmation.vouches = s.withListedRuns(held.Vouches); !held.InQuestion || slices.Contains(held.Vouches.Runs, s.host.Self) {
		s.confirm()
	}
	s.confirmByWitnesses()
	return s.longUnconfirmed()
}

// confirmByWitnesses hears the nodes that a swap would have to hear, had this node gone back with the store (S10).
// One that knows of a later epoch makes the copy outdated.
func (s *Set) confirmByWitnesses() {
	if !s.confirms() || s.list.epoch == 0 || s.list.epoch != s.copy.Config().Epoch {
		return
	}
	intent := shard.Intent{Epoch: s.list.epoch}
	for _, node := range s.informants() {
		intent = intent.With(inForce(s.testimony(node)))
	}
	c := &s.confirmation
	if c.awaited = s.uncorroborated(c.vouches, intent); c.awaited == nil {
		s.confirm()
	}
}

func (s *Set) confirm() {
	s.confirmation.confirmed, s.confirmation.awaited = s.copy.Config().Epoch, nil
	s.EndDoubts()
}

// EndDoubts lets a copy act again that may have held back because of an absence.
func (s *Set) EndDoubts() {
	if s.leader.peer != nil {
		s.acknowledge()
	}
	s.goOn()
}

// goOn follows the end of either doubt.
func (s *Set) goOn() {
	if s.Leads() {
		s.primary.beginEpoch()
		s.primary.commit()
		s.primary.prove()
		s.primary.writes.ReviewHeld()
	}
	s.Review()
	s.swapIfWitnessed()
}
