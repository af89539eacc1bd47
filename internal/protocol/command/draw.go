package command

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func (r *Runner) below(n int) int {
	r.Varies = true
	return rand.New(&r.random).IntN(n)
}

const (
	// stepsPerDraw of a walk take about as long as the seeks of one draw.
	stepsPerDraw = 256
	// mostVisitsPerDraw is what a draw costs on average where the members lie unevenly.
	mostVisitsPerDraw = 16
	// leastSampledSize is where a walk to a random member starts to cost more visits than a sampler.
	leastSampledSize = 128
)

// drawsCheaply reports that so many members had better be drawn one by one than in a walk over all. That must
// visit fewer than there are. A query with visits to spare still takes the walk if that is quicker.
func (c *collection) drawsCheaply(count int) bool {
	r := c.runner
	walks := r.prefersWalks() && count > max(c.size/stepsPerDraw, leastWalkedRun) && c.size <= r.visits/2
	return c.large && c.size >= leastSampledSize && count <= c.size/mostVisitsPerDraw && !walks
}

// only returns the member with or without its value.
func (it item) only(withValue bool) item {
	if !withValue {
		it.value = nil
	}
	return it
}

func (r *Runner) shufflePicked() {
	starts := r.picked.starts
	for i := 1; i < len(starts); i++ {
		other := r.below(i + 1)
		starts[i], starts[other] = starts[other], starts[i]
	}
}

// pickDistinct picks count members at random, or all.
func (c *collection) pickDistinct(count int, withValues bool) {
	r := c.runner
	switch left := c.size; {
	case count == 0:
	case count >= c.size:
		c.each(func(it item) bool { return r.pick(it.only(withValues)) })
	case c.drawsCheaply(count) && count*leastVisitsPerDraw > r.visits: // It would only fail later.
		r.Stop()
	case c.drawsCheaply(count):
		members := newSampler(c)
		for index := (pickIndex{}); r.picked.len() < count; {
			it, found := members.draw()
			if !found {
				return
			}
			r.pickOnce(index, it.only(withValues))
		}
	default:
		c.each(func(it item) bool {
			taken := r.below(left) < count-r.picked.len()
			left--
			return !taken || r.pick(it.only(withValues)) && r.picked.len() < count
		})
		r.shufflePicked()
	}
}

// pickAny picks count members at random, each from all of them.
func (c *collection) pickAny(count int, withValues bool) {
	switch r := c.runner; {
	case c.size == 0:
	case c.drawsCheaply(count):
		members := newSampler(c)
		for range count {
			if it, found := members.draw(); !found || !r.pick(it.only(withValues)) {
				return
			}
		}
	case count > r.budget.Bytes/itemOverhead || !r.spend(count):
		r.Stop()
	default:
		turns, turn := make([]int, count), 0
		for i := range turns {
			turns[i] = r.below(c.size)
		}
		slices.Sort(turns)
		c.each(func(it item) bool {
			for len(turns) > 0 && turns[0] == turn && r.pick(it.only(withValues)) {
				turns = turns[1:]
			}
			turn++
			return len(turns) > 0
		})
		r.shufflePicked()
	}
}

func (r *Runner) replyPickedOne() {
	if r.picked.len() == 0 {
		r.out.Null('$')
	} else {
		r.out.bulk(r.picked.at(0).name)
	}
}

// drawMembers is HRANDFIELD and its kin. The option, if there is one, asks for the values too.
func drawMembers(kind shard.Type, option string) action {
	return func(r *Runner) *wire.Refusal {
		count, bad := parseDraw(r.args, option)
		if bad != nil {
			return bad
		}
		c, bad := r.open(kind)
		switch {
		case bad != nil:
			return bad
		case count < 0:
			c.pickAny(int(-count), len(r.args) == 2)
		default:
			c.pickDistinct(int(count), len(r.args) == 2)
		}
		if len(r.args) == 0 {
			r.replyPickedOne()
		} else {
			r.out.members(kind, &r.picked, len(r.args) == 2)
		}
		return nil
	}
}

func parseDraw(args [][]byte, option string) (count int64, _ *wire.Refusal) {
	if len(args) == 0 {
		return 1, nil
	}
	switch count, ok := ParseInteger(args[0]); {
	case len(args) > 1 && option == "":
		return 0, ErrSyntax
	case !ok:
		return 0, ErrNotInteger
	case count == math.MinInt64:
		return 0, invalid("value is out of range, value must between %d and %d", -math.MaxInt64, math.MaxInt64)
	case len(args) > 2 || len(args) == 2 && !Is(args[1], option):
		return 0, ErrSyntax
	case len(args) == 2 && max(count, -count) > math.MaxInt64/2:
		return 0, invalid("value is out of range")
	default:
		return count, nil
	}
}
