package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/spread"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Share is one generator's part in a run on many machines. The generators of a
// region divide the groups among them, and each has users of its own there. So
// it knows every write to the keys that it reads, and needs no other generator
// to check an answer.
type Share struct {
	Region shard.Region `json:"region"`
	Part   int          `json:"part"` // From 1 to Parts, within the region.
	Parts  int          `json:"parts"`
	// Start is when measuring begins, on every machine.
	Start time.Time `json:"start"`
	// Stages multiply the rates, each for the whole of Options.Duration.
	Stages   []float64     `json:"stages"`
	Interval time.Duration `json:"interval_ns"` // Between two records.
	// HotShard confines the keys to shard 0, and leaves those of other runs alone.
	HotShard bool `json:"hot_shard,omitempty"`
	// Tune calls TuneProcess, once the size of this part is known.
	Tune bool `json:"-"`
}

// Check returns the reason that s cannot be part of this load, or nil.
func (s Share) Check(o Options) error {
	switch {
	case s.Region == "":
		return errors.New("a part of a load needs the region that this machine is in")
	case s.Part < 1 || s.Part > s.Parts:
		return fmt.Errorf("a part is numbered from 1 to the number of parts, so %d/%d is not one", s.Part, s.Parts)
	case s.Start.IsZero():
		return errors.New("a part of a load needs the time at which all parts start")
	}
	return s.CheckTimeline(o)
}

// CheckTimeline returns the reason that this load cannot be recorded by s's stages and
// intervals, or nil.
func (s Share) CheckTimeline(o Options) error {
	badStage := func(f float64) bool { return !(f > 0) || f*max(o.ReadRate, o.WriteRate, 1) > maxRate }
	switch length := time.Duration(len(s.Stages)) * o.Duration; {
	case s.Interval < time.Second/10:
		return fmt.Errorf("the interval must be at least 100ms, not %v", s.Interval)
	case len(s.Stages) == 0 || slices.ContainsFunc(s.Stages, badStage):
		return fmt.Errorf("each stage must be above 0, and keep the rates within %d a second", maxRate)
	case o.Writers > 0 || o.Readers > 0:
		return errors.New("a load with a timeline has no closed loops")
	case o.Burst.wanted() && o.Burst.At == 0:
		return errors.New("in a load with a timeline, a burst needs the time at which it begins")
	case length > 0 && max(o.Burst.At, o.ReconnectAt) >= length:
		return fmt.Errorf("a burst or a reconnection must begin within the run's %v", length)
	}
	return o.Check()
}

// scope is the part of a cluster that a load works on.
type scope struct {
	// layout has only the groups of these shards, so that no client's size depends
	// on the rest of the fleet.
	layout  *placement.Layout
	shards  []shard.ID
	nodes   []placement.Node // Those that are surveyed, and that busy clients read from.
	region  shard.Region     // Where all clients are. If empty, each is beside its node.
	portion float64          // Of the whole load.
}

func wholeScope(layout *placement.Layout) scope {
	s := scope{layout: layout, nodes: layout.Nodes, portion: 1}
	for id := range shard.ID(layout.Shards()) {
		s.shards = append(s.shards, id)
	}
	return s
}

// groups returns how many groups the load works on.
func (s scope) groups() (groups int) {
	for _, g := range s.layout.Groups {
		groups += min(len(g.Nodes), 1)
	}
	return groups
}

func (s Share) wants(id shard.ID) bool { return !s.HotShard || id == 0 }

// scope gives this part some groups, and its share of their nodes in the region. Its portion of the load is its
// share of all nodes, so all followers are about equally busy.
func (s Share) scope(whole *placement.Layout, pooled bool) (scope, error) {
	loaded := make([]bool, len(whole.Groups))
	for id, home := range whole.Homes {
		loaded[home.Group] = loaded[home.Group] || s.wants(shard.ID(id))
	}
	var groups []placement.GroupID
	nodes := 0
	for g, group := range whole.EachGroup {
		if loaded[g] {
			groups, nodes = append(groups, g), nodes+len(group.Nodes)
		}
	}
	var among Share
	if pooled {
		groups, among = s.class(whole, groups)
	} else {
		groups, among = s.nearGroups(whole, groups)
	}
	mine := make([]bool, len(whole.Groups))
	for _, g := range groups {
		mine[g] = true
	}
	own := scope{layout: narrow(whole, mine), region: s.Region}
	for id, home := range whole.Homes {
		if mine[home.Group] && s.wants(shard.ID(id)) {
			own.shards = append(own.shards, shard.ID(id))
		}
	}
	own.nodes = slices.DeleteFunc(slices.Clone(own.layout.Nodes), func(n placement.Node) bool { return n.Region != s.Region })
	if len(own.nodes) < among.Parts {
		return scope{}, fmt.Errorf("region %q has %d nodes to load, which is too few for %d parts", s.Region, len(own.nodes), among.Parts)
	}
	own.nodes = dealtTo(among, own.nodes)
	own.portion = float64(len(own.nodes)) / float64(nodes)
	return own, nil
}

