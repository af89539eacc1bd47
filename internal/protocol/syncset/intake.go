package syncset

import (
	"github.com/cascade-kv/cascade/internal/protocol/credit"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
)

// IntakeLimit returns the limit of the node's credit.Intake.
func (n *Node) IntakeLimit() credit.Rate { return n.intake.Limit() }

// reviewIntake comes first in a tick, while led still counts the primaries of the tick before.
func (n *Node) reviewIntake() {
	if n.led == 0 {
		n.intake = credit.Intake{}
		return
	}
	all := followersOf(n.host)
	n.intake.Review(credit.Followers{Count: all.Followers, LateFollowers: all.LateFollowers}, n.host.Now)
}

// followersOf adds up what a primary has lately heard of its followers.
func followersOf(host *replica.Host) (all peer.Census) {
	for _, p := range host.Peers.All() {
		if host.Now.Sub(p.HeardAt) < censusLife {
			all.Add(p.Below)
		}
	}
	return all
}
