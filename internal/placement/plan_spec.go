package placement

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Defaults for a Spec's zero fields.
const (
	DefaultFanout   = 8
	DefaultSyncSets = 1
)

// DefaultShards is for a cluster that is meant to last, since the number cannot change. It leaves room for dozens of
// groups, and is the most that one sync set reviews in every tick. See journal/links-before-a-failover.md.
const DefaultShards = 256

// Spec is the shape that an operator asks for.
type Spec struct {
	Shards    int `json:"shards"`
	Nodes     int `json:"nodes"`     // How many to wait for before the first plan.
	Followers int `json:"followers"` // For each shard, beside its three members.
	Fanout    int `json:"fanout"`
	// SyncSets is the number of sync sets in a group. Three raised a group's peak of writes by 9% to 52%. The default is
	// one, since a single fsync and a single stream of frames then serve all of the group's shards. Raise it where
	// a primary's lock limits the writes. See journal/applying-beside-the-steps.md.
	SyncSets int `json:"sync_sets"`
	// LocalSync keeps each sync set in one region. With six regions, that took a write's median from 67 ms
	// to 3 (docs/performance.md). It is off because a lost region then loses confirmed writes. Turn it on
	// only for data that can be made again. See journal/enough-disks.md.
	LocalSync bool      `json:"local_sync"`
	Distances Distances `json:"distances"`
	// Homes lists the regions that get a home, or has AllRegions. A user whose tag is from her region's home
	// writes in one round trip to the nearest other region. It is off because it gains nothing for other keys, and costs
	// a small cluster a sync set for each home. Turn it on where users write from several regions. See journal/homes.md.
	Homes []shard.Region `json:"homes,omitempty"`
	// AnyShards says that Shards is only a default, so a cluster that was made with another number keeps that.
	AnyShards bool `json:"-"`
}

// WithDefaults fills in the fields that may be left zero.
func (s Spec) WithDefaults() Spec {
	s.Fanout = cmp.Or(s.Fanout, DefaultFanout)
	s.SyncSets = cmp.Or(s.SyncSets, DefaultSyncSets)
	return s
}

// Check returns the reason that no cluster can have this shape, or nil.
func (s Spec) Check() error {
	switch {
	case s.Shards < 1 || s.Shards > shard.MaxShards:
		return fmt.Errorf("the number of shards must be from 1 to %d, not %d", shard.MaxShards, s.Shards)
	case s.Nodes < shard.FullSet:
		return fmt.Errorf("a cluster needs at least %d nodes, not %d", shard.FullSet, s.Nodes)
	case s.Followers < 0 || s.Followers > s.Nodes-shard.FullSet:
		return fmt.Errorf("with %d nodes a shard can have 0 to %d followers beside its %d members, not %d",
			s.Nodes, s.Nodes-shard.FullSet, shard.FullSet, s.Followers)
	case s.Fanout < 0:
		return fmt.Errorf("the fanout must be at least 1, not %d", s.Fanout)
	case s.SyncSets < 0:
		return fmt.Errorf("a group needs at least 1 sync set, not %d", s.SyncSets)
	}
	size := len(s.Distances.Regions)
	badTime := func(rtt float64) bool { return !(rtt >= 0) || math.IsInf(rtt, 0) }
	badRow := func(row []float64) bool { return len(row) != size || slices.ContainsFunc(row, badTime) }
	if len(s.Distances.RTT) != size || slices.ContainsFunc(s.Distances.RTT, badRow) {
		return fmt.Errorf("%d regions need a table of %d by %d round trips, none negative", size, size, size)
	}
	if size > 0 && !slices.Contains(s.Homes, AllRegions) { // Otherwise it depends on the nodes.
		return CheckHomes(s.Homes, s.Distances.Regions, s.Shards)
	}
	return nil
}

// Check returns the reason that n cannot be placed, or nil.
func (n Node) Check() error {
	if n.ID == "" {
		return errors.New("a node needs an id")
	}
	if n.Region == "" || n.Host == "" || n.Addr == "" {
		return fmt.Errorf("node %s needs a region, a host and an address", n.ID)
	}
	return nil
}
