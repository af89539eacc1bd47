package command

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has the commands that are the same for hashes, sets and sorted sets.

func getSize(r *Runner, c *collection) *wire.Refusal {
	r.out.count(c.size)
	return nil
}

func getOne(r *Runner, c *collection) *wire.Refusal {
	value, found := c.get(r.args[0])
	r.out.value(c.kind, value, found)
	return nil
}

func getMany(r *Runner, c *collection) *wire.Refusal {
	r.out.Array(len(r.args))
	for _, name := range r.args {
		if value, found := c.get(name); r.hold(item{value: value}) {
			r.out.value(c.kind, value, found)
		}
	}
	return nil
}

// pickAll allocates nothing for a small collection.
func (c *collection) pickAll() {
	r := c.runner
	if c.large {
		c.each(r.pick)
		return
	}
	r.spend(c.size)
	eachItem(c.items, r.pick)
}

func removeNamed(r *Runner, c *collection) *wire.Refusal {
	before := c.size
	for _, name := range r.args {
		if c.size > 0 {
			c.remove(name)
		}
	}
	r.out.count(before - c.size)
	return nil
}

// on makes an action of one that has nothing to check before its key's type. It saves any change.
func on(kind shard.Type, do func(*Runner, *collection) *wire.Refusal) action {
	return func(r *Runner) *wire.Refusal {
		c, bad := r.open(kind)
		if bad == nil {
			bad = do(r, c)
			c.save()
		}
		return bad
	}
}
