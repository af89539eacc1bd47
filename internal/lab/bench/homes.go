package bench

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// DefaultAwayShare is the usual Options.AwayShare.
const DefaultAwayShare = 0.1

// maxRedraws bounds the search for a user of the wanted kind, of whom there may be none.
const maxRedraws = 256

// checkHomes refuses a load from homes on a cluster that has none.
func (o Options) checkHomes(layout *placement.Layout) error {
	if o.FromHome && len(layout.RegionHomes) == 0 {
		return errors.New(`--from-home needs a cluster with homes; start it with --homes all, or run "cascade homes add all"`)
	}
	return nil
}

// resident is a user, or a key of the plain workload.
type resident struct {
	number uint32
	shard  shard.ID
	home   uint16                     // An index into the layout's homes.
	suffix [shard.TagSuffixBytes]byte // Of the tag that the home gives. It is zero without one.
}

// appendTag appends what is hashed of a resident's keys.
func (r *resident) appendTag(dst []byte, prefix string) []byte {
	dst = strconv.AppendUint(append(append(dst, prefix...), ':'), uint64(r.number), 10)
	if r.suffix[0] != 0 {
		dst = append(append(dst, '.'), r.suffix[:]...)
	}
	return dst
}

// populate returns the first residents whose keys lie in the scope. If they have homes, they take those in turn.
func (s scope) populate(o Options) []resident {
	inside, homes := make([]bool, s.layout.Shards()), s.layout.RegionHomes
	for _, id := range s.shards {
		inside[id] = true
	}
	homed := o.FromHome && slices.ContainsFunc(homes, func(h shard.Home) bool {
		first, last := h.Shards(len(inside))
		return slices.Contains(inside[first:last+1], true)
	})
	residents := make([]resident, 0, o.Keys)
	var tag []byte
	for number := uint32(0); len(residents) < o.Keys; number++ {
		r := resident{number: number}
		if tag = r.appendTag(tag[:0], o.prefix); homed {
			r.home = uint16(int(number) % len(homes))
			tag = []byte(homes[r.home].Tag(string(tag)))
			copy(r.suffix[:], tag[len(tag)-len(r.suffix):])
		}
		if r.shard = shard.OfTag(tag, len(inside)); inside[r.shard] {
			residents = append(residents, r)
		}
	}
	return residents
}

// author is who sends a write.
type author struct {
	client  *client
	session *session
	via     *client // It carries the write itself.
}

// written returns the resident that the next write is to. In a load from homes it first chooses the author,
// and then draws until it has a resident of her region, or for a share of the writes one of another.
func (s *source) written(residents []resident, draw func() int) int {
	l := s.load
	if !l.opts.FromHome {
		return draw()
	}
	var thin call
	region := pick(s.rng, *l.present.Load()).Region
	if s.thinClient(&thin, 1) {
		region = thin.client.region
	}
	away, i := s.rng.Float64() < l.opts.AwayShare, draw()
	for left := maxRedraws; left > 0 && (l.layout.RegionHomes[residents[i].home].Name != region) != away; left-- {
		i = draw()
	}
	if s.author = (author{thin.client, thin.session, thin.client}); thin.client == nil {
		readers := l.view(residents[i].shard).readers
		if near := inRegion(readers, region); len(near) > 0 {
			readers = near
		}
		r := pick(s.rng, readers)
		s.author = author{&r.client, r.session(s.rng), &l.writers[region].client}
	}
	return i
}

// fromHome reports that a shard is in the home of a writer's region.
func (l *Load) fromHome(from shard.Region, id shard.ID) bool {
	i := l.layout.RegionHomes.Index(from)
	if i < 0 || !l.opts.FromHome {
		return false
	}
	first, last := l.layout.RegionHomes[i].Shards(l.layout.Shards())
	return first <= id && id <= last
}

// nearestTrip returns the round trip from a region to the nearest other, which is the least that a write can take.
func nearestTrip(layout *placement.Layout, from shard.Region) (least time.Duration) {
	for _, region := range regionsOf(layout.Nodes) {
		if trip := layout.Distances.Between(from, region); region != from && len(layout.Distances.Regions) > 0 {
			least = min(cmp.Or(least, trip), trip)
		}
	}
	return least
}

// regionTally holds the latencies of one region's writers.
type regionTally struct {
	Home    histogram `json:"home"`
	Other   histogram `json:"other"`
	Nearest Millis    `json:"nearest_ms"`
}

func (s *Sums) writesFrom(region shard.Region, nearest func() Millis) *regionTally {
	if s.ByRegion == nil {
		s.ByRegion = map[shard.Region]*regionTally{}
	}
	if s.ByRegion[region] == nil {
		s.ByRegion[region] = &regionTally{Nearest: nearest()}
	}
	return s.ByRegion[region]
}

func (s *Sums) addRegions(other *Sums) {
	for region, more := range other.ByRegion {
		if more != nil {
			t := s.writesFrom(region, func() Millis { return more.Nearest })
			t.Home.merge(&more.Home)
			t.Other.merge(&more.Other)
		}
	}
}

// RegionWrites describes the writes that started in one region.
type RegionWrites struct {
	Region  shard.Region `json:"region"`
	Home    Spread       `json:"home,omitzero"`  // To the users of this region's home.
	Other   Spread       `json:"other,omitzero"` // To all others.
	Nearest Millis       `json:"nearest_ms"`     // The round trip to the nearest other region.
}

func (s *Sums) regionWrites() (all []RegionWrites) {
	for _, region := range slices.Sorted(maps.Keys(s.ByRegion)) {
		t := s.ByRegion[region]
		all = append(all, RegionWrites{Region: region, Home: t.Home.spread(), Other: t.Other.spread(), Nearest: t.Nearest})
	}
	return all
}

// String gives the medians on one line.
func (r RegionWrites) String() string {
	if r.Home.Count == 0 {
		return fmt.Sprintf("%-13s p50 %-9v p99 %v", r.Region, r.Other.P50, r.Other.P99)
	}
	text := fmt.Sprintf("%-13s at home p50 %-8v (%+.1f ms on the nearest region's trip)  p99 %v", r.Region, r.Home.P50, float64(r.Home.P50-r.Nearest), r.Home.P99)
	if r.Other.Count > 0 {
		text += fmt.Sprintf("; to other homes p50 %v", r.Other.P50)
	}
	return text
}
