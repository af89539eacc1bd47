package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A node whose disk has gone back with the control store finds nothing missing from it. So if
// those that may have, and the silent ones, are enough to hide a swap, the silent ones must be heard (S10).

// Uncorroborated is the problem of a member whose swap waits for those.
const Uncorroborated = "some of its nodes restarted together with the control store, and it waits for its silent followers and members, since only they can show " +
	"that those were not restored from snapshots; " + silentWayOut

const silentWayOut = "start them, or `cascade remove` those that are gone for good, " +
	"or if that would leave under three hosts, run `cascade recover`"

// Unbroken reports that the copy has forgotten no intent since it last had a proof, or none at all.
func (s *Set) Unbroken() bool {
	w := s.host.Witness
	return s.Sure() && (s.copy.IsMember() || s.copy.Anchor() > s.openedAt || w.Whole(s.provenBy) || w.Whole(w.FirstBoot()))
}

// firstHand reports that a member has spoken since the store's restart, and knew all that the listed run did.
func (s *Set) firstHand(m shard.Member, vouches shard.Vouches) bool {
	switch {
	case slices.Contains(vouches.Nodes, m.Node) && (m.Boot == shard.NoBoot || slices.Contains(vouches.Runs, m)):
		return true
	case m.Node != s.host.Self.Node:
		return s.answeredIntact(m.Node) && !s.testimony(m.Node).Broken && s.host.Peers.Get(m.Node).Member() == m
	}
	return m == s.host.Self && s.Sure() || s.recovery != nil && s.provesWhole()
}

// someMayHaveGoneBack reports that a witness of the config, or of one that an intent proposes, has answered with
// no proof of its disk, or that a joiner has only vouched, which shows nothing of its disk.
func (s *Set) someMayHaveGoneBack(vouches shard.Vouches, intent shard.Intent) bool {
	list, _ := s.witnessList()
	broken := func(node shard.NodeID) bool { return s.answered(node) && s.testimony(node).Broken }
	onlyVouched := func(node shard.NodeID) bool {
		_, member := s.copy.Config().Listed(node)
		return !member && !s.answered(node) && slices.Contains(vouches.Nodes, node)
	}
	for _, next := range s.proposals(intent) {
		if slices.ContainsFunc(next, broken) {
			return true
		}
	}
	return slices.ContainsFunc(list, broken) || slices.ContainsFunc(intent.Nodes, broken) || slices.ContainsFunc(intent.Nodes, onlyVouched)
}

// uncorroborated returns the silent nodes that the swap must wait for. intent covers the known ones.
func (s *Set) uncorroborated(vouches shard.Vouches, intent shard.Intent) []shard.NodeID {
	list, _ := s.witnessList()
	// Vouching speaks only of epochs, so one that still runs gets time to report its intent and its log too.
	v, vouched := &s.declaration.vouching, func(node shard.NodeID) bool { return slices.Contains(vouches.Nodes, node) }
	if vouchers := count(list, vouched); vouchers > v.vouchers {
		v.vouchers, v.vouchedAt = vouchers, s.host.Now
	}
	members := len(s.copy.Config().Members)
	silent, blind := s.silentAmong(list, nil, vouches)
	named := func(node shard.NodeID) bool { return slices.Contains(intent.Nodes, node) }
	if silent != nil && blind.MayHideASwap(members, list) || slices.ContainsFunc(silent, named) {
		return silent
	}
	// A member of a proposed config may have taken over with that one's witnesses, and then gone back.
	for plan, next := range s.proposals(intent) {
		if next == nil { // Any node of the cluster may have been one.
			if silent := s.yetToVouch(vouches); silent != nil {
				return silent
			}
			continue
		}
		silent, blind := s.silentAmong(next, intent.Nodes, vouches)
		if silent != nil && blind.seated(s.openSeats(plan, vouches)).MayHideASwap(members, next) {
			return silent
		}
	}
	return nil
}

// yetToVouch returns the nodes of the cluster that have neither vouched nor answered.
func (s *Set) yetToVouch(vouches shard.Vouches) (silent []shard.NodeID) {
	for _, node := range s.host.Layout.Nodes {
		if !slices.Contains(vouches.Nodes, node.ID) && !s.answered(node.ID) && !s.host.Layout.GivenUp(node.ID) {
			silent = append(silent, node.ID)
		}
	}
	return silent
}

// openSeats returns how many members of one of a plan's configs could hide a swap of it. The others speak at first hand,
// and all its configs keep them. A proposer that does not may have had a wider plan.
func (s *Set) openSeats(plan shard.Plan, vouches shard.Vouches) int {
	config := s.copy.Config()
	if proposer, member := config.Listed(plan.By); !member || !s.accountsFor(proposer, vouches) {
		return shard.FullSet
	}
	return shard.FullSet - count(config.Members, func(m shard.Member) bool { return !slices.Contains(plan.Drops, m.Node) && s.accountsFor(m, vouches) })
}

// accountsFor reports that a member has answered, and would have reported any intent that the listed run saved.
func (s *Set) accountsFor(m shard.Member, vouches shard.Vouches) bool {
	return s.answered(m.Node) && s.firstHand(m, vouches)
}

// silentAmong returns the silent members and witnesses, and counts them with those that may have gone back.
// A later layout may have dropped some of them. Joiners count as members, even one that came with a later layout than the witnesses.
func (s *Set) silentAmong(witnesses, joiners []shard.NodeID, vouches shard.Vouches) (silent []shard.NodeID, blind Blind) {
	config := s.copy.Config()
	for _, node := range union(s.informants(), slices.Concat(witnesses, joiners)) {
		listed, member := config.Listed(node)
		switch {
		case member && !s.accountsFor(listed, vouches):
			blind.Members++
		case member:
		case !slices.Contains(witnesses, node) && !slices.Contains(joiners, node):
			continue
		case s.answeredIntact(node) && !s.testimony(node).Broken:
		case slices.Contains(joiners, node):
			blind.Members++
		default:
			blind.Followers++
		}
		heard := node == s.host.Self.Node || s.answered(node) && (s.reportOf(node).at != 0 || !s.mayOutrun(node))
		if heard && s.answeredIntact(node) || slices.Contains(vouches.Nodes, node) && s.host.Now.Sub(s.declaration.vouching.vouchedAt) >= recoveryGrace {
			continue
		}
		blind.Unheard++
		if !heard && !s.host.Layout.GivenUp(node) {
			silent = append(silent, node)
		}
	}
	return silent, blind
}

// Corroborators returns the nodes for which a swap or a confirmation has lately been held back.
func (s *Set) Corroborators() []shard.NodeID {
	if v := &s.declaration.vouching; v.epoch == s.copy.Config().Epoch && s.host.Now.Sub(v.at) <= recoveryTurn {
		return v.awaited
	}
	if s.confirms() {
		return s.confirmation.awaited
	}
	return nil
}
