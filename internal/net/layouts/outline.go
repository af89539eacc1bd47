package layouts

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Outline is all that a client behind a gateway needs of a layout. It names no node, so it
// takes 12 KB where the layout of 3,000 nodes takes 590.
type Outline struct {
	Cluster       shard.ClusterID     `json:"cluster"`
	Version       shard.LayoutVersion `json:"version"`
	Levels        shard.Levels        `json:"levels"`
	RegionHomes   shard.Homes         `json:"region_homes,omitempty"`
	ProposedHomes shard.Homes         `json:"proposed_homes,omitempty"`
	Groups        []placement.GroupID `json:"groups"` // By shard.
	// Rounds has, by group, the longest way from the gateway to a planned primary, on to its farthest secondary and back.
	Rounds []time.Duration `json:"rounds"`
}

// OutlineOf returns a layout's outline for a gateway in a region.
func OutlineOf(l *placement.Layout, region shard.Region) *Outline {
	o := &Outline{
		Cluster: l.Cluster, Version: l.Version, Levels: l.Levels, RegionHomes: l.RegionHomes, ProposedHomes: l.ProposedHomes,
		Rounds: make([]time.Duration, len(l.Groups)),
	}
	for _, home := range l.Homes {
		o.Groups = append(o.Groups, home.Group)
		for _, member := range home.Members {
			primary := l.RegionOf(home.Members[0])
			round := l.Distances.Between(region, primary) + l.Distances.Between(primary, l.RegionOf(member))
			o.Rounds[home.Group] = max(o.Rounds[home.Group], round)
		}
	}
	return o
}

// ParseOutline reads an answer to wire.Outline that is not empty.
func ParseOutline(document []byte) (*Outline, error) {
	o := new(Outline)
	if err := json.Unmarshal(document, o); err != nil {
		return nil, err
	}
	if len(o.Groups) < 1 || len(o.Groups) > shard.MaxShards {
		return nil, fmt.Errorf("it has %d shards", len(o.Groups))
	}
	if slices.Min(o.Groups) < 0 || int(slices.Max(o.Groups)) >= len(o.Rounds) {
		return nil, errors.New("a shard is in no group")
	}
	return o, o.RegionHomes.Check()
}

// Layout returns a layout that has no nodes.
func (o *Outline) Layout() *placement.Layout {
	l := &placement.Layout{Cluster: o.Cluster, Version: o.Version, Groups: make([]placement.Group, len(o.Rounds))}
	l.Levels, l.RegionHomes, l.ProposedHomes = o.Levels, o.RegionHomes, o.ProposedHomes
	l.Homes = make([]placement.Home, len(o.Groups))
	for id, group := range o.Groups {
		l.Homes[id].Group = group
	}
	return l
}
