package placement

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file has the orders that give regions their homes. See journal/homes.md.

// AllRegions stands for every region that has nodes, in a list of homes.
const AllRegions shard.Region = "all"

// One shard in freeOneIn is left out of the first homes. A home's slots never change, so later homes need
// free ones. They lie between the homes, so that a restore into other shards seldom puts two homes in one.
const freeOneIn = 4

var (
	errHomesRebuild = errors.New(`the control store is being rebuilt, and a node that is still away may know of homes; finish "cascade recover" first`)
)

// CheckHomes returns the reason that a cluster of these regions and shards cannot begin with these homes, or nil.
func CheckHomes(names, regions []shard.Region, shards int) error {
	l := Layout{Homes: make([]Home, shards)}
	for _, region := range regions {
		l.Nodes = append(l.Nodes, Node{Region: region})
	}
	return l.addHomes(names)
}

// AddHomes proposes a home for each of these regions that has none, within Edit.
func (l *Layout) AddHomes(names ...shard.Region) error {
	return l.editAllHomes(func() error { return l.addHomes(names) })
}

func (l *Layout) addHomes(names []shard.Region) error {
	names, err := l.homeless(names)
	if err != nil || len(names) == 0 {
		return err
	}
	if l.Basis != 0 {
		return errHomesRebuild
	}
	if len(l.RegionHomes) == 0 {
		return l.addFirstHomes(names)
	}
	for _, name := range names {
		if err := l.addLaterHome(name); err != nil {
			return err
		}
	}
	return nil
}

// homeless returns those of the regions that have no home, sorted, so that the order in which they were given changes no tag.
func (l *Layout) homeless(names []shard.Region) (found []shard.Region, _ error) {
	for _, name := range names {
		switch {
		case name == AllRegions:
			found = append(found, regionsOf(l.Nodes)...)
		case l.RegionHomes.Index(name) < 0 && !slices.Contains(l.Regions(), name):
			return nil, fmt.Errorf("%w: there can be no home in %q, since the cluster's regions are %s", ErrRegion, name, listRegions(l.Regions()))
		default:
			found = append(found, name)
		}
	}
	slices.Sort(found)
	return slices.DeleteFunc(slices.Compact(found), func(name shard.Region) bool { return l.RegionHomes.Index(name) >= 0 }), nil
}

// addFirstHomes leaves room for homes of the same size in the cluster's other regions.
func (l *Layout) addFirstHomes(names []shard.Region) error {
	shards := l.Shards()
	if len(names) > shards {
		return fmt.Errorf("%d homes need a shard each, and the cluster has %d", len(names), shards)
	}
	parts := min(max(len(names), len(regionsOf(l.Nodes))), shards)
	size := shards/parts - shards/parts/freeOneIn
	for i, name := range names {
		l.addHome(name, i*shards/parts, size)
	}
	return nil
}

// addLaterHome takes from the longest run of free shards, and leaves half of all the free ones for the next.
func (l *Layout) addLaterHome(name shard.Region) error {
	var free, run, longest, start int
	for id, home := range l.homeOfEach() {
		if home.Name != "" {
			run = 0
		} else if free, run = free+1, run+1; run > longest {
			longest, start = run, id+1-run
		}
	}
	if free == 0 {
		return fmt.Errorf("no shard is free for a home in %q; give its users tags of the nearest home, or restore into a cluster with more shards", name)
	}
	first, last := l.RegionHomes[0].Shards(l.Shards())
	size := min(int(last-first)+1, longest, (free+1)/2)
	l.addHome(name, start+min(size/(freeOneIn-1), (longest-size)/2), size)
	return nil
}

func (l *Layout) addHome(name shard.Region, start, size int) {
	first, end := shard.FirstSlot(shard.ID(start), l.Shards()), shard.FirstSlot(shard.ID(start+size), l.Shards())
	l.RegionHomes = append(slices.Clip(l.RegionHomes), shard.Home{Name: name, First: first, Last: end - 1, Region: name})
}

// PointHome has a home's primaries go to a region, within Edit. Its tags stay as they are.
func (l *Layout) PointHome(name, region shard.Region) error {
	return l.editAllHomes(func() error { return l.pointHome(name, region) })
}

func (l *Layout) pointHome(name, region shard.Region) error {
	if _, err := l.RegionHomes.Named(name); err != nil {
		return err
	}
	if regions := regionsOf(l.Nodes); !slices.Contains(regions, region) {
		return fmt.Errorf("%w: no node is in %q; the nodes are in %s", ErrRegion, region, listRegions(regions))
	}
	l.RegionHomes = slices.Clone(l.RegionHomes)
	l.RegionHomes[l.RegionHomes.Index(name)].Region = region
	return nil
}

// AdoptHomes proposes another cluster's homes, within Edit. Its own homes point where they did. Those
// that are in the way get other slots, and so other tags, which is right only for a cluster without data.
func (l *Layout) AdoptHomes(homes shard.Homes) error {
	return l.editAllHomes(func() error { return l.adoptHomes(homes) })
}

func (l *Layout) adoptHomes(homes shard.Homes) error {
	if err := homes.Check(); err != nil || l.RegionHomes.Keeps(homes) {
		return err
	}
	own := l.RegionHomes
	l.RegionHomes, l.HomeWeights = slices.Clone(homes), nil
	for _, home := range own {
		if !slices.ContainsFunc(homes, home.Clashes) {
			l.RegionHomes = append(l.RegionHomes, home)
		}
	}
	for _, home := range own {
		if l.RegionHomes.Index(home.Name) >= 0 || l.addLaterHome(home.Name) == nil {
			l.RegionHomes[l.RegionHomes.Index(home.Name)].Region = home.Region
		}
	}
	if !l.RegionHomes.Keeps(own) {
		l.Retagged++
	}
	return nil
}

// homeOfEach returns each shard's regional home, which is zero for a free shard.
func (l *Layout) homeOfEach() []shard.Home { return l.RegionHomes.ByShard(l.Shards()) }
