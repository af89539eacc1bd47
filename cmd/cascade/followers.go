package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// followersFlag is one number of followers, or a number for each of some regions.
type followersFlag struct {
	total    int
	hasTotal bool
	byRegion placement.RegionFollowers
}

func (f *followersFlag) Type() string { return "N or REGION=N" }

func (f *followersFlag) String() string {
	if len(f.byRegion) == 0 {
		return strconv.Itoa(f.total)
	}
	var items []string
	for _, region := range slices.Sorted(maps.Keys(f.byRegion)) {
		items = append(items, fmt.Sprintf("%s=%d", region, f.byRegion[region]))
	}
	return strings.Join(items, ",")
}

func (f *followersFlag) Set(list string) error {
	for item := range strings.SplitSeq(list, ",") {
		region, number, regional := strings.Cut(item, "=")
		if !regional {
			number = item
		}
		n, err := strconv.Atoi(number)
		_, repeated := f.byRegion[shard.Region(region)]
		switch {
		case err != nil:
			return fmt.Errorf("%q is neither a number nor a region with one, such as eu-west=12", item)
		case f.hasTotal || !regional && len(f.byRegion) > 0:
			return errors.New("give either one number, or numbers for regions")
		case repeated:
			return fmt.Errorf("%s is given twice", region)
		case !regional:
			f.total, f.hasTotal = n, true
		case f.byRegion == nil:
			f.byRegion = placement.RegionFollowers{shard.Region(region): n}
		default:
			f.byRegion[shard.Region(region)] = n
		}
	}
	return nil
}

// order gives a layout these numbers, if there are any, within Edit.
func (f *followersFlag) order(l *placement.Layout) error {
	if len(f.byRegion) > 0 {
		return l.SetRegionFollowers(f.byRegion)
	}
	if !f.hasTotal {
		return nil
	}
	if f.total == 0 {
		l.Split()
	}
	policy := l.Policy
	policy.Followers, l.RegionFollowers = f.total, nil
	return l.SetPolicy(policy)
}
