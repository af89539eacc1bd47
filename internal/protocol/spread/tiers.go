// Package spread decides where a client would rather send its reads: to which of a group's followers, and through
// which class of gateways. Each client decides alone, so the rules must not send all to the same place. It is pure.
package spread

// Tier ranks the nodes of one region. A client reads from the best tier in which a node is well.
type Tier int

// The tiers, from the best.
const (
	Home Tier = iota
	OtherZone
	Contended
)

// Node is one of a group's nodes, as one client sees it.
type Node struct {
	Follower  bool // Clients read from it while all is well, so it is no member and no newcomer.
	InZone    bool // It is in the client's zone.
	Contended bool // Its host is short of processor time.
}

// Tiers ranks a group's nodes in one region, which the client has put in a random order of its own.
//
// The followers of the client's zone are its home. Each one whose host is contended is replaced by one from
// another zone, or the rest of the zone would get all of its reads. Contention counts only while at most half
// of the followers have it, since the others would then be no better off.
func Tiers(nodes []Node) []Tier {
	var followers, inZone, contended, lacking int
	for _, n := range nodes {
		if n.Follower {
			followers++
			inZone += count(n.InZone)
			contended += count(n.Contended)
			lacking += count(n.InZone && n.Contended)
		}
	}
	avoids := 2*contended <= followers
	if !avoids {
		lacking = 0
	}
	tiers := make([]Tier, len(nodes))
	for i, n := range nodes {
		switch {
		case n.Contended && avoids:
			tiers[i] = Contended
		case n.InZone || inZone == 0:
			tiers[i] = Home
		case n.Follower && lacking > 0:
			tiers[i] = Home
			lacking--
		default:
			tiers[i] = OtherZone
		}
	}
	return tiers
}

func count(holds bool) int {
	if holds {
		return 1
	}
	return 0
}
