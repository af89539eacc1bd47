package syncset

import (
	"iter"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A swap can take effect although its proposer never hears that it has won. Any other node that it lists may
// read the config from the store, and take over with half of that config's witnesses (S10).

// MayHaveSeatedAJoiner reports that this node may have added one to a stored config before the store's
// restart. That the members know of no later config then proves nothing, so it vouches for no run.
func (s *Set) MayHaveSeatedAJoiner(stored shard.Config) bool {
	members := shard.Nodes(stored.Members)
	seats := func(intent shard.Intent) bool {
		return intent.Epoch == stored.Epoch && slices.Contains(intent.Nodes, s.host.Self.Node) &&
			slices.ContainsFunc(intent.Nodes, func(node shard.NodeID) bool { return !slices.Contains(members, node) })
	}
	return slices.Contains(members, s.host.Self.Node) &&
		(s.declaration.doubted == stored.Epoch && seats(s.declaration.intent) || seats(s.testimonies.claims.fixed))
}

// nextWitnesses returns those of a plan's configs. If it cannot tell, it returns each list that it knows, and false.
func (s *Set) nextWitnesses(plan shard.Plan, roster shard.Roster) (lists [][]shard.NodeID, certain bool) {
	present, _ := s.witnessList()
	lists = [][]shard.NodeID{present, s.host.Layout.Holders(s.copy.ID)}
	if len(roster.Nodes) > 0 {
		lists = append(lists, roster.Nodes)
	}
	for _, list := range lists {
		if plan.Witnesses == shard.DigestOf(list) {
			return [][]shard.NodeID{list}, true
		}
	}
	return lists, false
}

// proposals yields each plan of an intent that is in force, with each list of witnesses that its configs may have, as far as this node knows.
func (s *Set) proposals(intent shard.Intent) iter.Seq2[shard.Plan, []shard.NodeID] {
	return func(yield func(shard.Plan, []shard.NodeID) bool) {
		for _, plan := range intent.Plans {
			lists, _ := s.nextWitnesses(plan, intent.Roster)
			for _, list := range lists {
				if slices.Contains(intent.Nodes, plan.By) && !yield(plan, list) {
					return
				}
			}
		}
	}
}

// heardNextWitnesses reports that those who have answered overlap any half of the witnesses of each proposed config.
func (s *Set) heardNextWitnesses(intent shard.Intent) bool {
	for _, next := range s.proposals(intent) {
		if s.halfUnheard(next) {
			return false
		}
	}
	return true
}

func (s *Set) halfUnheard(witnesses []shard.NodeID) bool {
	return len(witnesses)-count(witnesses, s.answeredIntact) >= witnessQuorum(witnesses)
}
