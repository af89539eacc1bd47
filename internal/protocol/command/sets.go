package command

import (
	"bytes"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func addToSet(r *Runner, c *collection) *wire.Refusal {
	if bad := r.checkSizes(r.args, 1); bad != nil {
		return bad
	}
	before := c.size
	for _, name := range r.args {
		c.put(item{name: name})
	}
	r.out.count(c.size - before)
	return nil
}

func getSet(r *Runner, c *collection) *wire.Refusal {
	c.pickAll()
	r.out.set(&r.picked)
	return nil
}

func popFromSet(r *Runner) *wire.Refusal {
	count, bad := optionalCount(r.args)
	if bad != nil {
		return bad
	}
	c, bad := r.open(shard.TypeSet)
	if bad != nil {
		return bad
	}
	if c.pickDistinct(count, false); len(r.args) == 1 {
		r.out.set(&r.picked)
	} else {
		r.replyPickedOne()
	}
	c.dropPicked()
	c.save()
	return nil
}

// optionalCount returns how many members to pop.
func optionalCount(args [][]byte) (int, *wire.Refusal) {
	if len(args) == 0 {
		return 1, nil
	} else if len(args) > 1 {
		return 0, ErrSyntax
	}
	count, ok := parseCount(args[0], 0)
	if !ok {
		return 0, errNegative
	}
	return count, nil
}

func moveMember(r *Runner) *wire.Refusal {
	from, bad := r.open(shard.TypeSet)
	if bad != nil || from.size == 0 {
		r.out.truth(false)
		return bad
	}
	to, bad := r.openKey(r.keys[1], shard.TypeSet)
	if bad != nil {
		return bad
	}
	member := item{name: r.args[0]}
	found := from.has(member.name)
	if r.out.truth(found); found && !bytes.Equal(from.key, to.key) {
		from.drop(member)
		from.save()
		to.put(member)
		to.save()
	}
	return nil
}
