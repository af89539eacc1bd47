package layouts

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Outline is all that a client behind a gateway needs of a layout. It names no node, so it
// takes a few kilobytes where the layout of 3,000 nodes takes 590.
type Outline struct {
	Cluster       shard.ClusterID     `json:"cluster"`
	Version       shard.LayoutVersion `json:"version"`
	Levels        shard.Levels        `json:"levels"`
	RegionHomes   shard.Homes         `json:"region_homes,omitempty"`
	ProposedHomes shard.Homes         `json:"proposed_homes,omitempty"`
	Runs          []Run               `json:"runs"` // In the order of the shards.
	// Rounds has, by group, the longest way from the gateway to a planned primary, on to its farthest secondary and back.
	Rounds []time.Duration `json:"rounds"`
}

// Run is some consecutive shards of one group.
type Run struct {
	Group  placement.GroupID `json:"g"`
	Shards int               `json:"n"`
}

// OutlineOf returns a layout's outline for a gateway in a region.
func OutlineOf(l *placement.Layout, region shard.Region) *Outline {
	o := &Outline{
		Cluster: l.Cluster, Version: l.Version, Levels: l.Levels, RegionHomes: l.RegionHomes, ProposedHomes: l.ProposedHomes,
		Rounds: make([]time.Duration, len(l.Groups)),
	}
	for id, home := range l.Homes {
		if id == 0 || home.Group != l.Homes[id-1].Group {
			o.Runs = append(o.Runs, Run{Group: home.Group})
		}
		o.Runs[len(o.Runs)-1].Shards++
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
	o, left := new(Outline), shard.MaxShards
	if err := json.Unmarshal(document, o); err != nil {
		return nil, err
	}
	for _, run := range o.Runs {
		if run.Shards < 1 || run.Shards > left || run.Group < 0 || int(run.Group) >= len(o.Rounds) {
			return nil, errors.New("its shards do not fit its groups")
		}
		left -= run.Shards
	}
	if len(o.Runs) == 0 {
		return nil, errors.New("it has no shards")
	}
	return o, o.RegionHomes.Check()
}

// Layout returns a layout that has no nodes.
func (o *Outline) Layout() *placement.Layout {
	l := &placement.Layout{Cluster: o.Cluster, Version: o.Version, Groups: make([]placement.Group, len(o.Rounds))}
	l.Levels, l.RegionHomes, l.ProposedHomes = o.Levels, o.RegionHomes, o.ProposedHomes
	for _, run := range o.Runs {
		l.Homes = append(l.Homes, slices.Repeat([]placement.Home{{Group: run.Group}}, run.Shards)...)
	}
	return l
}