// nearGroups deals out the groups that have nodes in the region, unless those are too few. It also returns this
// part's place among the parts that have the same groups.
func (s Share) nearGroups(whole *placement.Layout, groups []placement.GroupID) (_ []placement.GroupID, among Share) {
	here := func(id shard.NodeID) bool { return whole.RegionOf(id) == s.Region }
	groups = slices.DeleteFunc(groups, func(g placement.GroupID) bool { return !slices.ContainsFunc(whole.Groups[g].Nodes, here) })
	if len(groups) < s.Parts {
		return groups, s
	}
	return dealtTo(s, groups), Share{Part: 1, Parts: 1}
}

// class is nearGroups for a pooled load, whose parts stand for a region's gateways. They divide the groups as those do.
func (s Share) class(whole *placement.Layout, groups []placement.GroupID) (_ []placement.GroupID, among Share) {
	classes := spread.Divide(s.Parts, whole)
	own := classes.OfGateway(s.Part - 1)
	among = Share{Part: (s.Part-1)/classes.Count + 1, Parts: classes.Size(own, s.Parts)}
	return slices.DeleteFunc(groups, func(g placement.GroupID) bool { return classes.OfGroup[g] != own }), among
}

// dealtTo returns what a part gets if all is dealt out in turn.
func dealtTo[T placement.GroupID | placement.Node](s Share, all []T) (own []T) {
	for i := s.Part - 1; i < len(all); i += s.Parts {
		own = append(own, all[i])
	}
	return own
}

// narrow returns a layout in which the other groups are empty.
func narrow(whole *placement.Layout, keep []bool) *placement.Layout {
	l, kept := *whole, map[shard.NodeID]bool{}
	l.Groups, l.Homes = slices.Clone(l.Groups), slices.Clone(l.Homes)
	for g := range l.Groups {
		if !keep[g] {
			l.Groups[g] = placement.Group{}
		}
		for _, id := range l.Groups[g].Nodes {
			kept[id] = true
		}
	}
	for id, home := range l.Homes {
		if !keep[home.Group] {
			l.Homes[id] = placement.Home{Group: home.Group}
		}
	}
	l.Nodes = slices.DeleteFunc(slices.Clone(l.Nodes), func(n placement.Node) bool { return !kept[n.ID] })
	return &l
}

// options returns this part of the whole load.
func (s Share) options(o Options, own scope, regions []shard.Region) Options {
	region := slices.Index(regions, s.Region)
	o.prefix = fmt.Sprintf("bench:r%dp%d", region, s.Part)
	if s.HotShard {
		o.prefix += "hot"
	}
	o.Seed += uint64(region)<<48 + uint64(s.Part)
	o.Keys = max(1, int(math.Round(float64(o.Keys)*own.portion)))
	o.WriteRate, o.ReadRate = o.WriteRate*own.portion, o.ReadRate*own.portion
	o.Burst.WriteRate, o.Burst.ReadRate = o.Burst.WriteRate*own.portion, o.Burst.ReadRate*own.portion
	if o.Clients > 0 { // Every generator needs one, and the first ones take the remainder.
		generators, rank := len(regions)*s.Parts, (s.Part-1)*len(regions)+region
		o.Clients = max(1, (o.Clients+generators-1-rank)/generators)
	}
	return o
}

// regionsOf returns the regions that have nodes, in order.
func regionsOf(nodes []placement.Node) (regions []shard.Region) {
	for _, n := range nodes {
		regions = append(regions, n.Region)
	}
	slices.SortFunc(regions, cmp.Compare)
	return slices.Compact(regions)
}
