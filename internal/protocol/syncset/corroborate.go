package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A node whose disk has gone back with the control store finds nothing missing from it. So if
// those that may have, and the silent ones, are enough to hide a swap, the silent ones must be heard (S10).

// Uncorroborated is the problem of a member whose swap waits for those.
const Uncorroborated = "some of its nodes restarted together with the control store, and it waits for its silent followers and members, since only they can show " +
	"that those were not restored from snapshots; " + silentWayOut

const silentWayOut = "start them, or `cascade remove` those that are gone for good, " +
	"or if that would leave under three hosts, give `cascade recover` --members-stopped --accept-loss"

// Unbroken reports that the copy has forgotten no intent since it last had a proof, or none at all.
func (s *Set) Unbroken() bool {
	w := s.host.Witness
	return s.Sure() && (s.copy.IsMember() || s.copy.Anchor() > s.openedAt || w.Whole(s.provenBy) || w.Whole(w.FirstBoot()))
}

// firstHand reports that a member has spoken since the store's restart, and knew all that the listed run did.
func (s *Set) firstHand(m shard.Member, vouches shard.Vouches) bool {
	switch {
	case s.host.Level < shard.Level4: // The vouches of an earlier release name no run.
		return s.recovery == nil || s.provesWhole()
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
	return slices.ContainsFunc(intent.Nodes, onlyVouched) ||
		slices.ContainsFunc(append(s.proposedWitnesses(intent), list), func(nodes []shard.NodeID) bool { return slices.ContainsFunc(nodes, broken) })
}

// uncorroborated returns the silent nodes that the swap must wait for. intent covers the known ones.
func (s *Set) uncorroborated(vouches shard.Vouches, intent shard.Intent) []shard.NodeID {
	list, _ := s.witnessList()
	// Vouching speaks only of epochs, so one that still runs gets time to report its intent and its log too.
	v, vouched := &s.declaration.vouching, func(node shard.NodeID) bool { return slices.Contains(vouches.Nodes, node) }
	if vouchers := count(list, vouched); vouchers > v.vouchers {
		v.vouchers, v.vouchedAt = vouchers, s.host.Now
	}
	silent, mayHide := s.silentAmong(list, nil, vouches)
	if mayHide && silent != nil || slices.ContainsFunc(silent, func(node shard.NodeID) bool { return slices.Contains(intent.Nodes, node) }) {
		return silent
	}
	// A member of a proposed config may have taken over with that one's witnesses, and then gone back.
	for _, next := range s.proposedWitnesses(intent) {
		if silent, mayHide := s.silentAmong(next, intent.Nodes, vouches); mayHide && silent != nil {
			return silent
		}
	}
	return nil
}

// silentAmong returns the silent members and witnesses, and whether they and those that may have gone back could
// hide a swap. Joiners count as members.
func (s *Set) silentAmong(witnesses, joiners []shard.NodeID, vouches shard.Vouches) (silent []shard.NodeID, mayHide bool) {
	config := s.copy.Config()
	var blind Blind
	for _, node := range s.informants() {
		listed, member := config.Listed(node)
		switch {
		case member && (!s.answered(node) || !s.firstHand(listed, vouches)):
			blind.Members++
		case member:
		case !slices.Contains(witnesses, node):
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
		if state := s.host.Layout.States[node]; !heard && state != placement.Removing && state != placement.Removed {
			silent = append(silent, node)
		}
	}
	return silent, blind.MayHideASwap(len(config.Members), witnesses)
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
