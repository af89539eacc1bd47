package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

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
// store restarted, or that next is safe even so. The vouchers have found nothing missing from it since. If it reports
// false, it has asked the other nodes.
func (s *Set) Vouched(next shard.Config, vouches shard.Vouches) bool {
	vouched := s.vouched(next, vouches) || s.trustsStore()
	if vouched {
		s.declaration.vouching.unvouched = nil
	} else {
		s.canvass()
	}
	return vouched
}

// trustsStore reports that the store has forgotten nothing, since an operator has ruled restores out. That needs
// no node's word. The running nodes still get their time, in which they would show that the operator was wrong.
func (s *Set) trustsStore() bool {
	if !s.host.TrustsDisks || s.outdated() || s.recovery != nil && s.obstacle() != "" {
		return false
	}
	return s.host.Now.Sub(s.declaration.heardAt) >= recoveryGrace
}

func (s *Set) vouched(next shard.Config, vouches shard.Vouches) bool {
	if s.recovery != nil && s.obstacle() != "" {
		return false // It may have proposed on the record of its stop, before it heard of the restart.
	}
	config, v := s.copy.Config(), &s.declaration.vouching
	if v.epoch != config.Epoch {
		*v = vouching{epoch: config.Epoch}
	}
	vouches = s.withListedRuns(vouches)
	list, known := s.witnessList()
	members := shard.Nodes(config.Members)
	vouched := func(node shard.NodeID) bool { return slices.Contains(vouches.Nodes, node) }
	secondHand := slices.ContainsFunc(config.Members, func(m shard.Member) bool {
		return (vouched(m.Node) || s.answered(m.Node)) && !s.firstHand(m, vouches)
	})
	v.awaited, v.doubtsPrimary = nil, secondHand && !s.firstHand(config.Primary(), vouches)
	membersVouched := count(members, vouched) == len(members)
	runsVouched := !slices.ContainsFunc(config.Members, func(m shard.Member) bool {
		return m.Boot != shard.NoBoot && !slices.Contains(vouches.Runs, m)
	})
	if membersVouched && runsVouched && !secondHand {
		return true
	}
	intent, everyone := shard.Intent{Epoch: config.Epoch}, true
	v.unvouched, v.at = nil, s.host.Now
	for _, node := range s.informants() {
		named := inForce(s.testimony(node))
		intent = intent.With(named)
		everyone = everyone && (s.answered(node) || !slices.Contains(list, node) && !slices.Contains(members, node))
		if !vouched(node) || !s.answeredIntact(node) || len(named.Nodes) > 0 {
			v.unvouched = append(v.unvouched, node)
		}
	}
	if secondHand || s.someMayHaveGoneBack(vouches, intent) {
		v.awaited = s.uncorroborated(vouches, intent)
	}
	// The holders cannot stand in for the witnesses here. A later layout may have dropped those that know of a swap.
	if !known || v.awaited != nil || s.outdated() || slices.ContainsFunc(s.informants(), s.outrunBy) {
		return false
	}
	// What a lost disk knew is gone. If every node answers, there is nobody left to wait for.
	knowsOfNone := func(node shard.NodeID) bool {
		// One that has not heard of the restart would still believe a late answer to its swap.
		settled := !s.testimony(node).Swapping || s.testimony(node).Restart == s.declaration.restart
		return vouched(node) || settled && (s.answeredIntact(node) || everyone && s.answered(node))
	}
	quorum := everyone || 2*count(members, s.answeredIntact) >= len(members) && !s.halfUnheard(list)
	unheard := slices.DeleteFunc(slices.Clone(intent.Nodes), knowsOfNone)
	// A later swap took a member or a joiner, and then another of those or half of the next witnesses.
	noneListed := len(unheard) == 0 && count(members, knowsOfNone) == len(members)
	if membersVouched { // If one speaks at second hand, uncorroborated has asked for the joiners and the next witnesses.
		return secondHand || noneListed || len(unheard) == 1 && s.heardNextWitnesses(intent)
	}
	return quorum && (noneListed || s.heardNextWitnesses(intent)) &&
		(len(unheard) == 0 || len(unheard) == 1 && !secondHand && s.passes(next, unheard[0], intent))
}

// answered reports that a node has testified since this one heard of the store's restart, and since its last absence.
func (s *Set) answered(node shard.NodeID) bool {
	sent := s.testimony(node).Sent
	return sent > s.declaration.heardAt && sent >= s.awayAt()
}

func (s *Set) answeredIntact(node shard.NodeID) bool {
	return s.answered(node) && s.testimony(node).Intact
}

// vouching is a proposer's search for the nodes that may know of a swap from before the store's restart.
type vouching struct {
	epoch     shard.Epoch
	unvouched []shard.NodeID // Those that Vouched last wanted to hear from,
	at        shard.Instant  // and when.
	question  question
	awaited   []shard.NodeID // See uncorroborated.
	vouchers  int            // Among the witnesses,
	vouchedAt shard.Instant  // and when they last grew.

	passing []shard.Member // See pass.go.

	doubtsPrimary bool // It may have forgotten a swap of its own. See tail.go.
	inquiry       question
	reports       map[shard.NodeID]report // Unless a recovery has them.
}

// canvassAhead asks beside a recovery's inquiry what its swap would then have to ask.
func (s *Set) canvassAhead() {
	v, epoch := &s.declaration.vouching, s.copy.Config().Epoch
	if s.host.StoreRestart != "" && v.epoch != epoch && s.recovery.widenedAt != 0 {
		*v = vouching{epoch: epoch, unvouched: s.informants(), at: s.host.Now}
		s.canvass()
	}
}

func (s *Set) canvass() {
	v, config := &s.declaration.vouching, s.copy.Config()
	if v.epoch != config.Epoch || s.host.Now.Sub(v.at) > reportLife {
		return
	}
	// A follower's word seldom changes, and the whole group's answers on every beat would keep this node late.
	open := func(node shard.NodeID) bool {
		_, member := config.Listed(node)
		return member || !s.answeredIntact(node) || s.host.Now.Sub(s.testimony(node).Sent) >= reportLife
	}
	s.ask(&v.question, v.unvouched, open, &wire.Canvass{Sent: s.host.Now, Intent: shard.Intent{Epoch: v.epoch}})
	if v.doubtsPrimary && s.recovery == nil && v.inquiry.due(s) {
		s.ask(&v.inquiry, s.informants(), func(node shard.NodeID) bool { return v.reports[node].at == 0 || s.outrunBy(node) }, &wire.Inquiry{Config: config})
		s.askForTails()
	}
}
