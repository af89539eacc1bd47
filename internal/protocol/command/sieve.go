package command

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file takes an intersection or a difference. The first operand is read a run at a time, and each other
// one sifts that run. All large collections are in the order of their members' hashes, so one that is not much
// larger than the first is walked beside the run, which is far cheaper than a lookup for each member.

const (
	firstRun, longestRun = 16, 4096
	// A lookup in the files takes about as long as stepsPerLookup steps of a walk.
	stepsPerLookup = 16
	// leastWalkedRun spares short runs the deleted elements that a walk may have to pass.
	leastWalkedRun = 512
)

// prefersWalks is false for a write. No limit counts the deleted elements that a walk passes, and they would hold up its step.
func (r *Runner) prefersWalks() bool { return r.store == nil }

// candidate is a member of the first operand.
type candidate struct {
	name  []byte
	hash  nameHash
	score float64
	found bool // In the operand that has looked last.
}

// eachOfFirst visits the members of the first operand that all the others have, or for subtract that none has.
func (m *combination) eachOfFirst(op operation, visit func(name []byte, score float64) bool) {
	first := m.operands[0]
	var run []candidate
	for from, length, left := nameHash(0), firstRun, first.size; ; length = min(4*length, longestRun) {
		run, from = first.appendRun(run[:0], from, length, left)
		left -= len(run)
		share := float64(len(run)) / float64(max(first.size, 1)) // Of all hashes.
		for _, other := range m.operands[1:] {
			steps := int(share * float64(other.size))
			if !m.runner.prefersWalks() || !first.large || !other.large || len(run) < leastWalkedRun || steps > stepsPerLookup*len(run) {
				steps = 0
			}
			other.findAll(run, steps, func(c *candidate, value []byte) {
				c.found, c.score = true, m.aggregate(c.score, other.weighted(value))
			})
			run = slices.DeleteFunc(run, func(c candidate) bool { return c.found != (op == intersect) })
		}
		for _, c := range run {
			if !visit(c.name, c.score) {
				return
			}
		}
		if from == 0 {
			return
		}
	}
}

// appendRun reads about length members, or fewer long ones, of the so many that are left from a hash on. It ends only between
// two hashes, and returns the next, or zero at the end.
func (o operand) appendRun(run []candidate, from nameHash, length, left int) (_ []candidate, next nameHash) {
	size := 0
	o.eachFrom(from, min(length+1, left), func(it item) bool {
		hash, full := hashOf(it.name), len(run) >= length || size >= shard.MaxBatchBytes
		size += len(it.name)
		if o.large && full && hash != run[len(run)-1].hash {
			next = hash
			return false
		}
		run = append(run, candidate{name: it.name, hash: hash, score: zeroIfNaN(o.weighted(it.value))})
		return len(run) < left
	})
	return run, next
}

// findAll calls found for each candidate that c has. If it expects any steps, it walks beside the run for a bounded
// number of them, and looks up only those that it has not passed by then. Each candidate counts as one visit either way.
func (c *collection) findAll(run []candidate, steps int, found func(_ *candidate, value []byte)) {
	for i := range run {
		run[i].found = false
	}
	r, passed := c.runner, 0
	if steps > 0 && !r.Stopped() {
		r.aside(2*steps+len(run), func() { passed = c.walkBeside(run, steps, found) })
		r.spend(passed)
	}
	for ; passed < len(run) && !r.Stopped(); passed++ {
		if value, ok := c.get(run[passed].name); ok {
			found(&run[passed], value)
		}
	}
}

// walkBeside returns how many candidates it has passed.
func (c *collection) walkBeside(run []candidate, steps int, found func(_ *candidate, value []byte)) (passed int) {
	c.eachFrom(run[0].hash, steps, func(it item) bool {
		for hash := hashOf(it.name); passed < len(run); passed++ {
			switch cmp.Or(cmp.Compare(run[passed].hash, hash), bytes.Compare(run[passed].name, it.name)) {
			case 0:
				found(&run[passed], it.value)
			case 1:
				return true
			}
		}
		return false
	})
	return passed
}
