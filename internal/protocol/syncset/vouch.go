package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Uncorroborated is the problem of a member that recovers with no proof of its disk, after the control store has restarted too.
const Uncorroborated = "its members and the control store all restarted, and it waits for more of its followers, since only they can show " +
	"that those were not restored from snapshots; start them, or `cascade remove` those that are gone for good, " +
	"or if that would leave under three hosts, give `cascade recover` --members-stopped --accept-loss"

// StoreRestarted notes that the control store may have forgotten this node's last swap.
func (s *Set) StoreRestarted(restart shard.Restart) {
	d := &s.declaration
	d.doubted, d.restart, d.heardAt, d.vouching = d.sent, restart, s.host.Now, vouching{}
}

// Doubts reports that only the store itself can say that this node leads in a config.
// The node may have vouched for a store that has forgotten it.
func (s *Set) Doubts(config shard.Config) bool {
	epoch := s.copy.Config().Epoch
	return epoch != 0 && s.declaration.doubted == epoch && config.Epoch > epoch && config.Primary() == s.host.Self
}

// Vouched reports that no swap of the config can have taken effect before the control
// store restarted. The vouchers have found nothing missing from it since. If it reports
// false, it has asked the other nodes.
func (s *Set) Vouched(vouchers []shard.NodeID) bool {
	if s.recovery != nil && s.obstacle() != "" {
		return false // It may have proposed on the record of its stop, before it heard of the restart.
	}
	config := s.copy.Config()
	list, known := s.witnessList()
	members := shard.Nodes(config.Members)
	vouched := func(node shard.NodeID) bool { return slices.Contains(vouchers, node) }
	membersVouched, needsFollowers := count(members, vouched) == len(members), s.recovery != nil && !s.provesWhole()
	if membersVouched && !needsFollowers {
		return true
	}
	answered := func(node shard.NodeID) bool { return s.testimony(node).Sent > s.declaration.heardAt }
	intact := func(node shard.NodeID) bool { return answered(node) && s.testimony(node).Intact }
	intent, everyone := shard.Intent{Epoch: config.Epoch}, true
	var unvouched []shard.NodeID
	for _, node := range s.informants() {
		named := inForce(s.testimony(node))
		intent = intent.With(named)
		everyone = everyone && (answered(node) || !slices.Contains(list, node) && !slices.Contains(members, node))
		if !vouched(node) || !intact(node) || len(named.Nodes) > 0 {
			unvouched = append(unvouched, node)
		}
	}
	v := &s.declaration.vouching
	if v.epoch != config.Epoch {
		*v = vouching{epoch: config.Epoch}
	}
	v.unvouched, v.at = unvouched, s.host.Now
	s.canvass()
	if v.awaited = nil; needsFollowers {
		v.awaited = s.missingFollowers(vouched, answered, intact)
	}
	if membersVouched || v.awaited != nil {
		return v.awaited == nil && !s.outdated()
	}
	// What a lost disk knew is gone. If every node answers, there is nobody left to wait for.
	knowsOfNone := func(node shard.NodeID) bool {
		// One that has not heard of the restart would still believe a late answer to its swap.
		settled := !s.testimony(node).Swapping || s.testimony(node).Restart == s.declaration.restart
		return vouched(node) || settled && (intact(node) || everyone && answered(node))
	}
	quorum := everyone || 2*count(members, intact) >= len(members) && len(list)-count(list, intact) < witnessQuorum(list)
	return known && quorum && !s.outdated() && count(intent.Nodes, knowsOfNone) == len(intent.Nodes)
}

// missingFollowers returns the silent ones, unless those that were heard include a witness of any later config, even if every
// member has gone back with the store. Half of a large group soon holds each commit (S13). In a small one, a new member may be the only witness.
func (s *Set) missingFollowers(vouched, answered, intact func(shard.NodeID) bool) (silent []shard.NodeID) {
	config, forgetful := s.copy.Config(), 0
	list, _ := s.witnessList()
	// Vouching speaks only of epochs, so one that still runs gets time to report its log too.
	v := &s.declaration.vouching
	if vouchers := count(list, vouched); vouchers > v.vouchers {
		v.vouchers, v.vouchedAt = vouchers, s.host.Now
	}
	for _, node := range list {
		_, member := config.Listed(node)
		heard := answered(node) && s.recovery.reports[node].at != 0
		switch state := s.host.Layout.States[node]; {
		case member || heard && intact(node) || vouched(node) && s.host.Now.Sub(v.vouchedAt) >= recoveryGrace:
		case heard || state == placement.Removing || state == placement.Removed:
			forgetful++
		default:
			silent = append(silent, node)
		}
	}
	if CanSpare(len(silent)+forgetful, list, shard.Nodes(config.Members)) {
		return nil
	}
	return silent
}

// AwaitedFollowers returns those for which a recovery's swap has lately been held back.
func (s *Set) AwaitedFollowers() []shard.NodeID {
	if v := &s.declaration.vouching; v.epoch == s.copy.Config().Epoch && s.host.Now.Sub(v.at) <= recoveryTurn {
		return v.awaited
	}
	return nil
}

// vouching is a proposer's search for the nodes that may know of a swap from before the store's restart.
type vouching struct {
	epoch     shard.Epoch
	unvouched []shard.NodeID // Those that Vouched last wanted to hear from,
	at        shard.Instant  // and when.
	question  question
	awaited   []shard.NodeID // See missingFollowers.
	vouchers  int            // Among the witnesses,
	vouchedAt shard.Instant  // and when they last grew.
}

func (s *Set) canvass() {
	if v := &s.declaration.vouching; v.unvouched != nil && v.epoch == s.copy.Config().Epoch && s.host.Now.Sub(v.at) <= reportLife {
		s.ask(&v.question, v.unvouched, func(shard.NodeID) bool { return true }, &wire.Canvass{Sent: s.host.Now, Intent: shard.Intent{Epoch: v.epoch}})
	}
}
