package command

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A sampler draws the members of a large collection evenly, by rejection. A try takes a random window of
// hashes and a random one of windowSlots slots, and succeeds if the window has a member for that slot.
// So all members are equally likely, as long as no window holds more members than slots.
//
// The hashes need not lie evenly: a program that removes the pages of a scan leaves gaps in them.
// So the sampler first measures their density, leaves out the gaps that it finds, and makes its windows narrower where the density is higher.
// See journal/even-draws.md.
type sampler struct {
	from *collection
	// points are in order, from the first member's hash to just past the last one's. The density between
	// two of them is taken to be the higher of theirs.
	points []densityPoint
	// windowLoad divided by a density is the width of a window.
	windowLoad float64
}

type densityPoint struct {
	hash    float64
	gapEnd  float64 // No member lies from hash up to this.
	density float64 // In members for each hash, among those that come next.
}

const (
	windowSlots = 12
	// windowMembers is how many members a window has on average, at most. One in 500 then has more than its slots.
	windowMembers = 5
	// leastVisitsPerDraw is what a draw costs on average if the density is known exactly.
	leastVisitsPerDraw = 10

	membersPerPoint = 16
	mostPoints      = 48
	// visitsPerPoint are fewer than its members, since each command measures anew, and that is most of what a single draw costs.
	visitsPerPoint = membersPerPoint / 2
)

// newSampler measures the density at both ends, and then in between until that explains the collection's size.
func newSampler(c *collection) *sampler {
	first, _ := c.measure(shard.Walk{})
	last, _ := c.measure(shard.Walk{Reverse: true})
	last.hash++
	s := &sampler{from: c, points: []densityPoint{first, last}}
	for size := float64(c.size); ; {
		estimate := s.sum(s.members)
		s.windowLoad = windowMembers * min(1, estimate/size)
		switch {
		case len(s.points) == mostPoints || c.runner.Stopped():
			return s
		case estimate > 1.6*size: // Most tries would fail.
			s.splitLargest(s.members)
		case estimate < size: // A dense stretch may have been missed.
			s.splitLargest(s.width)
		default:
			return s
		}
	}
}

// A stretch has the number of the point behind whose gap it starts.

func (s *sampler) width(stretch int) float64 {
	return max(0, s.points[stretch+1].hash-s.points[stretch].gapEnd)
}

func (s *sampler) density(stretch int) float64 {
	return max(s.points[stretch].density, s.points[stretch+1].density)
}

func (s *sampler) members(stretch int) float64 { return s.width(stretch) * s.density(stretch) }

func (s *sampler) window(stretch int) float64 { return s.windowLoad / s.density(stretch) }

// windows is a stretch's share of the tries. It counts the window that starts before the stretch and reaches into it.
func (s *sampler) windows(stretch int) float64 {
	if s.width(stretch) == 0 {
		return 0
	}
	return s.width(stretch)/s.window(stretch) + 1
}

func (s *sampler) sum(of func(stretch int) float64) (total float64) {
	for stretch := range len(s.points) - 1 {
		total += of(stretch)
	}
	return total
}

func (s *sampler) splitLargest(by func(stretch int) float64) {
	largest := 0
	for stretch := range len(s.points) - 1 {
		if by(stretch) > by(largest) {
			largest = stretch
		}
	}
	middle := nameHash(s.points[largest].gapEnd + s.width(largest)/2)
	point, count := s.from.measure(shard.Walk{Edge: appendHash(nil, s.from.kind, middle)})
	point.hash = float64(middle)
	if count < membersPerPoint { // These are among the members that the last point has measured.
		point.density = s.points[len(s.points)-1].density
	}
	s.points = slices.Insert(s.points, largest+1, point)
}

// measure returns a point at the first member of a walk, and how many members it has read.
// A gap before or among those would hide how closely they lie, so it leaves that out.
func (c *collection) measure(w shard.Walk) (point densityPoint, count int) {
	var last, width, widestGap float64
	w.Prefix, w.Expect = memberPrefixes[c.kind], membersPerPoint
	c.walk(w, func(it item) bool {
		hash := float64(hashOf(it.name))
		if count == 0 {
			point.hash, point.gapEnd, last = hash, hash, hash
		}
		gap := math.Abs(hash - last)
		last, width, widestGap = hash, width+gap, max(widestGap, gap)
		count++
		return (count <= visitsPerPoint || c.runner.skim()) && count < membersPerPoint
	})
	if widestGap > width/2 { // Chance does that to one even run in 1,000.
		width -= widestGap
	}
	point.density = float64(max(count-1, 1)) / (width + 1)
	return point, count
}

func (s *sampler) randomStretch(random *rand.Rand) (stretch int) {
	for left := random.Float64() * s.sum(s.windows); stretch < len(s.points)-2; stretch++ {
		if left -= s.windows(stretch); left < 0 {
			break
		}
	}
	return stretch
}

// draw returns a random member. It finds none only if the request has stopped or its source has failed.
func (s *sampler) draw() (drawn item, found bool) {
	r := s.from.runner
	random := rand.New(&r.random)
	for answered := true; answered && !found; {
		stretch, slot := s.randomStretch(random), r.below(windowSlots)
		low, high, window := s.points[stretch].gapEnd, s.points[stretch+1].hash, s.window(stretch)
		start := low - window + random.Float64()*(high-low+window)
		low, high = math.Ceil(max(low, start)), min(high, start+window)
		if low >= high && r.visit() {
			continue
		}
		answered = false // The last member lies at or above low, so the walk must give one.
		s.from.eachFrom(nameHash(low), slot+1, func(it item) bool {
			inside := float64(hashOf(it.name)) < high
			answered, drawn, found = true, it, inside && slot == 0
			slot--
			return inside && !found
		})
	}
	return drawn, found
}
