package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/spread"
)

// rank is how much a router would rather read from other nodes of a group than from this one, while all are well.
type rank struct {
	distance time.Duration // Below zero for Options.Prefer.
	tier     spread.Tier
}

func byRank(a, b *peer) int {
	return cmp.Or(cmp.Compare(a.rank.distance, b.rank.distance), cmp.Compare(a.rank.tier, b.rank.tier), byLot(a, b))
}

func byLot(a, b *peer) int { return cmp.Compare(a.lot, b.lot) }

// newGroup ranks a group's nodes, whose memberships have been counted.
func newGroup(nodes []*peer, layout *placement.Layout, o Options) *group {
	zone := cmp.Or(o.Zone, layout.ZoneOf(o.Self))
	slices.SortFunc(nodes, func(a, b *peer) int { return cmp.Or(byDistance(a, b), byLot(a, b)) })
	for rest := nodes; len(rest) > 0; {
		var region []spread.Node
		for len(region) < len(rest) && rest[len(region)].distance == rest[0].distance {
			p := rest[len(region)]
			region = append(region, spread.Node{
				Follower:  p.memberships == 0 && !layout.Newcomers[p.ID],
				InZone:    zone != "" && p.Zone == zone && p.Region == o.Region,
				Contended: layout.Contended(p.ID),
			})
		}
		for i, tier := range spread.Tiers(region) {
			rest[i].rank = rank{rest[i].distance, tier}
			if rest[i].ID == o.Prefer {
				rest[i].rank = rank{distance: -1}
			}
		}
		rest = rest[len(region):]
	}
	slices.SortFunc(nodes, byRank)
	return &group{order: nodes}
}
