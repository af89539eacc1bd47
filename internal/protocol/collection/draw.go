package collection

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// drawNeighbours is how many neighbours a member of a large collection is drawn from. The first after a
// random hash would be as likely as the gap before it is wide.
const drawNeighbours = 16

func (r *Runner) below(n int) int {
	r.Drew = true
	return rand.New(&r.random).IntN(n)
}

// draw returns a random member of a large collection.
func (c *collection) draw() (drawn item, found bool) {
	skip := c.runner.below(min(drawNeighbours, c.size))
	for _, from := range [...]nameHash{nameHash(c.runner.random.Uint64()), 0} {
		if !found {
			c.eachFrom(from, skip+1, func(it item) bool {
				drawn, found, skip = it, skip == 0, skip-1
				return !found
			})
		}
	}
	return drawn, found
}

// drawsCheaply reports that drawing so many members one by one visits fewer than there are.
func (c *collection) drawsCheaply(count int) bool { return c.large && count <= c.size/drawNeighbours }

// pickDistinct picks count members at random, or all.
func (c *collection) pickDistinct(count int) {
	r := c.runner
	if c.drawsCheaply(count) {
		for seen := map[string]bool{}; len(seen) < count; {
			it, found := c.draw()
			if !found || !seen[string(it.name)] && !r.pick(it) {
				return
			}
			seen[string(it.name)] = true
		}
		return
	}
	if c.pickAll(); count < len(r.picked) {
		for i := range count {
			other := i + r.below(len(r.picked)-i)
			r.picked[i], r.picked[other] = r.picked[other], r.picked[i]
		}
		r.picked = slices.Delete(r.picked, count, len(r.picked))
	}
}

// pickAny picks count members at random, each from all of them.
func (c *collection) pickAny(count int) {
	r, draw := c.runner, c.draw
	if !c.drawsCheaply(count) {
		c.pickAll()
		all := r.picked
		if r.picked = nil; len(all) == 0 {
			return
		}
		draw = func() (item, bool) { return all[r.below(len(all))], r.visit() }
	}
	for range count {
		if it, found := draw(); !found || !r.pick(it) {
			return
		}
	}
}

func (r *Runner) replyPickedOne() {
	if len(r.picked) == 0 {
		r.out.null('$')
	} else {
		r.out.bulk(r.picked[0].name)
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
			c.pickAny(int(-count))
		default:
			c.pickDistinct(int(count))
		}
		if len(r.args) == 0 {
			r.replyPickedOne()
		} else {
			r.out.members(kind, r.picked, len(r.args) == 2)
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
		return 0, errSyntax
	case !ok:
		return 0, errNotInteger
	case count == math.MinInt64:
		return 0, invalid("value is out of range, value must between %d and %d", -math.MaxInt64, math.MaxInt64)
	case len(args) > 2 || len(args) == 2 && !is(args[1], option):
		return 0, errSyntax
	case len(args) == 2 && max(count, -count) > math.MaxInt64/2:
		return 0, invalid("value is out of range")
	default:
		return count, nil
	}
}
