package command

import (
	"cmp"
	"math"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// addOptions are the words between ZADD's key and its first score.
type addOptions struct{ nx, xx, gt, lt, ch, incr bool }

func (o *addOptions) flag(word []byte) *bool {
	switch {
	case Is(word, "nx"):
		return &o.nx
	case Is(word, "xx"):
		return &o.xx
	case Is(word, "gt"):
		return &o.gt
	case Is(word, "lt"):
		return &o.lt
	case Is(word, "ch"):
		return &o.ch
	case Is(word, "incr"):
		return &o.incr
	}
	return nil
}

// parse takes the options, and returns the scores and members.
func (o *addOptions) parse(words [][]byte) ([][]byte, *wire.Refusal) {
	for ; len(words) > 0 && o.flag(words[0]) != nil; words = words[1:] {
		*o.flag(words[0]) = true
	}
	switch {
	case len(words) == 0 || len(words)%2 != 0:
		return nil, ErrSyntax
	case o.nx && o.xx:
		return nil, invalid("XX and NX options at the same time are not compatible")
	case o.nx && (o.gt || o.lt) || o.gt && o.lt:
		return nil, invalid("GT, LT, and/or NX options at the same time are not compatible")
	case o.incr && len(words) > 2:
		return nil, invalid("INCR option supports a single increment-element pair")
	}
	return words, nil
}

func addScored(r *Runner) *wire.Refusal      { return r.addScored(addOptions{}) }
func incrementScore(r *Runner) *wire.Refusal { return r.addScored(addOptions{incr: true}) }

func (r *Runner) addScored(o addOptions) *wire.Refusal {
	pairs, bad := o.parse(r.args)
	if bad != nil {
		return bad
	}
	scores := make([]float64, 0, 4)
	for i := 0; i < len(pairs); i += 2 {
		score, ok := r.parseScore(pairs[i])
		if scores = append(scores, score); !ok {
			return errNotFloat
		}
	}
	c, bad := r.open(shard.TypeSortedSet)
	if bad = cmp.Or(bad, r.checkSizes(pairs[1:], 2)); bad != nil {
		return bad
	}
	counted := 0
	for i, score := range scores {
		name, old := pairs[2*i+1], 0.0
		stored, found := c.get(name)
		if found {
			if old = scoreIn(stored); o.incr {
				score += old
			}
		}
		switch {
		case found && o.nx || !found && o.xx || found && (o.gt && score <= old || o.lt && score >= old):
			continue
		case math.IsNaN(score):
			return invalid("resulting score is not a number (NaN)")
		case o.incr:
			r.out.score(score)
			counted++
		case !found || o.ch && score != old:
			counted++
		}
		c.replace(item{name, storedScore(score)}, stored, found)
	}
	if c.save(); !o.incr {
		r.out.count(counted)
	} else if counted == 0 {
		r.out.Null('$')
	}
	return nil
}

func getRank(name string, d direction) action {
	return func(r *Runner) *wire.Refusal {
		withScore := len(r.args) == 2
		if len(r.args) > 2 {
			return ErrArity(name)
		} else if withScore && !Is(r.args[1], "withscore") {
			return ErrSyntax
		}
		c, bad := r.open(shard.TypeSortedSet)
		if bad != nil {
			return bad
		}
		switch stored, found := c.get(r.args[0]); {
		case !found && withScore:
			r.out.Null('*')
		case !found:
			r.out.Null('$')
		case withScore:
			r.out.Array(2)
			r.out.count(c.rank(item{r.args[0], stored}, d))
			r.out.score(scoreIn(stored))
		default:
			r.out.count(c.rank(item{r.args[0], stored}, d))
		}
		return nil
	}
}

// pop picks and removes up to count members, from where a direction starts.
func (c *collection) pop(d direction, count int) {
	c.pickRanks(0, min(count, c.size), d)
	c.trim(d)
	c.save()
}

func popEnd(d direction) action {
	return func(r *Runner) *wire.Refusal {
		count, bad := optionalCount(r.args)
		if bad != nil {
			return bad
		}
		c, bad := r.open(shard.TypeSortedSet)
		if bad == nil {
			c.pop(d, count)
			r.out.pairs(c.kind, &r.picked, len(r.args) == 1 && r.out.Dialect == shard.RESP3)
		}
		return bad
	}
}

// popFromFirst pops from the first of the keys that has members. It starts a reply of so many parts with that key's name, and has members write the rest.
func (r *Runner) popFromFirst(d direction, count, parts int, members func()) *wire.Refusal {
	for _, key := range r.keys {
		c, bad := r.openKey(key, shard.TypeSortedSet)
		if bad != nil {
			return bad
		}
		if c.size > 0 {
			c.pop(d, count)
			r.out.Array(parts)
			r.out.bulk(shard.NameOf(key))
			members()
			return nil
		}
	}
	r.out.Null('*')
	return nil
}

// popManyScored is ZMPOP.
func popManyScored(r *Runner) *wire.Refusal {
	d, count, bad := r.parseManyPops("min", "max")
	if bad != nil {
		return bad
	}
	return r.popFromFirst(d, count, 2, func() { r.out.pairs(shard.TypeSortedSet, &r.picked, true) })
}

// popFirstScored is BZPOPMIN or BZPOPMAX.
func popFirstScored(d direction) action {
	return func(r *Runner) *wire.Refusal {
		if bad := r.checkTimeout(); bad != nil {
			return bad
		}
		return r.popFromFirst(d, 1, 3, func() {
			for it := range r.picked.all {
				r.out.bulk(it.name)
				r.out.score(it.score())
			}
		})
	}
}
