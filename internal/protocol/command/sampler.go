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
// The hashes need not lie evenly: a program that removes the pages of a scan empties one end of them.
// So the sampler first measures their density, and makes its windows narrower where that is higher.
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
	density float64 // In members for each hash.
}

const (
	windowSlots = 12
	// windowMembers is how many members a window has on average, at most. One in 500 then has more than its slots.
	windowMembers = 5
	// leastVisitsPerDraw is what a draw costs on average if the density is known exactly.
	leastVisitsPerDraw = 10

	membersPerPoint = 16
	mostPoints      = 48
)

// newSampler measures the density at both ends, and then in between until that explains the collection's size.
func newSampler(c *collection) *sampler {
	s := &sampler{from: c, points: []densityPoint{c.densityAtEnd(false), c.densityAtEnd(true)}}
	s.points[1].hash++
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

// A stretch has the number of the point at which it starts.

func (s *sampler) width(stretch int) float64 {
	return s.points[stretch+1].hash - s.points[stretch].hash
}

func (s *sampler) density(stretch int) float64 {
	return max(s.points[stretch].density, s.points[stretch+1].density)
}

func (s *sampler) members(stretch int) float64 { return s.width(stretch) * s.density(stretch) }

func (s *sampler) window(stretch int) float64 { return s.windowLoad / s.density(stretch) }

// windows is a stretch's share of the tries. It counts the window that starts before the stretch and reaches into it.
func (s *sampler) windows(stretch int) float64 { return s.width(stretch)/s.window(stretch) + 1 }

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
	middle := nameHash(s.points[largest].hash + s.width(largest)/2)
	_, last, count := s.from.readRun(shard.Walk{Edge: appendHash(nil, s.from.kind, middle)})
	s.points = slices.Insert(s.points, largest+1, newDensityPoint(middle, last, count))
}

func (c *collection) densityAtEnd(upper bool) densityPoint {
	first, last, count := c.readRun(shard.Walk{Reverse: upper})
	return newDensityPoint(first, last, count-1)
}

func newDensityPoint(at, reach nameHash, members int) densityPoint {
	return densityPoint{hash: float64(at), density: float64(max(members, 1)) / (math.Abs(float64(reach)-float64(at)) + 1)}
}

// readRun returns the first and the last hash of the next few members, and their number.
func (c *collection) readRun(w shard.Walk) (first, last nameHash, count int) {
	w.Prefix, w.Expect = memberPrefixes[c.kind], membersPerPoint
	c.walk(w, func(it item) bool {
		last = hashOf(it.name)
		if count == 0 {
			first = last
		}
		count++
		return count < membersPerPoint
	})
	return first, last, count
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
		low, high, window := s.points[stretch].hash, s.points[stretch+1].hash, s.window(stretch)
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
