package syncset

import (
	"cmp"
	"maps"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A primary that takes nothing in has no write that waits for a commit, so its turn would never end (S16). Only
// a sender can tell. A forwarder or a client whose writes get nowhere soon sends one through a secondary, which then is a sender too.

// takesNothingIn is the cause of a takeover by this rule.
const takesNothingIn = "the primary takes no writes in"

// unanswered is what a node knows of the writes that other nodes take as primaries.
type unanswered struct {
	waited map[shard.NodeID]time.Duration
	tookAt map[shard.NodeID]shard.Instant // When an entry with a request last came from each of those, or the wait was first known.
}

// SetUnanswered takes for how long this node's forwarder has had writes for each primary that has answered none.
func (n *Node) SetUnanswered(waited map[shard.NodeID]time.Duration) {
	u := &n.unanswered
	u.waited = waited
	maps.DeleteFunc(u.tookAt, func(node shard.NodeID, _ shard.Instant) bool { return waited[node] == 0 })
	for node := range waited {
		if u.tookAt == nil {
			u.tookAt = map[shard.NodeID]shard.Instant{}
		}
		u.tookAt[node] = cmp.Or(u.tookAt[node], n.host.Now)
	}
}

// noteEntries takes entries from a primary. Expiry makes entries too, which show nothing.
func (u *unanswered) noteEntries(from shard.NodeID, entries []shard.Entry, now shard.Instant) {
	if u.waited[from] == 0 {
		return
	}
	for _, e := range entries {
		if e.Receipt().Request != (shard.RequestID{}) {
			u.tookAt[from] = now
			return
		}
	}
}

// primaryTakesNothingIn reports that the primary has long answered none of this node's writes, and logged nobody else's.
// One that is flooded logs many.
func (s *Set) primaryTakesNothingIn() bool {
	node, u := s.copy.Config().Primary().Node, &s.node.unanswered
	waited := u.waited[node]
	if waited == 0 {
		return false
	}
	primary := s.host.Peers.Get(node)
	idle := s.host.Now.Sub(max(u.tookAt[node], s.term.since, s.host.AwokeAt))
	return min(waited, idle) > intakePatience+primary.Allowance()+primary.Slack()
}

// reviewIntake takes the shard from such a primary, and keeps that out of the sync set for a while.
func (s *Set) reviewIntake() {
	config := s.copy.Config()
	primary := s.host.Peers.Get(config.Primary().Node)
	othersSeeToIt := s.suspicion.since != 0 || s.proposal != nil
	if s.primaryTakesNothingIn() && !othersSeeToIt && s.maySucceed(primary, config.Epoch) {
		s.node.bench(config.Primary(), slowCooldown)
		s.succeed(takesNothingIn, false)
	}
}
