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

// uncorroborated returns the silent nodes that the swap must wait for. named are those that the known intents name.
func (s *Set) uncorroborated(vouches shard.Vouches, named []shard.NodeID) (silent []shard.NodeID) {
	config, v := s.copy.Config(), &s.declaration.vouching
	list, _ := s.witnessList()
	vouched := func(node shard.NodeID) bool { return slices.Contains(vouches.Nodes, node) }
	// Vouching speaks only of epochs, so one that still runs gets time to report its intent and its log too.
	if vouchers := count(list, vouched); vouchers > v.vouchers {
		v.vouchers, v.vouchedAt = vouchers, s.host.Now
	}
	var blind Blind
	for _, node := range s.informants() {
		listed, member := config.Listed(node)
		switch {
		case member && (!s.answered(node) || !s.firstHand(listed, vouches)):
			blind.Members++
		case member:
		case !slices.Contains(list, node):
			continue
		case !s.answeredIntact(node) || s.testimony(node).Broken:
			blind.Followers++
		}
		heard := node == s.host.Self.Node || s.answered(node) && (s.reportOf(node).at != 0 || !s.mayOutrun(node))
		if heard && s.answeredIntact(node) || vouched(node) && s.host.Now.Sub(v.vouchedAt) >= recoveryGrace {
			continue
		}
		blind.Unheard++
		if state := s.host.Layout.States[node]; !heard && state != placement.Removing && state != placement.Removed {
			silent = append(silent, node)
		}
	}
	if blind.MayHideASwap(len(config.Members), list) || slices.ContainsFunc(silent, func(node shard.NodeID) bool { return slices.Contains(named, node) }) {
		return silent
	}
	return nil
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
