package placement

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// DefaultRegion is the region of a node that names none.
const DefaultRegion shard.Region = "r0"

// ErrRegion reports a node in a region that the cluster does not have. A sync set
// would take it for a far node, wherever it really is.
var ErrRegion = errors.New("unknown region")

// numbered matches r0, r1 and so on, the names of regions that nobody has named.
var numbered = regexp.MustCompile(`^r\d+$`)

func named(r shard.Region) bool { return !numbered.MatchString(string(r)) }

// Regions returns those of the table or, if there is none, those that have nodes.
func (l *Layout) Regions() []shard.Region {
	if len(l.Distances.Regions) > 0 {
		return l.Distances.Regions
	}
	return regionsOf(l.Nodes)
}

func regionsOf(nodes []Node) (regions []shard.Region) {
	for _, n := range nodes {
		if !slices.Contains(regions, n.Region) {
			regions = append(regions, n.Region)
		}
	}
	slices.SortFunc(regions, byNumber)
	return regions
}

// CheckRegion returns ErrRegion unless a node is in one of the cluster's regions, or
// stays where the layout has it. A cluster that only numbers its regions takes any number.
func (l *Layout) CheckRegion(n Node) error {
	if l.RegionOf(n.ID) == n.Region {
		return nil
	}
	regions := l.Regions()
	open := len(l.Distances.Regions) == 0 && !named(n.Region) && !slices.ContainsFunc(regions, named)
	if len(regions) == 0 || open || slices.Contains(regions, n.Region) {
		return nil
	}
	return fmt.Errorf(`%w: node %s %s, and the cluster's regions are %s; give one of those, or add the region with "cascade regions add"`,
		ErrRegion, n.ID, n.describeRegion(), listRegions(regions))
}

func (n Node) describeRegion() string {
	if n.Region == DefaultRegion {
		return fmt.Sprintf("has no --region, or the default %q", n.Region)
	}
	return fmt.Sprintf("has --region %q", n.Region)
}

func listRegions(regions []shard.Region) string {
	return strings.Trim(fmt.Sprintf("%q", regions), "[]")
}

// Unlisted reports a region that the table lacks. Only an earlier release admitted its nodes.
func (d Distances) Unlisted(r shard.Region) bool {
	return len(d.Regions) > 0 && !slices.Contains(d.Regions, r)
}

// CheckRegionNames looks for the mistakes that show in a cluster's first nodes even
// without a table: a missing --region, and two spellings of one name.
func CheckRegionNames(nodes []Node) error {
	bare := strings.NewReplacer("-", "", "_", "", " ", "", ".", "")
	alike := func(a, b shard.Region) bool {
		return strings.EqualFold(bare.Replace(string(a)), bare.Replace(string(b)))
	}
	regions := regionsOf(nodes)
	for _, n := range nodes {
		for _, other := range regions {
			if other != n.Region && (alike(n.Region, other) || n.Region == DefaultRegion && named(other)) {
				return fmt.Errorf("%w: node %s %s, and another has %q; start the wrong one again with the right --region",
					ErrRegion, n.ID, n.describeRegion(), other)
			}
		}
	}
	return nil
}

// SetDistances replaces the table, within Edit. It refuses to drop a region that has nodes.
func (l *Layout) SetDistances(d Distances) error {
	for _, n := range l.Nodes {
		if !slices.Contains(d.Regions, n.Region) && !l.Distances.Unlisted(n.Region) {
			return fmt.Errorf("the table lacks the region %q, in which node %s is", n.Region, n.ID)
		}
	}
	l.Distances = d
	return nil
}

// AddRegion adds a region to the table, within Edit, given its round trip to each of the
// others. For a region that is there already, it replaces those.
func (l *Layout) AddRegion(region shard.Region, trips map[shard.Region]time.Duration) error {
	if region == "" || strings.TrimSpace(string(region)) != string(region) {
		return fmt.Errorf("%q is no name for a region", region)
	}
	regions := slices.Clone(l.Regions())
	if !slices.Contains(regions, region) {
		regions = append(regions, region)
	}
	for _, to := range slices.Sorted(maps.Keys(trips)) {
		if !slices.Contains(regions, to) {
			return fmt.Errorf("there is no region %q; the cluster has %s", to, listRegions(l.Regions()))
		}
		if trips[to] < 0 || trips[to] > MaxRoundTrip {
			return fmt.Errorf("the round trip to %s is %v, and must be from 0 to %v", to, trips[to], MaxRoundTrip)
		}
	}
	next := Distances{Regions: regions, RTT: make([][]float64, len(regions))}
	for i, from := range regions {
		if _, given := trips[from]; !given && from != region {
			return fmt.Errorf("the round trip to %s is missing; give one for each region, as in %s=70ms", from, from)
		}
		for _, to := range regions {
			trip := l.Distances.Between(from, to)
			if from == region && to != region {
				trip = trips[to]
			} else if to == region && from != region {
				trip = trips[from]
			}
			next.RTT[i] = append(next.RTT[i], float64(trip)/float64(time.Millisecond))
		}
	}
	return l.SetDistances(next)
}

// Equal reports whether two tables are the same.
func (d Distances) Equal(other Distances) bool {
	return slices.Equal(d.Regions, other.Regions) && slices.EqualFunc(d.RTT, other.RTT, slices.Equal)
}
